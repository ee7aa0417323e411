package simulator

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/route"
)

func TestZZ(t *testing.T) {
	for _, name := range strings.Split(os.Getenv("CASES"), ",") {
		var listeners int
		kind := name[:1]
		fmt.Sscan(name[1:], &listeners)
		line, missed, timeouts := "", 0, 0
		var rb, db int64
		for seed := range route.Knob("SEEDS", 5) {
			var d *scenario.Scenario
			wipe := newRestart(0, 5, scenario.StopKill, scenario.DiskEmpty)
			switch kind {
			case "b":
				d = buildFleet(listeners, 1, newBurst(10, 12, 65536))
			case "c":
				d = buildFleet(listeners, 1, append(wipe, newBurst(8, 6, 65536))...)
				d.History = &scenario.History{Stream: scenario.NewStream(route.Knob("H", 600), 128, 128, 512, 4096, 16384), Days: 3}
			}
			d.Groups[0].SeedCount = min(listeners, 3)
			d.WarmupSeconds, d.Seed, d.Groups[1].UDPBlocked = 120, int64(seed+route.Knob("SEED", 0)), true
			d.Loss = scenario.NewLoss(float64(route.Knob("LOSS", 20)))
			o := Options{WorkerCount: 1}
			if os.Getenv("LOG") == "1" {
				o.LoggedPeers, o.LogOutput = []int{listeners}, os.Stdout
			}
			if os.Getenv("LOG") == "2" {
				o.TracedPeers, o.LogOutput = []int{0, listeners}, os.Stdout
			}
			g := finishRun(t, newSimulation(t, d, o)).Groups[1]
			missed, timeouts = missed+g.Missed, timeouts+g.StartTimeouts
			rb, db = rb+g.ReceivedBytes, db+g.DeliveredBytes
			line += fmt.Sprintf(" %.0f", g.Large.Max/1000)
			if kind == "c" {
				line += fmt.Sprintf("/%.0f", g.CatchUp.Max/1000)
			}
		}
		fmt.Printf("%s:%s miss %d to %d x%.2f | ", name, line, missed, timeouts, float64(rb)/float64(db))
	}
	fmt.Println()
}
