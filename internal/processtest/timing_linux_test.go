package processtest

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/datadir"
	"marrowbasin.example/quorumcast/internal/localcluster"
	"marrowbasin.example/quorumcast/record"
)

// BenchmarkInterfaces logs the time of each operation through the command, curl
// and the Go client, on logs of several sizes.
func BenchmarkInterfaces(b *testing.B) {
	for _, h := range []history{{"10_orders", 10, 32}, ordinaryHistory, tenfoldHistory, largestHistory} {
		b.Run(h.name, func(b *testing.B) {
			c := enrollWithHistory(b, localcluster.Options{PeerCount: 1}, 1, h)
			requireSuccess(b, c.Start(b.Context(), func() {}))
			timeReads(b, c)
			timePublishing(b, c)
			timeConsuming(b, c)
			b.ReportMetric(readPeakResidentMiB(b, c.Peers[0]), "peak-MiB")
		})
	}
}

// printTimes prints the median and the maximum of runCount runs. It does not
// use b.Log, which drops all but ten lines.
func printTimes(b *testing.B, name string, runCount int, run func()) {
	times := make([]time.Duration, runCount)
	for index := range times {
		startTime := time.Now()
		run()
		times[index] = time.Since(startTime)
	}
	slices.Sort(times)
	fmt.Printf("%s %-32s median %9.2f ms, maximum %9.2f ms\n", b.Name(), name, 1000*times[runCount/2].Seconds(), 1000*times[runCount-1].Seconds())
}

// runCommand and runCurl use the first peer, and discard the output.
func (c *cluster) runCommand(arguments ...string) {
	requireSuccess(c.t, exec.Command(c.program, append(arguments, "--data", c.Peers[0].Directory)...).Run())
}

func (c *cluster) runCurl(path string, arguments ...string) {
	arguments = append(arguments, "-fsS", "--unix-socket", datadir.Directory(c.Peers[0].Directory).SocketPath(), "http://localhost"+path)
	requireSuccess(c.t, exec.Command("curl", arguments...).Run())
}

func timeReads(b *testing.B, c *cluster) {
	peer := c.Peers[0].Client
	printTimes(b, "status: command", 11, func() { c.runCommand("status", "--json") })
	printTimes(b, "status: curl", 11, func() { c.runCurl("/v1/status") })
	printTimes(b, "status: client", 101, func() {
		_, err := peer.GetStatus(b.Context())
		requireSuccess(b, err)
	})
	printTimes(b, "metrics: curl", 11, func() { c.runCurl("/metrics") })
	printTimes(b, "current orders: command", 3, func() { c.runCommand("current", "--json") })
	printTimes(b, "whole log: command", 3, func() { c.runCommand("log", "--json") })
	printTimes(b, "whole log: command, text", 3, func() { c.runCommand("log") })
	printTimes(b, "whole log: curl", 3, func() { c.runCurl("/v1/orders") })
	printTimes(b, "whole log: client", 3, func() {
		for _, err := range peer.ReadOrders(b.Context(), "") {
			requireSuccess(b, err)
		}
	})
}

func timePublishing(b *testing.B, c *cluster) {
	const runCount = 21
	for _, size := range []int{40, record.MaxPayloadSize} {
		var texts [][]byte
		var paths []string
		for range 3 * runCount {
			file := c.newOrder("pumps", newRandomPayload(size)).File
			texts, paths = append(texts, file.Armor()), append(paths, c.writeRecordFile(file))
		}
		index := -1
		printTimes(b, fmt.Sprintf("publish %d B: command", size), runCount, func() { index++; c.runCommand("publish", paths[index]) })
		printTimes(b, fmt.Sprintf("publish %d B: curl", size), runCount, func() { index++; c.runCurl("/v1/records", "--data-binary", "@"+paths[index]) })
		printTimes(b, fmt.Sprintf("publish %d B: client", size), runCount, func() {
			index++
			_, err := c.Peers[0].Client.Publish(b.Context(), texts[index])
			requireSuccess(b, err)
		})
	}
}

func timeConsuming(b *testing.B, c *cluster) {
	consumeOrder := func(name string, options client.ConsumerOptions) func() {
		consumer, err := c.Peers[0].Client.OpenConsumer(b.Context(), name, options)
		requireSuccess(b, err)
		return func() {
			delivery, err := consumer.Next(b.Context())
			requireSuccess(b, err)
			requireSuccess(b, consumer.Acknowledge(b.Context(), client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
		}
	}
	printTimes(b, "next and ack: client", 101, consumeOrder("all", client.ConsumerOptions{IncludeSuperseded: true}))
	printTimes(b, "skip whole log: client", 1, consumeOrder("pumps", client.ConsumerOptions{Subjects: []string{"pumps"}}))
}
