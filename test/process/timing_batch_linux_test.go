package process

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// BenchmarkBatches prints the time of each command that issues a batch, beside its floor.
func BenchmarkBatches(b *testing.B) {
	for _, count := range []int{50, 500} {
		for _, size := range []int{40, record.MaxPayloadSize} {
			count := min(count, record.MaxBatchPayloadSize/size)
			b.Run(fmt.Sprintf("%d_of_%d_bytes", count, size), func(b *testing.B) {
				p := newTimedCluster(b, history{}, 3)
				p.waitForConvergence(catchUpDeadline)
				p.timeBatch(count, size)
			})
		}
	}
}

func (p *timedPeer) timeBatch(count, size int) {
	sheet := []byte("subject,payload_file,device\n")
	for index := range count {
		sheet = fmt.Appendf(sheet, "gate,%s,gate-%d\n", p.writeFile(fmt.Sprint("payloads/", index), newRandomPayload(size)), index)
	}
	sheetPath, orderCount, coding := p.writeFile("orders.csv", sheet), time.Duration(count), p.estimateBase64(count*size)
	p.printMedian("order create --from", p.processStart+coding+p.sync, runCount, func(index int) {
		p.runCommand("order", "create", "--chain", "chain", "--from", sheetPath, "--out", fmt.Sprint("batch-", index))
	})
	var copyPaths []string
	for index := range runCount * credentials.Threshold {
		content, err := os.ReadFile(filepath.Join(p.workingDirectory, fmt.Sprint("batch-", index/credentials.Threshold)))
		requireSuccess(p.b, err)
		copyPaths = append(copyPaths, p.writeFile(fmt.Sprint("copy-", index), content))
	}
	p.printMedian("sign", p.processStart+2*coding+orderCount*p.sign+p.sync, len(copyPaths), func(index int) {
		p.runCommand("sign", "--chain", "chain", "--yes", "--key", p.Network.Administrators[index%credentials.Threshold].Name, copyPaths[index])
	})
	p.printMedian("publish 3 copies", p.processStart+credentials.Threshold*(coding+orderCount*p.verify)+p.sync, runCount, func(index int) {
		p.runCommand(append([]string{"publish", "--data", p.dataDirectory}, copyPaths[index*credentials.Threshold:][:credentials.Threshold]...)...)
	})
}
