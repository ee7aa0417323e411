package store

import (
	"os"
	"testing"
)

func TestDamagedCounterDiffersFromAMissingOne(t *testing.T) {
	s := openStore(t, Config{Directory: t.TempDir() + "/store"})
	requireNoError(t, os.WriteFile(s.buildStatePath(counterStateName), make([]byte, 2*blockSize), fileMode))
	states, err := s.ReadStates()
	if data, exists := states[counterStateName]; err != nil || !exists || len(data) > 0 {
		t.Errorf("counter %x, exists %t, error %v; expected an empty state", data, exists, err)
	}
}
