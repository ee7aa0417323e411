package process

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const runCount = 3

// writeOrders writes count new orders to directory, with the signatures of the given administrators.
func (p *timedPeer) writeOrders(directory string, count, size int, signerIndexes ...int) (paths []string, files []*record.File) {
	for index := range count {
		file := p.newOrder(fmt.Sprint("intake/", index), newRandomPayload(size)).File
		paths, files = append(paths, p.writeFile(fmt.Sprint(directory, "/", index), p.Network.Sign(file, signerIndexes...).Armor())), append(files, file)
	}
	return paths, files
}

func (p *timedPeer) timeRecords(count, size int) {
	n, coding := time.Duration(count), p.estimateBase64(count*size)
	check := coding + n*credentials.Threshold*p.verify
	write := coding + n*p.create + p.sync
	if count == 1 {
		p.printCommandMedian("order create", write, "order", "create", "--chain", "chain", "--subject", "intake",
			"--payload", p.writeFile("payload", newRandomPayload(size)), "--out", "draft")
	}
	paths, _ := p.writeOrders("unsigned", count, size, 0)
	p.printMedian("sign, 1 to 3 earlier signatures", p.processStart+coding+n*(2*p.verify+p.sign)+write, runCount, func(index int) {
		p.runCommand(append([]string{"sign", "--chain", "chain", "--yes", "--key", p.Network.Administrators[1+index].Name}, paths...)...)
	})
	paths, files := p.writeOrders("signed", count, size)
	var copyPaths []string
	for index, file := range files {
		for signerIndex := range credentials.Threshold {
			copyPaths = append(copyPaths, p.writeFile(fmt.Sprint("copy-", signerIndex, "/", index), p.Network.Sign(file, signerIndex).Armor()))
		}
	}
	p.printMedian("merge 3 copies", p.processStart+2*coding+check+write, runCount, func(index int) {
		p.runCommand(append([]string{"merge", "--out", fmt.Sprint("merged-", index, "/")}, copyPaths...)...)
	})
	p.printCommandMedian("inspect", check, append([]string{"inspect", "--chain", "chain"}, paths...)...)
	p.printCommandMedian("verify", check, append([]string{"verify", "--chain", "chain"}, paths...)...)

	var pathSets [][]string
	for index := range 2 * runCount {
		paths, _ := p.writeOrders(fmt.Sprint("published-", index), count, size)
		pathSets = append(pathSets, paths)
	}
	publishing := check + n*p.sync
	p.printMedian("publish: command", p.processStart+publishing, runCount, func(index int) {
		p.runCommand(append([]string{"publish", "--data", p.dataDirectory}, pathSets[index]...)...)
	})
	p.printMedian("publish: curl", p.curlStart+publishing, runCount, func(index int) {
		var arguments []string
		for _, path := range pathSets[runCount+index] {
			arguments = append(arguments, p.buildCurlArguments("/v1/records", "--next", "--data-binary", "@"+path)...)
		}
		p.runExecutable("curl", arguments[1:]...)
	})
	var texts [][]byte
	for range runCount * count {
		texts = append(texts, p.newOrder("intake", newRandomPayload(size)).File.Armor())
	}
	p.printMedian("publish: client", publishing, runCount, func(index int) {
		for _, text := range texts[index*count:][:count] {
			_, err := p.Peers[0].Client.Publish(p.b.Context(), text)
			requireSuccess(p.b, err)
		}
	})
}

func (p *timedPeer) timeStatus() {
	p.printMedian("daemon start", p.processStart, runCount, func(int) { p.restartFirstPeer() })
	p.printCommandMedian("status: command", 0, "status", "--data", p.dataDirectory)
	p.printCurlMedian("status: curl", 0, "/v1/status")
	p.printMedian("status: client", 0, 101, func(int) {
		_, err := p.Peers[0].Client.GetStatus(p.b.Context())
		requireSuccess(p.b, err)
	})
	p.printCurlMedian("metrics: curl", 0, "/metrics")
	p.printCommandMedian("chain export", p.sync, "chain", "export", "--data", p.dataDirectory, "--out", "chain")
	p.printMedian("doctor", p.processStart, runCount, func(int) {
		_ = exec.Command(p.program, "doctor", "--data", p.dataDirectory).Run() // A peer without neighbors fails a check.
	})
}

func (h history) countPayloadBytes() int {
	largeCount := (h.orderCount + h.largeInterval - 1) / h.largeInterval
	return largeCount*record.MaxPayloadSize + (h.orderCount-largeCount)*200
}

func (p *timedPeer) timeLog(h history) {
	peer, coding := p.Peers[0], p.estimateBase64(h.countPayloadBytes())
	currentCoding := coding * time.Duration(min(h.orderCount, 1000)) / time.Duration(h.orderCount)
	p.printCommandMedian("current: command", currentCoding, "current", "--json", "--data", p.dataDirectory)
	p.printCurlMedian("current: curl", currentCoding, "/v1/current")
	p.printCommandMedian("current, one subject: command", 0, "current", "--data", p.dataDirectory, "intake/14")
	p.printCommandMedian("whole log: command", coding, "log", "--json", "--data", p.dataDirectory)
	p.printCommandMedian("whole log: command, text", 0, "log", "--data", p.dataDirectory)
	p.printCurlMedian("whole log: curl", coding, "/v1/orders")
	var last client.Order
	p.printMedian("whole log: client", 2*coding, runCount, func(int) {
		for order, err := range peer.Client.ReadOrders(p.b.Context(), "") {
			requireSuccess(p.b, err)
			last = order
		}
	})
	p.printCommandMedian("log after the last cursor: command", 0, "log", "--data", p.dataDirectory, "--after", last.Cursor)
	p.printMedian("one order: client", 0, 101, func(int) {
		_, err := peer.Client.GetOrder(p.b.Context(), last.ID)
		requireSuccess(p.b, err)
	})
	requireSuccess(p.b, peer.Stop())
	p.printCommandMedian("whole log: command, daemon stopped", coding, "log", "--json", "--data", p.dataDirectory)
	requireSuccess(p.b, peer.Start(p.b.Context()))
}

// timeConsumers measures from the start of a publish request until the consumer has the order.
func (p *timedPeer) timeConsumers() {
	const orderCount = 51
	peer := p.Peers[0]
	timeDelivery := func(name string, work time.Duration, waitForOrder func()) {
		var texts [][]byte
		for range orderCount {
			texts = append(texts, p.Network.SignOrder(record.Header{Subject: name, IssuedAt: credentials.Epoch, OneShot: true}, []byte("x")).File.Armor())
		}
		p.printMedian("publish until "+name, credentials.Threshold*p.verify+work, orderCount, func(index int) {
			_, err := peer.Client.Publish(p.b.Context(), texts[index])
			requireSuccess(p.b, err)
			waitForOrder()
		})
	}
	// startReader returns a function that waits for the next size bytes of the command's output.
	startReader := func(size int, path string, arguments ...string) func() {
		reader, writer, err := os.Pipe()
		requireSuccess(p.b, err)
		command := exec.Command(path, arguments...)
		command.Stdout = writer
		requireSuccess(p.b, command.Start())
		requireSuccess(p.b, writer.Close())
		p.b.Cleanup(func() { _, _, _ = command.Process.Signal(syscall.SIGKILL), command.Wait(), reader.Close() })
		return func() {
			_, err := io.ReadFull(reader, make([]byte, size))
			requireSuccess(p.b, err)
		}
	}
	consumer, err := peer.Client.OpenConsumer(p.b.Context(), "client", client.ConsumerOptions{Subjects: []string{"client ack"}})
	requireSuccess(p.b, err)
	timeDelivery("client ack", 3*p.sync, func() {
		delivery, err := consumer.Next(p.b.Context())
		requireSuccess(p.b, err)
		requireSuccess(p.b, consumer.Acknowledge(p.b.Context(), client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
	})
	catStart := measureMedian(11, func(int) { p.runExecutable("cat") })
	timeDelivery("handler", 3*p.sync+catStart,
		startReader(1, p.program, "consumer", "exec", "--data", p.dataDirectory, "--name", "handler", "--subject", "handler", "cat"))

	mosquitto := newBroker(p.b, "allow_anonymous true").start()
	waitForMessage := startReader(2, "mosquitto_sub", "-h", "127.0.0.1", "-p", mosquitto.port, "-t", "quorumcast/orders/#")
	mosquitto.waitForOutput("Sending SUBACK")
	startProcess(p.b, exec.Command(p.program, "consumer", "mqtt", "--data", p.dataDirectory, "--name", "mqtt",
		"--subject", "MQTT subscriber", "--raw", "--broker", "mqtt://127.0.0.1:"+mosquitto.port))
	timeDelivery("MQTT subscriber", 3*p.sync, waitForMessage)
}

func (p *timedPeer) timeAudit(h history) {
	n, coding := time.Duration(h.orderCount), p.estimateBase64(h.countPayloadBytes())
	export := []string{"audit", "export", "--data", p.dataDirectory, "--out", "archive"}
	p.printMedian("audit export", p.processStart+coding+n*(credentials.Threshold*p.verify+p.create)+p.sync, 1, func(int) { p.runCommand(export...) })
	p.printCommandMedian("audit export, nothing new", p.sync, export...)
	p.printMedian("audit verify", p.processStart+coding+n*credentials.Threshold*p.verify, 1, func(int) {
		p.runCommand("audit", "verify", "--network", p.Network.Chain.NetworkID().String(), "archive")
	})
	rotate := []string{"rotation", "create", "--chain", "chain", "--data", p.dataDirectory}
	for _, administrator := range p.Network.Administrators {
		renewed := ssh.MarshalAuthorizedKey(p.Network.NewKey(administrator.Name, "renewed").Signer.PublicKey())
		rotate = append(rotate, "--admin", administrator.Name+"="+p.writeFile(administrator.Name+"-2.pub", renewed))
	}
	p.printMedian("rotation create", p.processStart+p.sync, runCount, func(index int) {
		p.runCommand(append(rotate, "--out", fmt.Sprint("rotation-", index))...)
	})
}

func (p *timedPeer) timeRoster(count int) {
	const filesPerDevice = 5
	n, sheet := time.Duration(count), []byte("name,serial,region,groups\n")
	for index := range count {
		sheet = fmt.Appendf(sheet, "intake-%d,%d,region-%d,intakes;zone-%d\n", index, 100+index, index%40, index%300)
	}
	enroll := []string{"device", "enroll", "--chain", "chain", "--enrollment-key", p.Network.EnrollmentKey.Name, "--roster", "roster.csv"}
	enrollAll := slices.Concat(enroll, []string{"--from", p.writeFile("stations.csv", sheet), "--out", "fleet"})
	// A device takes three scalar multiplications: its two public keys and the certificate's signature.
	p.printMedian("enroll all", p.processStart+n*(3*p.sign+filesPerDevice*p.create)+2*p.sync, 1, func(int) { p.runCommand(enrollAll...) })
	p.printMedian("enroll all again", p.processStart+n*p.verify, 1, func(int) { p.runCommand(enrollAll...) })
	information, err := os.Stat(filepath.Join(p.workingDirectory, "roster.csv"))
	requireSuccess(p.b, err)
	coding := p.estimateBase64(int(information.Size()))
	p.printMedian("enroll one more", p.processStart+2*coding+2*p.sync, runCount, func(index int) {
		name := fmt.Sprint("added-", index)
		p.runCommand(append(enroll, "--name", name, "--serial", fmt.Sprint(10+index), "--data", name)...)
	})
	p.printCommandMedian("revocation create", coding+p.sync, "revocation", "create", "--chain", "chain", "--roster", "roster.csv",
		"--reason", "stolen", "--out", "revocation", "intake-7")
	order := p.writeFile("order", p.publishText("intake/7", "close").File.Armor())
	p.printCommandMedian("coverage, no answers in 1 s", coding+time.Second, "coverage", "--data", p.dataDirectory, "--roster", "roster.csv", "--timeout", "1s", order)
}
