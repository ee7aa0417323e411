package exec

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lockPollInterval = 20 * time.Millisecond
	// watchdogScript kills the process groups of its last input line when its input ends.
	// It is a shell so that a signal to every process with this program's name does not end it.
	watchdogScript = `trap '' HUP INT TERM; groups=; while read -r line; do groups=$line; done; for group in $groups; do kill -9 "-$group"; done`
)

// supervisor keeps a handler from outliving its process, or from overlapping those of the consumer's next process.
//
// The process and its watchdog share a read lock on the consumer's byte of the data directory, which needs no write access.
// So the lock ends only after every handler has finished or was killed.
type supervisor struct {
	directory *os.File
	watchdog  *exec.Cmd

	// mutex guards the fields below.
	mutex         sync.Mutex
	watchdogInput io.WriteCloser
	groupIDs      []string
}

// startSupervisor waits for the consumer's previous process. The consumer must be open, so that that process gets no further order.
func startSupervisor(ctx context.Context, options Options) (*supervisor, error) {
	directory, err := os.Open(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	s := &supervisor{directory: directory, watchdog: exec.Command("/bin/sh", "-c", watchdogScript)}
	s.watchdog.ExtraFiles, s.watchdog.SysProcAttr = []*os.File{directory}, &syscall.SysProcAttr{Setpgid: true}
	if err = lockConsumer(ctx, directory, options.ConsumerName, options.Logger); err == nil {
		s.watchdogInput, err = s.watchdog.StdinPipe()
	}
	if err != nil {
		_ = directory.Close() // Nothing was written.
		return nil, fmt.Errorf("lock consumer %q in %s: %w", options.ConsumerName, options.DataDirectory, err)
	}
	if err := s.watchdog.Start(); err != nil {
		options.Logger.Warn("cannot start the watchdog; if this process is killed, its handlers end but their child processes do not", "error", err)
	}
	return s, nil
}

// lockConsumer need not test and lock atomically: of two processes that pass the test together, the peer serves only one.
func lockConsumer(ctx context.Context, directory *os.File, name string, logger *slog.Logger) error {
	offset := int64(crc32.ChecksumIEEE([]byte(name)))
	logWait := sync.OnceFunc(func() { logger.Warn("waiting for the previous process of this consumer and its handlers to end") })
	for ; ctx.Err() == nil; time.Sleep(lockPollInterval) {
		conflict := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
		if err := unix.FcntlFlock(directory.Fd(), unix.F_OFD_GETLK, &conflict); err != nil {
			return err
		}
		if conflict.Type == unix.F_UNLCK {
			return unix.FcntlFlock(directory.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: offset, Len: 1})
		}
		logWait()
	}
	return ctx.Err()
}

// runHandler runs command, which must have its own process group.
func (s *supervisor) runHandler(command *exec.Cmd) error {
	// Pdeathsig covers the time until the watchdog knows the group. It is sent when the starting thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	if err := command.Start(); err != nil {
		return err
	}
	groupID := fmt.Sprint(command.Process.Pid)
	s.setGroupWatched(groupID, true)
	defer s.setGroupWatched(groupID, false)
	return command.Wait()
}

func (s *supervisor) setGroupWatched(groupID string, isWatched bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.groupIDs = slices.DeleteFunc(s.groupIDs, func(other string) bool { return other == groupID }); isWatched {
		s.groupIDs = append(s.groupIDs, groupID)
	}
	_, _ = fmt.Fprintln(s.watchdogInput, strings.Join(s.groupIDs, " ")) // Without a watchdog, Pdeathsig remains.
}

// releaseLock must be called after the last handler has ended. Its errors mean only that there is no watchdog.
func (s *supervisor) releaseLock() {
	_, _, _ = s.watchdogInput.Close(), s.watchdog.Wait(), s.directory.Close()
}
