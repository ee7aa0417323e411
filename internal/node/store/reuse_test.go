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
