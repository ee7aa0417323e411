package chain

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// The head on a link names the result of Chain.
func TestAnnouncedChainSurvivesRestartWithFullDisk(t *testing.T) {
	f := newTestFleet(t)
	victim, honest := f.addNode(f.genesis), f.addNode(rotateKeys(f.genesis, 1, ""))
	victim.diskError = errors.New("no space left on device")
	victim.dial(honest)
	f.Run(time.Minute)
	announcedGeneration := victim.Chain().Generation()
	var violation error
	if victim.restart(); victim.Chain().Generation() < announcedGeneration {
		violation = fmt.Errorf("generation %d after a restart, expected %d", victim.Chain().Generation(), announcedGeneration)
	}
	knownbug.ExpectFailure(t, "J5", violation)
}
