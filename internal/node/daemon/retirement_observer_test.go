package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

func TestSkippedAndLostRetiredEntriesAreReported(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1)
	witness.LossPercent = 0
	station := enrollPeer(t, 2, witness.start())
	station.LossPercent, station.Config.Storage.MaxMiB = 0, 1
	station.start().waitForEvidence()
	observer := station.connectConsumer("logger", client.ConsumerOptions{IncludeSuperseded: true, Subjects: []string{"gate"}})
	oldTime := time.Now().Add(-60 * 24 * time.Hour).UnixMilli()
	unread := witness.issueOrder(record.Header{Subject: "gate", IssuedAt: oldTime}, "open")
	witness.issueOrder(record.Header{Subject: "gate", IssuedAt: oldTime + 1}, "close")
	station.waitForOrderCount(2)
	station.waitForOrderCount(2 + len(witness.storeFillers(oldTime)))
	witness.issueOrder(record.Header{Subject: "siren"}, "new")
	station.waitForStatus("the retirement", func(client.Status) bool {
		_, isFound := station.store.FindEntry(unread.ID)
		return !isFound
	})
	station.applyNext(observer, "close", 1)
	for _, isTruncated := range []bool{false, true} {
		if count := station.consumers.List()[0].SkippedCount; count != 1 {
			t.Errorf("skipped_count %d, expected 1", count)
		}
		if station.stop(); isTruncated {
			requireSuccess(t, os.Truncate(filepath.Join(station.Directory.StorePath(), store.LogDirectoryName, "retired"), 1))
		}
		if status := station.start().GetStatus(); hasProblem(status, client.ProblemLogDamaged) != isTruncated {
			t.Errorf("problems %v, expected %s exactly if the file of retired records is truncated", status.Problems, client.ProblemLogDamaged)
		}
	}
}
