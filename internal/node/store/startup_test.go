package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// flakyFileSystem fails every open for reading until failsUntil.
type flakyFileSystem struct {
	*memoryFileSystem
	failsUntil time.Time
}

func (f flakyFileSystem) OpenFile(path string, flag int) (File, error) {
	if flag == os.O_RDONLY && time.Now().Before(f.failsUntil) {
		return nil, syscall.EIO
	}
	return f.memoryFileSystem.OpenFile(path, flag)
}

func TestTransientOpenErrorsAtAStartLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := newStation(t, 1)
		original.writeState("chain")
		original.appendOrders(3)
		original.fileSystem.restartProcess()
		s := openStore(t, buildConfig(&StartupFileSystem{FileSystem: flakyFileSystem{original.fileSystem, time.Now().Add(3 * time.Second)}}))
		if states, err := s.ReadStates(); err != nil || states["chain"] == nil || s.GetEpoch() != original.store.GetEpoch() {
			t.Errorf("error %v, states %q, epoch %x; expected the chain and epoch %x", err, states, s.GetEpoch(), original.store.GetEpoch())
		}
	})
}

// hangingFileSystem syncs a directory only once released is closed.
type hangingFileSystem struct {
	*memoryFileSystem
	released chan struct{}
}

func (h hangingFileSystem) SyncDirectory(path string) error {
	<-h.released
	return h.memoryFileSystem.SyncDirectory(path)
}

func TestStoreOpensWhileSyncsHangAndContinuesAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := newStation(t, 1)
		original.appendOrders(3)
		m, startedAt := hangingFileSystem{original.fileSystem, make(chan struct{})}, time.Now()
		m.restartProcess()
		fileSystem := &StartupFileSystem{FileSystem: m}
		s := openStore(t, buildConfig(fileSystem))
		fileSystem.EndStartup()
		if _, err := appendNumbers(s, 4); !errors.Is(err, errSyncTimeout) || time.Since(startedAt) > startupSyncTimeout {
			t.Errorf("error %v after %s, expected one timeout", err, time.Since(startedAt))
		}
		close(m.released)
		synctest.Wait()
		appendRange(t, s, 4, 4)
		m.cutPower()
		if restarted := openStore(t, buildConfig(m)); restarted.LastSequence() != 4 || restarted.GetEpoch() != original.store.GetEpoch() {
			t.Errorf("%d entries, expected 4 in the same epoch", restarted.LastSequence())
		}
	})
}

// damagedInodeFileSystem refuses every operation on one file, and every rename after remainingRenameCount.
type damagedInodeFileSystem struct {
	OSFileSystem
	damaged              os.FileInfo
	remainingRenameCount atomic.Int32
}

func (d *damagedInodeFileSystem) isDamaged(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.SameFile(info, d.damaged)
}

func (d *damagedInodeFileSystem) OpenFile(path string, flag int) (File, error) {
	if d.isDamaged(path) {
		return nil, syscall.EBADMSG
	}
	return d.OSFileSystem.OpenFile(path, flag)
}

func (d *damagedInodeFileSystem) Rename(oldPath, newPath string) error {
	if slices.ContainsFunc([]string{oldPath, newPath}, d.isDamaged) || d.remainingRenameCount.Add(-1) < 0 {
		return syscall.EBADMSG
	}
	return d.OSFileSystem.Rename(oldPath, newPath)
}

func (d *damagedInodeFileSystem) Remove(path string) error {
	if d.isDamaged(path) {
		return syscall.EBADMSG
	}
	return d.OSFileSystem.Remove(path)
}

func (*damagedInodeFileSystem) SyncDirectory(string) error { return nil } // No power is lost.

func TestDamagedInodeOfAStateOrTheMarkerBlocksNoWrite(t *testing.T) {
	for pattern, startsEpoch := range map[string]bool{"state/epoch-*": true, "state/chain.state": true, "state/addresses.state": false, "../store.epoch": false} {
		for renameCount := range int32(8) {
			fileSystem := &damagedInodeFileSystem{}
			config := Config{Directory: filepath.Join(t.TempDir(), "store"), FileSystem: fileSystem}
			runStore := func(number int, stateNames ...string) uint64 {
				fileSystem.remainingRenameCount.Store(100)
				s := openStore(t, config)
				appendRange(t, s, number, number)
				for _, name := range stateNames {
					requireNoError(t, s.WriteState(name, []byte(name)))
				}
				if states, err := s.ReadStates(); err != nil || len(states) != 3 {
					t.Fatalf("%s, %d renames: error %v, states %q, expected 3", pattern, renameCount, err, states)
				}
				requireNoError(t, s.Close())
				return s.GetEpoch()
			}
			firstEpoch := runStore(1, "chain", "addresses", "consumer.pumps")
			paths, err := filepath.Glob(filepath.Join(config.Directory, pattern))
			requireNoError(t, err)
			fileSystem.damaged, err = os.Stat(paths[0])
			requireNoError(t, err)
			fileSystem.remainingRenameCount.Store(renameCount)
			requireNoError(t, openStore(t, config).Close())
			if secondEpoch := runStore(2, "chain", "addresses"); (secondEpoch != firstEpoch) != startsEpoch || runStore(3) != secondEpoch {
				t.Errorf("%s, %d renames: expected a new epoch %t, and none afterwards", pattern, renameCount, startsEpoch)
			}
		}
	}
}

func TestLockExcludesASecondProcessAlthoughItsInodeIsDamaged(t *testing.T) {
	path, openDamaged := filepath.Join(t.TempDir(), LockFileName), func(string) (*os.File, error) { return nil, syscall.EBADMSG }
	lock, err := lockFileAndDirectory(path, openDamaged)
	requireNoError(t, err)
	for _, openFile := range []func(string) (*os.File, error){openDamaged, openLockFile} {
		if _, err := lockFileAndDirectory(path, openFile); !errors.Is(err, ErrLocked) {
			t.Errorf("error %v, expected %v", err, ErrLocked)
		}
	}
	requireNoError(t, lock.Close())
}

func TestUpgradeOfAMarkerWithoutGenerationKeepsTheEpochAfterAChangeOfTheDataFilesTimes(t *testing.T) {
	config := Config{Directory: filepath.Join(t.TempDir(), "store"), FileSystem: timelessFileSystem{}}
	s := openStore(t, config)
	appendRange(t, s, 1, 2)
	requireNoError(t, s.Close())
	// As after a chown, the change time exceeds the modification time.
	requireNoError(t, os.Chtimes(s.buildSegmentPath(1, dataExtension), time.Time{}, time.Now().Add(-time.Hour)))
	requireNoError(t, os.Chmod(s.buildMarkerPath(s.marker), fileMode))
	config.FileSystem = timelessFileSystem{generation: 7}
	upgraded := openStore(t, config)
	if requireNoError(t, upgraded.Close()); upgraded.GetEpoch() != s.GetEpoch() {
		t.Errorf("epoch %x, expected %x", upgraded.GetEpoch(), s.GetEpoch())
	}
}
