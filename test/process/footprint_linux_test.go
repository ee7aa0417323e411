package process

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// The benchmarks time one long run each: pass -benchtime 1x.
var benchmarkProgram = flag.String("program", "", "quorumcast binary for benchmarks (default: build one)")

// history describes 30 days of orders, of which every largeInterval-th has the
// largest payload and the others have 200 bytes.
type history struct {
	name                      string
	orderCount, largeInterval int
	// buildHeader, unless it is nil, replaces the subject and the issue time of the order with index.
	buildHeader func(index int) record.Header
}

var (
	ordinaryHistory = history{"9000_ordinary_orders", 9000, 32, nil}
	tenfoldHistory  = history{"90000_ordinary_orders", 90_000, 32, nil}
	largestHistory  = history{"9000_largest_orders", 9000, 1, nil}
)

// enrollWithHistory returns stopped peers of the real program, which is smaller
// than the test binary. The first holderCount of them hold the history.
func enrollWithHistory(b *testing.B, options localcluster.Options, holderCount int, h history) *cluster {
	if options.Executable = *benchmarkProgram; options.Executable == "" {
		options.Executable = filepath.Join(b.TempDir(), "quorumcast")
		runProgram(b, "env", "CGO_ENABLED=0", "go", "build", "-o", options.Executable, "../../cmd/quorumcast")
	}
	c := enrollProgram(b, options)
	for _, peer := range c.Peers { // An earlier release refuses the keys that it lacks.
		requireSuccess(b, os.WriteFile(datadir.Directory(peer.Directory).ConfigPath(), nil, 0o600))
	}
	var stores []*store.Store
	for _, peer := range c.Peers[:holderCount] {
		directory := datadir.Directory(peer.Directory)
		orderStore, err := store.Open(store.Config{Directory: directory.StorePath(), NeverRunPath: directory.NeverRunPath(), Network: c.Network.Chain.NetworkID()})
		requireSuccess(b, err)
		stores = append(stores, orderStore)
	}
	var batch []store.Order
	largePayload := newRandomPayload(record.MaxPayloadSize)
	for index := range h.orderCount {
		payload := largePayload[:200]
		if index%h.largeInterval == 0 {
			payload = largePayload
		}
		age := 30 * 24 * time.Hour / time.Duration(h.orderCount) * time.Duration(h.orderCount-index)
		header := record.Header{Subject: fmt.Sprint("intake/", index%1000), IssuedAt: credentials.Epoch - age.Milliseconds()}
		if h.buildHeader != nil {
			header = h.buildHeader(index)
		}
		order := c.Network.SignOrder(header, payload)
		if batch = append(batch, store.Order{Order: order.Verified, Payload: payload}); len(batch) == 50 || index == h.orderCount-1 {
			for _, orderStore := range stores {
				_, err := orderStore.Append(time.Now(), batch)
				requireSuccess(b, err)
			}
			batch = nil
		}
	}
	for _, orderStore := range stores {
		requireSuccess(b, orderStore.Close())
	}
	return c
}

func waitForOrderCount(b *testing.B, peer *localcluster.Peer, orderCount int) {
	requireSuccess(b, peer.WaitForStatus(newContext(b, 2*catchUpDeadline), func(status client.Status) bool {
		return status.Synchronized && status.OrderCount == uint64(orderCount)
	}))
}

func readPeakResidentMiB(b testing.TB, peer *localcluster.Peer) float64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", peer.ProcessID()))
	requireSuccess(b, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(content)[1]), 64)
	requireSuccess(b, err)
	return kibibytes / 1024
}

// measureCPUPercent returns the share of one core, kernel time included, that
// the peer uses during run.
func measureCPUPercent(b *testing.B, peer *localcluster.Peer, run func()) float64 {
	readNanoseconds := func() (total float64) {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", peer.ProcessID()))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			requireSuccess(b, err)
			nanoseconds, err := strconv.ParseFloat(strings.Fields(string(content))[0], 64)
			requireSuccess(b, err)
			total += nanoseconds
		}
		return total
	}
	startTime, startNanoseconds := time.Now(), readNanoseconds()
	run()
	return 100 * (readNanoseconds() - startNanoseconds) / float64(time.Since(startTime))
}

// BenchmarkFootprint measures a relay with 30 days of history and 11 neighbors:
// its start, a minute of the largest burst with a consumer, and an idle minute.
func BenchmarkFootprint(b *testing.B) {
	for _, h := range []history{ordinaryHistory, tenfoldHistory} {
		b.Run(h.name, func(b *testing.B) {
			const peerCount, burstCount = 12, 50
			c := enrollWithHistory(b, localcluster.Options{PeerCount: peerCount, LossPercent: lossPercent}, peerCount, h)
			requireSuccess(b, c.Start(b.Context(), func() {}))
			relay := c.Peers[0]
			relay.Kill()
			startTime := time.Now()
			requireSuccess(b, relay.Start(b.Context()))
			b.ReportMetric(float64(time.Since(startTime).Milliseconds()), "start-ms")
			startProcess(b, exec.Command(executable, "consumer", "exec", "--data", relay.Directory, "--name", "test", "--subject", "pumps", "true"))
			waitForOrderCount(b, relay, h.orderCount)
			b.ReportMetric(measureCPUPercent(b, relay, func() {
				for index := range burstCount {
					c.publishOrder(c.Peers[1+index%(peerCount-1)], c.newOrder("pumps", newRandomPayload(record.MaxPayloadSize)))
					time.Sleep(time.Minute / burstCount)
				}
				waitForOrderCount(b, relay, h.orderCount+burstCount)
			}), "burst-cpu-%")
			b.ReportMetric(measureCPUPercent(b, relay, func() { time.Sleep(time.Minute) }), "idle-cpu-%")
			b.ReportMetric(readPeakResidentMiB(b, relay), "peak-MiB")
		})
	}
}

// BenchmarkUplink measures a peer that serves the largest history to an empty
// one over a nominal uplink of 100 Mbit/s.
func BenchmarkUplink(b *testing.B) {
	for _, loss := range []float64{0, lossPercent} {
		b.Run(fmt.Sprintf("loss_%v", loss), func(b *testing.B) {
			const ipv4AndUDPHeaderSize = 28
			wired := record.LinkClass{UplinkKbit: 100_000, DownlinkKbit: 100_000, MTU: 1500}
			c := enrollWithHistory(b, localcluster.Options{PeerCount: 2, LossPercent: loss, Link: wired}, 1, largestHistory)
			// A peer leaves part of its downlink to live orders, so that would be the limit.
			requireSuccess(b, os.WriteFile(datadir.Directory(c.Peers[1].Directory).ConfigPath(), []byte("link.downlink_kbit = 200000"), 0o600))
			requireSuccess(b, c.Start(b.Context(), func() {}))
			sender, receiver, startTime := c.Peers[0], c.Peers[1], time.Now()
			b.ReportMetric(measureCPUPercent(b, sender, func() {
				b.ReportMetric(measureCPUPercent(b, receiver, func() { waitForOrderCount(b, receiver, largestHistory.orderCount) }), "receiver-cpu-%")
			}), "sender-cpu-%")
			seconds := time.Since(startTime).Seconds()
			status, err := sender.Client.GetStatus(b.Context())
			requireSuccess(b, err)
			b.ReportMetric(float64(status.Counters.SentBytes+ipv4AndUDPHeaderSize*status.Counters.SentPackets)*8/1e6/seconds, "Mbit/s")
			b.ReportMetric(seconds, "catch-up-s")
			b.ReportMetric(readPeakResidentMiB(b, sender), "sender-peak-MiB")
			b.ReportMetric(readPeakResidentMiB(b, receiver), "receiver-peak-MiB")
		})
	}
}
