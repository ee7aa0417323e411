package chain

import (
	"errors"
	"testing"
	"time"
)

func TestHeadNamesTheGenerationThatSurvivesARestart(t *testing.T) {
	for _, test := range []struct {
		generation  uint32
		isDiskFreed bool
	}{{3, false}, {3, true}, {maxUnsavedCount + 5, false}} {
		f := newTestFleet(t)
		victim, honest := f.addNode(f.genesis), f.addNode(rotateKeys(f.genesis, int(test.generation)-1, ""))
		victim.diskError = errors.New("no space left on device")
		victim.dial(honest)
		f.Run(time.Minute)
		station := f.addNode(f.genesis)
		station.dial(victim)
		if f.Run(time.Minute); station.Chain().Generation() != test.generation || station.IsBlocked(station.findLink(victim)) {
			t.Fatalf("the station behind the full disk has generation %d, expected %d and an unblocked link",
				station.Chain().Generation(), test.generation)
		}
		expected := uint32(1)
		if test.isDiskFreed {
			victim.diskError, expected = nil, test.generation
			f.Run(time.Minute)
		}
		for _, neighbor := range []*testNode{honest, station} {
			if generation := neighbor.GetRemoteSavedGeneration(neighbor.findLink(victim)); generation != expected {
				t.Errorf("%+v: announced generation %d, expected %d", test, generation, expected)
			}
		}
		if victim.restart(); victim.Chain().Generation() != expected {
			t.Errorf("%+v: generation %d after a restart, expected %d", test, victim.Chain().Generation(), expected)
		}
	}
}
