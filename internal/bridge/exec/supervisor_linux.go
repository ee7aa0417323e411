package exec

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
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
	// watchdogScript is descendants.killProcesses for its last input line, once its input ends. That line has the results of
	// listWatchdogTargets. It is a shell so that a signal to every process with this program's name does not end it.
	// It starts one grep for each target, since one for each process takes many seconds on a busy host.
	// Its first argument is the directory of the delegated cgroup, if there is one.
	watchdogScript = `trap '' HUP INT TERM
read_status() { read -r status <"$1/stat" && set -- ${status##*) } && state=$1 group=$3 session=$4 start_time=${20}; }
list_matches() {
	case $1 in
	-*) for path in $status_paths; do read_status "${path%/*}" && [ "-$group" = "$1" ] && echo "$path"; done ;;
	/*) grep -lsF "$1" /dev/null $cgroup_paths ;;
	*=*) grep -lsF "$1" /dev/null $environment_paths ;;
	*) grep -ls "^Max file locks  *$1 " /dev/null $limit_paths ;;
	esac
}
kill_matches() {
	is_found=false status_paths= environment_paths= limit_paths= cgroup_paths=
	for process in /proc/[0-9]*; do
		read_status "$process" && [ "$start_time" -ge "$own_start_time" ] || continue
		status_paths="$status_paths $process/stat" environment_paths="$environment_paths $process/environ" limit_paths="$limit_paths $process/limits"
		cgroup_paths="$cgroup_paths $process/cgroup"
	done
	for target in $targets; do
		case $target in all | session) scope=$target; continue ;; esac
		for path in $(list_matches "$target"); do
			process=${path%/*}
			read_status "$process" && [ "$state" != Z ] && { [ "$scope" = all ] || [ "$session" = "$own_session" ]; } || continue
			is_found=true
			kill -9 "${process#/proc/}" || is_refused=true
		done
	done
	$is_found
}
read_status /proc/$$; own_start_time=$start_time own_session=$session targets=
while read -r line; do targets=$line; done
for target in $targets; do
	case $target in
	all | session) scope=$target ;;
	-*) kill -9 "$target" ;;
	/*) [ "$scope" = session ] || echo 1 >"$1$target/cgroup.kill" ;;
	esac
done
while [ -n "$targets" ] && is_refused=false && kill_matches; do ! $is_refused || sleep 1; done
for target in $targets; do case $target in /*) rmdir "$1$target" ;; esac; done`
)

// The ranges of the data directory's locks start at these offsets. That of the consumers starts at 0.
const (
	stoppingSubjectLockBase = 1 << 32
	processLockBase         = 2 << 32
	stoppingProcessLockBase = 3 << 32
	// Each consumer has attemptLockCount bytes, and locks one for each subject that may have a process.
	attemptLockBase  = 1 << 60
	attemptLockCount = 1 << 28
)

// supervisor keeps a handler from outliving its process, or from overlapping those of the consumer's next process.
//
// The process and its watchdog share a read lock on the consumer's byte of the data directory, which needs no write access.
// So the lock ends only after every handler has finished or was killed.
type supervisor struct {
	// directory is shared with the watchdog, and privateDirectory is not.
	directory, privateDirectory *os.File
	watchdog                    *exec.Cmd
	// consumerOffset is the consumer's byte. The offsets of the other locks are derived from it.
	consumerOffset int64
	// cgroup is that of this process if it is delegated, and otherwise empty.
	cgroup cgroup
	// isSerial means that Options.Concurrency is 1.
	isSerial bool

	// mutex guards the fields below.
	mutex         sync.Mutex
	watchdogInput io.WriteCloser
	// attempts has, for each subject, the last attempt if it may still have processes.
	attempts map[string]descendants
	// isStopping means that the subjects of attempts are locked.
	isStopping bool
}

// startSupervisor waits for the consumer's previous process. The consumer must be open, so that that process gets no further order.
func startSupervisor(ctx context.Context, options Options) (*supervisor, error) {
	directory, err := os.Open(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	delegated, err := findDelegatedCgroup()
	if err != nil {
		options.Logger.Warn("cannot use the delegated cgroup; a detached process of a handler can outlive its attempt", "error", err)
	}
	s := &supervisor{directory: directory, cgroup: delegated, attempts: map[string]descendants{},
		watchdog:       exec.Command("/bin/sh", "-c", watchdogScript, "sh", string(delegated)),
		consumerOffset: int64(crc32.ChecksumIEEE([]byte(options.ConsumerName))), isSerial: options.Concurrency == 1}
	s.watchdog.ExtraFiles, s.watchdog.SysProcAttr = []*os.File{directory}, &syscall.SysProcAttr{Setpgid: true}
	if s.privateDirectory, err = os.Open(options.DataDirectory); err == nil {
		err = s.lockConsumer(ctx, options)
	}
	if err == nil {
		s.watchdogInput, err = s.watchdog.StdinPipe()
	}
	if err != nil {
		_, _ = directory.Close(), s.privateDirectory.Close() // Nothing was written.
		return nil, fmt.Errorf("lock consumer %q in %s: %w", options.ConsumerName, options.DataDirectory, err)
	}
	if err := s.watchdog.Start(); err != nil {
		options.Logger.Warn("cannot start the watchdog; if this process is killed, its handlers end but their child processes do not", "error", err)
	}
	return s, nil
}

// lockConsumer need not test and lock atomically: of two processes that pass the test together, the peer serves only one.
// If only the previous watchdog remains, it waits as long as for an attempt, and then leaves the rest to hasInheritedProcess.
func (s *supervisor) lockConsumer(ctx context.Context, options Options) error {
	logWait := sync.OnceFunc(func() {
		options.Logger.Warn("waiting for the previous process of this consumer and its handlers to end")
	})
	for exitTime := time.Now(); ctx.Err() == nil; time.Sleep(lockPollInterval) {
		// The watchdog of a release without attempt locks does not say which subjects it waits for.
		if s.isLocked(processLockBase+s.consumerOffset, 1) || !s.isLocked(s.getAttemptLockBase(), attemptLockCount) {
			exitTime = time.Now()
		}
		if !s.isLocked(s.consumerOffset, 1) || !s.isSerial && time.Since(exitTime)-killTimeout > options.Timeout {
			return errors.Join(setLock(s.privateDirectory, processLockBase+s.consumerOffset, true), setLock(s.directory, s.consumerOffset, true))
		}
		logWait()
	}
	return ctx.Err()
}

// isLocked reports whether a file other than s.directory has a lock in the range. setLock reports a file system without locks.
func (s *supervisor) isLocked(offset, length int64) bool {
	conflict := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: length}
	return unix.FcntlFlock(s.directory.Fd(), unix.F_OFD_GETLK, &conflict) == nil && conflict.Type != unix.F_UNLCK
}

// setLock takes or releases a read lock on one byte.
func setLock(file *os.File, offset int64, isHeld bool) error {
	lock := unix.Flock_t{Type: unix.F_UNLCK, Start: offset, Len: 1}
	if isHeld {
		lock.Type = unix.F_RDLCK
	}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &lock)
}

// hasLeftovers requires that subject has no attempt in progress.
func (s *supervisor) hasLeftovers(subject string) bool {
	_, exists := s.getDescendants(subject)
	return exists
}

// killLeftovers returns once the last attempt of subject has no process.
func (s *supervisor) killLeftovers(subject string) {
	if leftovers, exists := s.getDescendants(subject); exists {
		leftovers.killProcesses()
		leftovers.cgroup.removeDirectory()
		s.setDescendants(subject, nil)
	}
}

// runHandler runs command, which must have its own process group. The attempt includes the handler's descendants:
// after a failure they are killed, and after a success those in its session have until the end of ctx to finish.
func (s *supervisor) runHandler(ctx context.Context, command *exec.Cmd, subject string) error {
	// Pdeathsig covers the time until the watchdog knows the group. It is sent when the starting thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	command.SysProcAttr.Pdeathsig = syscall.SIGKILL
	attempt := descendants{token: rand.Text()}
	command.Env = append(command.Env, tokenVariable+"="+attempt.token)
	var err error
	if attempt.cgroup, err = s.cgroup.createChild(attempt.token); err != nil {
		return err
	}
	if err := attempt.startHandler(command); err != nil {
		attempt.cgroup.removeDirectory()
		return err
	}
	attempt.groupID, attempt.startTime = command.Process.Pid, readProcessStatus(command.Process.Pid).startTime
	s.setDescendants(subject, &attempt)
	err = command.Wait()
	if command.ProcessState == nil || !command.ProcessState.Success() {
		attempt.killProcesses()
	} else if attempt.excludesServices = true; !attempt.waitForExit(ctx) {
		attempt.groupID = 0 // Another program may get that number before the subject's next order.
		s.setDescendants(subject, &attempt)
		return err
	}
	attempt.cgroup.removeDirectory()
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
	s.updateSubjectLocks(subject)
	var targets []string
	for _, watched := range s.attempts {
		targets = append(targets, watched.listWatchdogTargets()...)
	}
	_, _ = fmt.Fprintln(s.watchdogInput, strings.Join(targets, " ")) // Without a watchdog, Pdeathsig remains.
}

func hashSubject(subject string) int64 { return int64(crc32.ChecksumIEEE([]byte(subject))) }

func (s *supervisor) getAttemptLockBase() int64 {
	return attemptLockBase + s.consumerOffset*attemptLockCount
}

func (s *supervisor) getAttemptLockOffset(subject string) int64 {
	return s.getAttemptLockBase() + hashSubject(subject)%attemptLockCount
}

// updateSubjectLocks requires s.mutex. lockConsumer has shown that the file system supports locks.
func (s *supervisor) updateSubjectLocks(subject string) {
	_, exists := s.attempts[subject]
	if _ = setLock(s.directory, s.getAttemptLockOffset(subject), exists); s.isStopping {
		_ = setLock(s.privateDirectory, stoppingProcessLockBase+hashSubject(subject), exists)
		_ = setLock(s.directory, stoppingSubjectLockBase+hashSubject(subject), exists)
	}
}

// hasInheritedProcess reports whether an earlier process of this consumer had an attempt of subject, and its watchdog still waits.
func (s *supervisor) hasInheritedProcess(subject string) bool {
	return s.isLocked(s.getAttemptLockOffset(subject), 1)
}

// lockSubjects makes every other name wait for the attempts of this process, since one of them may be its new name.
func (s *supervisor) lockSubjects() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopping = true
	for subject := range s.attempts {
		s.updateSubjectLocks(subject)
	}
}

// isSubjectLocked reports whether another process is stopping and still has an attempt of subject.
func (s *supervisor) isSubjectLocked(subject string) bool {
	return s.isLocked(stoppingSubjectLockBase+hashSubject(subject), 1)
}

// hasStoppingProcess is isSubjectLocked without the watchdogs of processes that have exited.
func (s *supervisor) hasStoppingProcess(subject string) bool {
	return s.isLocked(stoppingProcessLockBase+hashSubject(subject), 1)
}

// releaseLock must be called after the last attempt was reported. Its errors mean only that there is no watchdog.
// A watchdog that outlasts killTimeout keeps the locks of s.directory.
func (s *supervisor) releaseLock() {
	s.lockSubjects() // A concurrent call would wait for s.mutex until the files are closed.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	exit := make(chan struct{})
	_ = s.watchdogInput.Close()
	go func() { _ = s.watchdog.Wait(); close(exit) }()
	select {
	case <-exit:
	case <-time.After(killTimeout):
	}
	_, _ = s.directory.Close(), s.privateDirectory.Close()
}
