package safefile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/osutil/filelock"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLockAndReplaceAgreeOnTheTargetOfALink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "roster.csv"), filepath.Join(t.TempDir(), "link")
	requireSuccess(t, os.Symlink(target, link))
	for _, state := range []string{"missing", "existing"} {
		lock, err := LockDirectory(link)
		requireSuccess(t, err)
		directory, err := filelock.OpenForDirectory(filepath.Dir(target))
		requireSuccess(t, err)
		if err := filelock.TryLock(directory); !errors.Is(err, filelock.ErrHeld) {
			t.Errorf("%s target: second lock returned %v, expected %v", state, err, filelock.ErrHeld)
		}
		requireSuccess(t, errors.Join(Replace(link, []byte(state), 0o600), directory.Close(), lock.Close()))
		if content, err := os.ReadFile(target); string(content) != state {
			t.Errorf("target has %q with error %v, expected %q", content, err, state)
		}
	}
}

// Only root can give a file away, so for another user this checks that the copy of the owner does no harm.
func TestReplaceKeepsTheOwner(t *testing.T) {
	path := filepath.Join(t.TempDir(), "chain")
	requireSuccess(t, Create(path, nil, 0o600))
	userID := os.Geteuid()
	if os.Chown(path, 1234, 1234) == nil {
		userID = 1234
	}
	requireSuccess(t, Replace(path, []byte("new"), 0o600))
	information, err := os.Stat(path)
	requireSuccess(t, err)
	if actual := int(information.Sys().(*syscall.Stat_t).Uid); actual != userID {
		t.Errorf("owner %d, expected %d", actual, userID)
	}
}

func TestCreateNeverWritesUnderTheFinalName(t *testing.T) {
	directory := t.TempDir()
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK)
	requireSuccess(t, err)
	defer func() { _ = unix.Close(watcher) }()
	_, err = unix.InotifyAddWatch(watcher, directory, unix.IN_MODIFY)
	requireSuccess(t, err)
	requireSuccess(t, Create(filepath.Join(directory, "key"), []byte("secret"), 0o600))
	events := make([]byte, 4096)
	_, err = unix.Read(watcher, events)
	requireSuccess(t, err)
	if unix.ByteSliceToString(events[unix.SizeofInotifyEvent:]) == "key" {
		t.Error("the file had its final name before its content")
	}
	if entries, err := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("directory entries %v with error %v, expected only the file", entries, err)
	}
}
