package store

import (
	"syscall"
	"testing"
)

// Regression: the second release saves no owner, so the next device inherited its consumers.
func TestEndEpochRemovesTheConsumersOfAnUnknownOwner(t *testing.T) {
	for _, owner := range []string{"", "14"} {
		directory := t.TempDir() + "/store"
		s := openStore(t, Config{Directory: directory, Owner: owner})
		requireNoError(t, s.WriteState("consumer-valve", []byte{1}))
		requireNoError(t, s.Close())
		requireNoError(t, EndEpoch(directory))
		states, err := openStore(t, Config{Directory: directory, Owner: "14"}).ReadStates()
		if _, exists := states["consumer-valve"]; err != nil || exists != (owner == "14") {
			t.Errorf("previous owner %q: the consumer exists: %t, error %v", owner, exists, err)
		}
	}
}

// renameFailingFileSystem fails every write of a state file.
type renameFailingFileSystem struct{ OSFileSystem }

func (renameFailingFileSystem) Rename(string, string) error { return syscall.ENOSPC }

// Regression: the removal of the consumers waited for the disk, and ReadStates returned them meanwhile.
func TestAnotherOwnerInheritsNoConsumerOnAFullDisk(t *testing.T) {
	directory := t.TempDir() + "/store"
	s := openStore(t, Config{Directory: directory, Owner: "15"})
	requireNoError(t, s.WriteState("consumer-valve", []byte{1}))
	requireNoError(t, s.Close())
	for _, fileSystem := range []FileSystem{renameFailingFileSystem{}, OSFileSystem{}} {
		s = openStore(t, Config{Directory: directory, Owner: "14", FileSystem: fileSystem})
		if states, err := s.ReadStates(); err != nil || states["consumer-valve"] != nil {
			t.Errorf("%T: states %v, error %v; expected no consumer", fileSystem, states, err)
		}
		requireNoError(t, s.Close())
	}
}

// A peer fetches a missing or damaged order again, but no pruned one.
func TestAnotherOwnerInheritsNoPrunedEntry(t *testing.T) {
	for faultCount, wasInterrupted := 1, true; wasInterrupted; faultCount++ {
		m := newMemoryFileSystem(uint64(faultCount))
		config := buildCappedConfig(m)
		config.Owner = "15"
		previous := openStore(t, config)
		appendAndPrune(t, previous, 1, 1, 20, 65536)
		storedCount := 20 - previous.Status().PrunedCount
		m.restartProcess()
		config.Owner, config.MaxDiskBytes = "14", 0
		faultNumber := m.operationCount + faultCount
		m.injectFault = func(number int, _ string) error {
			if number >= faultNumber {
				return errProcessStopped
			}
			return nil
		}
		_, _ = Open(config)
		wasInterrupted = m.operationCount >= faultNumber
		m.cutPower()
		s := openStore(t, config)
		if status := s.Status(); status.PrunedCount+status.DamagedCount > 0 || int(status.EntryCount) != storedCount || storedCount == 20 {
			t.Fatalf("power loss at operation %d: status %+v, expected only the %d stored entries", faultCount, status, storedCount)
		}
		appendRange(t, s, 1, 1)
		m.cutPower()
		restarted := openStore(t, config)
		if entry, _ := restarted.FindEntry(buildRecord(1).id); int(entry.Sequence) != storedCount+1 || entry.State != StateStored || restarted.GetEpoch() != s.GetEpoch() {
			t.Fatalf("power loss at operation %d: entry %+v, epoch kept %t", faultCount, entry, restarted.GetEpoch() == s.GetEpoch())
		}
	}
}

func TestEndEpochDiscardsThePrunedEntriesOfAnUnknownOwner(t *testing.T) {
	directory := t.TempDir() + "/store"
	s := openStore(t, Config{Directory: directory, MaxDiskBytes: MinDiskCap})
	appendAndPrune(t, s, 1, 1, 20, 65536)
	requireNoError(t, s.Close())
	requireNoError(t, EndEpoch(directory))
	if entry, isFound := openStore(t, Config{Directory: directory, Owner: "14"}).FindEntry(buildRecord(1).id); isFound {
		t.Errorf("the pruned entry %+v remains", entry)
	}
}
