package store

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// failingReadFileSystem fails each read of the files whose paths contain *pathPart, unless that is empty.
type failingReadFileSystem struct {
	*memoryFileSystem
	pathPart *string
}

type failingReadFile struct{ File }

func (failingReadFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (f failingReadFileSystem) OpenFile(path string, flag int) (File, error) {
	file, err := f.memoryFileSystem.OpenFile(path, flag)
	if err == nil && flag == os.O_RDONLY && *f.pathPart != "" && strings.Contains(path, *f.pathPart) {
		return failingReadFile{file}, nil
	}
	return file, err
}

func TestTransientReadErrorsDestroyNoEntry(t *testing.T) {
	for name, maintain := range map[string]func(*Store) error{
		"scrub": func(s *Store) error { return s.Scrub(t.Context(), 0) },
		"prune": func(s *Store) error { _, err := s.Prune(math.MaxInt64, nil); return err },
	} {
		t.Run(name, func(t *testing.T) {
			m, delivered := buildDamageFixture(t)
			pathPart := ""
			s := openStore(t, buildConfig(failingReadFileSystem{m, &pathPart}))
			pathPart = LogDirectoryName + "/0"
			if err := maintain(s); !errors.Is(err, syscall.EIO) {
				t.Errorf("error %v during the fault, expected %v", err, syscall.EIO)
			}
			pathPart = ""
			requireNoError(t, maintain(s))
			m.cutPower()
			restarted := openStore(t, buildConfig(m))
			if err := checkEntries(restarted, delivered); err != nil || restarted.GetEpoch() != s.GetEpoch() {
				t.Errorf("error %v after a restart, or a new epoch", err)
			}
		})
	}
}

func TestReadErrorsAtAStartRewriteNoSegment(t *testing.T) {
	m, _ := buildDamageFixture(t)
	contents := map[string]string{}
	for _, path := range listSegmentPaths(m) {
		contents[path] = string(m.names[path].cached)
	}
	pathPart := LogDirectoryName + "/0"
	openStore(t, buildConfig(failingReadFileSystem{m, &pathPart}))
	for path, expected := range contents {
		if actual := string(m.names[path].cached); actual != expected {
			t.Errorf("%s has changed from %d to %d bytes", path, len(expected), len(actual))
		}
	}
}

func TestUnreadableRetiredRecordsCauseNoSecondDelivery(t *testing.T) {
	const orderCount = 200
	l := newAgingLog(t, 1)
	l.mustRun(t, orderCount)
	l.fileSystem.cutPower()
	pathPart := ""
	s := openStore(t, buildConfig(failingReadFileSystem{l.fileSystem, &pathPart}))
	pathPart = retiredName
	if entries, err := appendNumbers(s, 20, orderCount+1); !errors.Is(err, syscall.EIO) || len(entries) != 1 || entries[0].Sequence != orderCount+1 {
		t.Errorf("delivered %+v with error %v, expected only the new order, and %v", entries, err, syscall.EIO)
	}
	pathPart = ""
	if entries, err := appendNumbers(s, 20); err != nil || len(entries) > 0 {
		t.Errorf("delivered %+v with error %v after the fault, expected nothing", entries, err)
	}
}

func TestScrubCountsDamagedRetiredRecords(t *testing.T) {
	l := newAgingLog(t, 1)
	s := l.mustRun(t, 200)
	l.fileSystem.names[s.buildRetiredPath()].cached[20*retiredRecordSize] ^= 1
	requireNoError(t, s.Scrub(t.Context(), 0))
	if count := s.Status().LostRetiredCount; count != 1 {
		t.Errorf("LostRetiredCount is %d, expected 1", count)
	}
}

// fullFileSystem has and creates no directory while *isFull is set.
type fullFileSystem struct {
	*memoryFileSystem
	isFull *bool
}

func (f fullFileSystem) MakeDirectory(path string) error {
	if *f.isFull {
		return &fs.PathError{Op: "mkdir", Path: path, Err: syscall.ENOSPC}
	}
	return f.memoryFileSystem.MakeDirectory(path)
}

func (f fullFileSystem) ListDirectory(path string) ([]string, error) {
	if *f.isFull {
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ENOENT}
	}
	return f.memoryFileSystem.ListDirectory(path)
}

func TestStoreWithoutADirectoryOpensOnAFullDisk(t *testing.T) {
	m, isFull := newMemoryFileSystem(1), true
	s := openStore(t, buildConfig(fullFileSystem{m, &isFull}))
	if _, err := appendNumbers(s, 1); !errors.Is(err, syscall.ENOSPC) || m.isLocked {
		t.Fatalf("error %v and lock %t on the full disk, expected %v and no lock", err, m.isLocked, syscall.ENOSPC)
	}
	isFull = false
	if appendRange(t, s, 1, 2); !m.isLocked {
		t.Error("the store has written without its lock")
	}
	m.cutPower()
	requireNoError(t, checkDeliveries(openStore(t, buildConfig(m)), listEntries(s)))
}

// unlistableFileSystem fails to list the directory at path.
type unlistableFileSystem struct {
	*memoryFileSystem
	path string
}

func (f unlistableFileSystem) ListDirectory(path string) ([]string, error) {
	if path == f.path {
		return nil, syscall.EIO
	}
	return f.memoryFileSystem.ListDirectory(path)
}

func TestUnlistableDirectoryPreventsNoStart(t *testing.T) {
	m, _ := buildDamageFixture(t)
	_, err := Open(buildConfig(unlistableFileSystem{m, filepath.Join(testDirectory, LogDirectoryName)}))
	if err != nil && !errors.Is(err, syscall.EIO) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "B2411", err)
}
