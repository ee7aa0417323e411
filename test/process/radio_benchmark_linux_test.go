package process

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/record"
)

const (
	radioTimeout  = 15 * time.Minute
	radioIdleTime = 2 * time.Minute
)

// BenchmarkRadioCell takes about 25 minutes for each cell of scenarios/radio-cells.json. Run it with -benchtime 1x -timeout 1h.
func BenchmarkRadioCell(b *testing.B) {
	b.Run("narrow", func(b *testing.B) {
		measureRadioCell(b, 20, &radioChannel{kbit: 9.6, lossPercent: lossPercent, delay: 155 * time.Millisecond, jitter: 300 * time.Millisecond})
	})
	b.Run("wide", func(b *testing.B) {
		measureRadioCell(b, 50, &radioChannel{kbit: 60, lossPercent: lossPercent, delay: 85 * time.Millisecond, jitter: 150 * time.Millisecond})
	})
}

// BenchmarkRadioRestart takes about 20 minutes. It restarts the base of a narrow cell, and then all its stations.
func BenchmarkRadioRestart(b *testing.B) {
	if !enterBenchmarkNamespaces(b) {
		return
	}
	channel := &radioChannel{kbit: 9.6, lossPercent: lossPercent, delay: 155 * time.Millisecond, jitter: 300 * time.Millisecond}
	c := newRadioCell(b, channel, 20, record.LinkClass{UplinkKbit: channel.kbit, DownlinkKbit: channel.kbit, MTU: radioMTU})
	c.bases = c.bases[:1]
	c.startBases(radioBroadcast)
	c.startPeers(c.stations, radioBases)
	c.waitForService(radioTimeout, nil)
	for index, restart := range []func(){func() { c.startBases(radioBroadcast) }, func() { c.startPeers(c.stations, radioBases) }} {
		restart()
		startTime := time.Now()
		fmt.Printf("restart of %s: ", []string{"the base", "all stations"}[index])
		c.measureOrders(5*time.Second, slices.Repeat([]int{128}, 6)...)
		c.waitForStations(radioTimeout, func(status client.Status) bool { return status.Cell.State == client.CellServed })
		fmt.Printf("each station has a link and is served: %.1f s\n", time.Since(startTime).Seconds())
		c.waitForService(radioTimeout, nil)
	}
}

// enterBenchmarkNamespaces is enterNamespaces without its timeout, and passes the output on.
func enterBenchmarkNamespaces(b *testing.B) bool {
	if os.Getenv(namespaceVariable) != "" {
		prepareNamespaces(b)
		return true
	}
	command := exec.Command("unshare", listUnshareArguments(b, "-test.run", "^$", "-test.bench", b.Name()+"$",
		"-test.benchtime", "1x", "-test.timeout", flag.Lookup("test.timeout").Value.String())...)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	requireSuccess(b, command.Run())
	return false
}

func measureRadioCell(b *testing.B, stationCount int, channel *radioChannel) {
	if !enterBenchmarkNamespaces(b) {
		return
	}
	c := newRadioCell(b, channel, stationCount, record.LinkClass{UplinkKbit: channel.kbit, DownlinkKbit: channel.kbit, MTU: radioMTU})
	measurePhase := func(name string, run func()) {
		startTime := time.Now()
		usePercent := channel.measureUse(run)
		fmt.Printf("%s: %.1f s, channel %.1f%% busy\n", name, time.Since(startTime).Seconds(), usePercent)
	}
	c.startBases(radioBroadcast)
	measurePhase("all stations start together, until they are served", func() {
		c.startPeers(c.stations, radioBases)
		c.waitForStations(radioTimeout, func(status client.Status) bool { return status.Cell.State == client.CellServed })
	})
	measurePhase("until all have their evidence", func() { c.waitForService(radioTimeout, nil) })
	measurePhase("first idle minute", func() { time.Sleep(time.Minute) })
	measurePhase("idle", func() { time.Sleep(radioIdleTime) })
	measurePhase("lone orders", func() { c.measureOrders(15*time.Second, 128, 128, 512, 128, 128, 512, 128, 128, 128, 512, 128) })
	measurePhase("survey", c.surveyLastOrder)
	measurePhase("50 orders a minute", func() { c.measureOrders(time.Minute/50, slices.Repeat([]int{128}, 100)...) })

	// A base without its wired network goes on broadcasting, and has nothing new.
	first := c.findServingBase()
	runShell(b, "ip link set host%d down", slices.Index(c.Peers, first))
	measurePhase("the base withholds", func() { c.measureTakeover(first) })
	runShell(b, "ip link set host%d up", slices.Index(c.Peers, first))
	time.Sleep(time.Minute)
	second := c.bases[1-slices.Index(c.bases, first)]
	second.Kill()
	measurePhase("the second base is killed", func() { c.measureTakeover(second) })
	first.Kill()
	measurePhase("both are killed, until no station is current or served", func() {
		c.waitForStations(radioTimeout, func(status client.Status) bool {
			return !status.Checkpoint.Current && status.Cell.State != client.CellServed
		})
	})
}

// measureOrders publishes one order of each size, and prints their times to the log of the last station.
func (c *radioCell) measureOrders(interval time.Duration, sizes ...int) {
	publishedAt, latenciesByID, ticks := map[string]time.Time{}, map[string]time.Duration{}, time.Tick(interval)
	for _, size := range sizes {
		<-ticks
		order := c.newOrder(fmt.Sprint("subject-", len(c.published)), newRandomPayload(size))
		publishedAt[order.ID.String()] = time.Now()
		c.publishOrder(c.Peers[0], order)
	}
	c.waitForStations(radioTimeout, func(status client.Status) bool { return status.OrderCount == uint64(len(c.published)) })
	var latencies []time.Duration
	for _, station := range c.stations {
		for _, order := range readLog(c.t, station) {
			latenciesByID[order.ID] = max(latenciesByID[order.ID], order.DeliveredAt.Sub(publishedAt[order.ID]))
		}
	}
	for id := range publishedAt {
		latencies = append(latencies, latenciesByID[id])
	}
	slices.Sort(latencies)
	fmt.Printf("%d orders at the last station: median %.1f s, worst %.1f s\n", len(sizes), latencies[len(latencies)/2].Seconds(), slices.Max(latencies).Seconds())
}

// measureTakeover returns when the other base serves every station.
func (c *radioCell) measureTakeover(failed *localcluster.Peer) {
	startTime := time.Now()
	c.publishText(fmt.Sprint("subject-", len(c.published)), "close")
	hasOrder := func(status client.Status) bool { return status.OrderCount == uint64(len(c.published)) }
	c.waitForStations(radioTimeout, func(status client.Status) bool { return !status.Checkpoint.Current || hasOrder(status) })
	fmt.Printf("each station has the next order or is not current: %.1f s\n", time.Since(startTime).Seconds())
	c.waitForStations(radioTimeout, hasOrder)
	fmt.Printf("each station has that order: %.1f s\n", time.Since(startTime).Seconds())
	c.waitForService(radioTimeout, failed)
}
