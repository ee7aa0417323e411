package exec

import (
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	lockPollInterval = 20 * time.Millisecond
	// watchdogScript is descendants.killProcesses for its last input line, once its input ends. That line has negated group IDs
	// and environment variables. It is a shell so that a signal to every process with this program's name does not end it.
	watchdogScript = `trap '' HUP INT TERM
read_start_time() { read -r status <"$1/stat" && set -- ${status##*) } && start_time=${20}; }
kill_by_variable() {
	is_found=false
	for process in /proc/[0-9]*; do
		read_start_time "$process" && [ "$start_time" -ge "$own_start_time" ] &&
			grep -qF "$1" "$process/environ" && kill -9 "${process#/proc/}" && is_found=true
	done
	$is_found
}
read_start_time /proc/$$; own_start_time=$start_time targets=
while read -r line; do targets=$line; done
for target in $targets; do case $target in -*) kill -9 "$target" ;; esac; done
for target in $targets; do case $target in *=*) while kill_by_variable "$target"; do :; done ;; esac; done`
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
	// attempts has, for each subject, the last attempt if it may still have processes.
	attempts map[string]descendants
}

// startSupervisor waits for the consumer's previous process. The consumer must be open, so that that process gets no further order.
func startSupervisor(ctx context.Context, options Options) (*supervisor, error) {
	directory, err := os.Open(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	s := &supervisor{directory: directory, watchdog: exec.Command("/bin/sh", "-c", watchdogScript), attempts: map[string]descendants{}}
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

// runHandler runs command, which must have its own process group. The attempt includes the handler's descendants:
// after a failure they are killed, and after a success those in its session have until the end of ctx to finish.
func (s *supervisor) runHandler(ctx context.Context, command *exec.Cmd, subject string) error {
	if leftovers, exists := s.getDescendants(subject); exists {
		leftovers.killProcesses()
		s.setDescendants(subject, nil)
	}
	// Pdeathsig covers the time until the watchdog knows the group. It is sent when the starting thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	attempt := descendants{token: rand.Text()}
	command.Env = append(command.Env, tokenVariable+"="+attempt.token)
	if err := command.Start(); err != nil {
		return err
	}
	attempt.groupID, attempt.startTime = command.Process.Pid, readProcessStatus(command.Process.Pid).startTime
	s.setDescendants(subject, &attempt)
	err := command.Wait()
	if command.ProcessState == nil || !command.ProcessState.Success() {
		attempt.killProcesses()
	} else if attempt.excludesServices = true; !attempt.waitForExit(ctx) {
		attempt.groupID = 0 // Another program may get that number before the subject's next order.
		s.setDescendants(subject, &attempt)
		return err
	}
	s.setDescendants(subject, nil)
	return err
}

func (s *supervisor) getDescendants(subject string) (descendants, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	attempt, exists := s.attempts[subject]
	return attempt, exists
}

// setDescendants tells the watchdog the processes of subject, or with nil that there are none.
func (s *supervisor) setDescendants(subject string, attempt *descendants) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.attempts, subject); attempt != nil {
		s.attempts[subject] = *attempt
	}
	var targets []string
	for _, watched := range s.attempts {
		if targets = append(targets, tokenVariable+"="+watched.token); watched.groupID != 0 {
			targets = append(targets, fmt.Sprint(-watched.groupID))
		}
	}
	_, _ = fmt.Fprintln(s.watchdogInput, strings.Join(targets, " ")) // Without a watchdog, Pdeathsig remains.
}

// releaseLock must be called after the last handler has ended. Its errors mean only that there is no watchdog.
func (s *supervisor) releaseLock() {
	_, _, _ = s.watchdogInput.Close(), s.watchdog.Wait(), s.directory.Close()
}
