package store

import "testing"

func TestLossOfAnEntryIsDetectedAfterAJournalWriteAndPowerLoss(t *testing.T) {
	for seed := range uint64(20) {
		s := newStation(t, seed)
		s.consumeOrders(1)
		earlier := s.fileSystem.clone(true)
		s.appendOrders(1)
		requireNoError(t, s.store.WriteJournal(nil))
		s.fileSystem.cutPower()
		for _, path := range append(earlier.listPaths(dataExtension), earlier.listPaths(indexExtension)...) {
			s.fileSystem.putFile(path, earlier.names[path].cached, true)
		}
		if !s.restartAndCheck("truncated log") {
			t.Fatalf("seed %d: the truncation lost no entry", seed)
		}
	}
}
