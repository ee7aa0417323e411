package checker

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func TestOwnOrdersHaveTheIdealQueueToThemselves(t *testing.T) {
	// Orders 0 and 1 target the relay, and orders 2 and 3 the station. All four keep its ideal queue busy until 102 s,
	// and its own two until 41.5 s.
	for name, test := range map[string]struct {
		arrivalSeconds [4]float64
		missedCount    int
	}{
		"in time":           {[4]float64{101, 101, 41, 30}, 0},
		"other orders late": {[4]float64{103, 103, 41, 30}, 2},
		"own orders late":   {[4]float64{101, 101, 42, 32}, 2},
	} {
		f := newFixture(t, nil, newPublish(1, 59_700), newPublish(1, 200), newPublish(1, 39_700), newPublish(1, 200))
		for orderIndex, seconds := range test.arrivalSeconds {
			f.appendToLog(orderIndex, 1, entryPeer)
			f.appendToLog(orderIndex, 1, relayPeer)
			f.appendToLog(orderIndex, seconds, stationPeer)
			if f.plan.Orders[orderIndex].Target = (scenario.Target{Kind: scenario.TargetDevice, Index: relayPeer + orderIndex/2}); orderIndex < 2 {
				f.handOut(orderIndex, 1, relayPeer)
			} else {
				f.handOut(orderIndex, seconds, stationPeer)
			}
		}
		result := f.evaluate()
		station := result.Groups[stationPeer]
		if result.Violations != (Violations{}) || station.MissedCount != test.missedCount {
			t.Errorf("%s: %v and %d missed, expected no violation and %d missed", name, result.Violations, station.MissedCount, test.missedCount)
		}
		if own := station.OwnLatencies[ClassSmall]; len(own) != 1 || own[0].Seconds() != test.arrivalSeconds[3]-1 {
			t.Errorf("%s: own small latencies are %v, expected only that of order 3", name, own)
		}
	}
}

func TestHandoutAtAPeerThatIsNotTargetedIsMisdirected(t *testing.T) {
	f := newFixture(t, nil, newPublish(1, 100))
	f.plan.Orders[0].Target = scenario.Target{Kind: scenario.TargetDevice, Index: stationPeer}
	f.deliver(0, 2, entryPeer, relayPeer, stationPeer)
	if violations := f.evaluate().Violations; violations != (Violations{Misdirected: 2}) {
		t.Errorf("violations: %v, expected 2 misdirected", violations)
	}
}

func TestSettledLatenciesOmitARestartedPeer(t *testing.T) {
	f := newFixture(t, nil, newStop(1, "station"), newStart(10, "station", scenario.DiskKept), newPublish(39, 100), newPublish(41, 100))
	f.deliverUpstream()
	f.deliver(0, 42, stationPeer)
	f.deliver(1, 42, stationPeer)
	if settled := f.evaluate().Groups[stationPeer].SettledLatencies[ClassSmall]; len(settled) != 1 || settled[0].Seconds() != 1 {
		t.Errorf("settled latencies are %v, expected [1s]", settled)
	}
}
