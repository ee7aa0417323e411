package checker

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

func TestCheckerClassifiesMisses(t *testing.T) {
	speedUp, fade := scenario.NewEvent(0, scenario.EventSetLink, "station"), scenario.NewEvent(110, scenario.EventSetLink, "station")
	speedUp.Link, fade.Link = scenario.NewLink(16, MinFastKbit, 5), scenario.NewLink(16, MinFastKbit-1, 5)
	partition := scenario.NewEvent(0, scenario.EventPartition)
	partition.Sides = [][]string{{"entry", "relay"}, {"station"}}
	small, large, stop, kept := newPublish(100, 100), newPublish(100, 2000), newStop(1, "station"), scenario.DiskKept
	type events = []scenario.Event
	for name, test := range map[string]struct {
		events          events
		deadlineSeconds float64
		expected        []MissKind
	}{
		"up for 30 s":  {events{stop, newStart(70, "station", kept), small}, 130, []MissKind{MissSmall, MissSlowLink}},
		"up for 29 s":  {events{stop, newStart(71, "station", kept), small}, 130, []MissKind{MissSmallAfterReturn, MissSlowLink}},
		"after a heal": {events{partition, scenario.NewEvent(71, scenario.EventHeal), large}, 130, []MissKind{MissLargeAfterReturn, MissSlowLink}},
		"stopped":      {events{stop, small, newStart(200, "station", kept)}, 320, []MissKind{MissCatchUpAfterReturn, MissSlowLink}},
		"fast":         {events{speedUp, large}, 130, []MissKind{MissLarge, MissFastLink}},
		"faded":        {events{speedUp, small, fade}, 130, []MissKind{MissSmall, MissSlowLink}},
		"no witness":   {events{speedUp, small, newStop(110, "entry")}, 130, []MissKind{MissSmall, MissFastLinkNoWitness}},
	} {
		f := newFixture(t, nil, test.events...)
		f.deliverUpstream()
		f.deliver(0, test.deadlineSeconds+2, stationPeer)
		var kinds []MissKind
		for kind, misses := range f.evaluate().Misses {
			if misses.Count == 0 {
				continue
			}
			kinds = append(kinds, MissKind(kind))
			if misses.Count != 1 || len(misses.Examples) != 1 || misses.Examples[0].GetLateness() != 2*time.Second {
				t.Errorf("%s: %v has %+v, expected one pair that is 2 s late", name, MissKind(kind), misses)
			}
		}
		if !slices.Equal(kinds, test.expected) {
			t.Errorf("%s: kinds %v, expected %v", name, kinds, test.expected)
		}
	}
}

func TestMissExamplesAreTheLatestOfDistinctPeers(t *testing.T) {
	var misses Misses
	for latency, peerIndex := range []int{0, 1, 2, 3, 1, 1} {
		misses.addPair(Pair{PeerIndex: peerIndex, Latency: time.Duration(latency)})
	}
	expected := []Pair{{PeerIndex: 1, Latency: 5}, {PeerIndex: 3, Latency: 3}, {PeerIndex: 2, Latency: 2}}
	if misses.Count != 6 || !slices.Equal(misses.Examples, expected) {
		t.Errorf("misses %+v, expected 6 with examples %+v", misses, expected)
	}
}
