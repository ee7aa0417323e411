package overlay

import (
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestUplinkWithMoreJitterThanQueueIsMeasured(t *testing.T) {
	t.Parallel()
	jitteryLink := scenario.NewLink(2000, 8000, 100)
	jitteryLink.JitterMilliseconds, jitteryLink.QueueMilliseconds = 300, 50
	f := newFleet(t, newUndeclaredScenario(newGroup("station", 3, 0, jitteryLink, "nat")))
	f.runUntil(2 * time.Minute)
	var violation error
	for _, n := range f.listGroup("station") {
		if kbit := n.endpoint.GetAccessEstimate().Uplink.Kbit(); !isWithinFactor(kbit, jitteryLink.UpKbit, 2) {
			violation = fmt.Errorf("measured uplink %.0f kbit/s, actual %.0f", kbit, jitteryLink.UpKbit)
		}
	}
	knownbug.ExpectFailure(t, "K29", violation)
}

// The relay joins after the station has filled its address book, and cannot dial through its NAT.
func TestPartitionedStationFindsTheOnlyRelayOfItsSide(t *testing.T) {
	t.Parallel()
	s := newScenario(60, newGroup("core", 16, 2, wiredLink), newGroup("relay", 1, 0, wiredLink), newGroup("station", 1, 0, lteMLink, "symmetric", "metered"))
	addPartition(s, 630, 1000, []string{"core"}, []string{"relay", "station"})
	f := newFleet(t, s)
	relay, station := f.listGroup("relay")[0], f.listGroup("station")[0]
	f.configure = func(index int, config *Config) {
		if bootstrap := config.Bootstrap; index == relay.index {
			config.Bootstrap = nil
			f.schedule(600*time.Second, func() {
				relay.SetBootstrap(f.getTime(), bootstrap, nil)
				relay.flush()
			})
		}
	}
	f.runUntil(630 * time.Second)
	f.requireConnected(f.nodes)
	station.extendAlert(f.getTime())
	station.flush()
	var violation error
	if f.runUntil(750 * time.Second); !station.hasNeighbor(relay.device.Certificate.Serial) {
		violation = fmt.Errorf("no link to relay %d after 2 minutes", relay.index)
	}
	knownbug.ExpectFailure(t, "K62", violation)
}
