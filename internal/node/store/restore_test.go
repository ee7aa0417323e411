package store

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// reusingFileSystem gives every file the same inode number and a generation of its own, and records no birth times.
type reusingFileSystem struct{ *memoryFileSystem }

type reusedFile struct{ File }

func (r reusingFileSystem) OpenFile(path string, flag int) (File, error) {
	file, err := r.memoryFileSystem.OpenFile(path, flag)
	return reusedFile{file}, err
}

func (reusedFile) BirthTime() int64          { return 0 }
func (reusedFile) Inode() uint64             { return 12 }
func (f reusedFile) InodeGeneration() uint32 { return uint32(f.File.Inode()) }

func TestRestoreIsDetectedAlthoughInodeNumbersAreReused(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(reusingFileSystem{m}))
	appendRange(t, s, 1, 2)
	for _, isRestored := range []bool{false, true} {
		if isNew := openStore(t, buildConfig(reusingFileSystem{m.clone(!isRestored)})).GetEpoch() != s.GetEpoch(); isNew != isRestored {
			t.Errorf("restored %t: new epoch %t", isRestored, isNew)
		}
	}
}

// overlayFileSystem copies a file of the lower layer when it is renamed, which gives it a new birth time.
type overlayFileSystem struct {
	*memoryFileSystem
	lowerInodeCount int64
}

func (o overlayFileSystem) Rename(oldPath, newPath string) error {
	if inode := o.names[oldPath]; inode != nil && inode.birthTime <= o.lowerInodeCount {
		o.putFile(oldPath, inode.cached, false)
	}
	return o.memoryFileSystem.Rename(oldPath, newPath)
}

func TestRestartsOnAnOverlayKeepTheEpoch(t *testing.T) {
	s := newStation(t, 1)
	s.consumeOrders(2)
	overlay := overlayFileSystem{s.fileSystem, s.fileSystem.inodeCount}
	for number := 3; number <= 5; number++ {
		overlay.restartProcess()
		restarted := openStore(t, buildConfig(overlay))
		if appendRange(t, restarted, number, number); restarted.GetEpoch() != s.store.GetEpoch() {
			t.Fatalf("the start before order %d changed the epoch", number)
		}
	}
}

func TestBackupFromBeforeTheUpgradeIsDetectedWithoutItsModificationTimes(t *testing.T) {
	backup := buildLegacyDisk(t, true)
	s := &station{t: t, fileSystem: backup.clone(true), orderCount: 3}
	s.open()
	s.consumeOrders(1)
	s.restoreFiles(backup, copyMethod{isInPlace: true, deletesOthers: true}, func(string) bool { return true })
	for _, path := range s.fileSystem.listPaths("") {
		s.fileSystem.names[path].modificationTime = time.Minute.Nanoseconds()
	}
	if !s.restartAndCheck("copy in place") {
		t.Error("the restore lost nothing")
	}
}

func TestBackupOfTheFirstReleaseIsDetectedOnAFileSystemWithoutBirthTimes(t *testing.T) {
	replacement := buildLegacyDisk(t, true).clone(false)
	replacement.lacksBirthTimes = true
	if openStore(t, buildConfig(replacement)).GetEpoch() == 0 {
		t.Error("epoch 0, expected a recovery")
	}
}

// timelessFileSystem is the real file system without birth times. Every inode has the given generation.
type timelessFileSystem struct {
	OSFileSystem
	generation uint32
}

type timelessFile struct {
	File
	generation uint32
}

func (s timelessFileSystem) OpenFile(path string, flag int) (File, error) {
	file, err := s.OSFileSystem.OpenFile(path, flag)
	return timelessFile{file, s.generation}, err
}

func (timelessFile) BirthTime() int64          { return 0 }
func (f timelessFile) InodeGeneration() uint32 { return f.generation }

// The files keep their inode numbers, as if the restore had reused them.
func TestBackupWhoseMarkerHasNoGenerationIsDetected(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		config := Config{Directory: filepath.Join(t.TempDir(), "store"), FileSystem: timelessFileSystem{}}
		s := openStore(t, config)
		requireNoError(t, s.CreateFirstSegment())
		requireNoError(t, s.Close())
		if isRestored {
			for _, path := range []string{s.buildSegmentPath(1, dataExtension), s.buildMarkerPath(s.marker)} {
				requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
			}
		}
		config.FileSystem = timelessFileSystem{generation: 7}
		upgraded := openStore(t, config)
		if requireNoError(t, upgraded.Close()); (upgraded.GetEpoch() != s.GetEpoch()) != isRestored {
			t.Errorf("restored %t: epochs %x and %x", isRestored, s.GetEpoch(), upgraded.GetEpoch())
		}
	}
}

func TestUpgradeWithoutBirthTimesKeepsEpochZeroOnlyForTheOriginal(t *testing.T) {
	for name, modificationOffset := range map[string]time.Duration{"original": 0, "copy with its times": -time.Hour, "copy without them": time.Hour} {
		config := Config{Directory: filepath.Join(t.TempDir(), "store"), FileSystem: timelessFileSystem{}}
		s, pending := openStore(t, config), buildRecord(1)
		requireNoError(t, s.CreateFirstSegment())
		pending.deliveredAt = time.Now().UnixMilli()
		_, err := s.appendRecords([]pendingRecord{pending})
		requireNoError(t, err)
		requireNoError(t, s.Close())
		requireNoError(t, os.RemoveAll(s.stateDirectory))
		requireNoError(t, os.Remove(s.buildEpochPath()))
		requireNoError(t, os.WriteFile(filepath.Join(s.logDirectory, legacySynchronizedName), nil, fileMode))
		isCopy := strings.HasPrefix(name, "copy")
		if isCopy {
			requireNoError(t, os.Chtimes(s.buildSegmentPath(1, dataExtension), time.Time{}, time.Now().Add(modificationOffset)))
		}
		if s = openStore(t, config); (s.GetEpoch() != 0) != isCopy {
			t.Errorf("%s: epoch %x", name, s.GetEpoch())
		}
		requireNoError(t, s.Close())
	}
}
