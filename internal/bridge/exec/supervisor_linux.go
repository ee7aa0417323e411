package exec

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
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
// The process and its reapers share a read lock on the consumer's byte of the data directory, which needs no write access.
// So the lock ends only after every handler has finished or was killed.
type supervisor struct {
	// directory is shared with the reapers, and privateDirectory is not.
	directory, privateDirectory *os.File
	// consumerOffset is the consumer's byte. The offsets of the other locks are derived from it.
	consumerOffset int64
	// cgroup is that of this process if it is delegated, and otherwise empty.
	cgroup cgroup
	// isSerial means that Options.Concurrency is 1.
	isSerial bool

	// mutex guards the fields below.
	mutex sync.Mutex
	// attempts has, for each subject, the reaper of the attempt that may still have processes.
	attempts map[string]*reaperClient
	// idleReaper may be nil. Its reuse saves the start of a process for each attempt.
	idleReaper *reaperClient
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
		options.Logger.Warn("cannot use the delegated cgroup; a handler's processes of other users cannot be killed", "error", err)
	}
	s := &supervisor{directory: directory, cgroup: delegated, attempts: map[string]*reaperClient{},
		consumerOffset: int64(crc32.ChecksumIEEE([]byte(options.ConsumerName))), isSerial: options.Concurrency == 1}
	if s.privateDirectory, err = os.Open(options.DataDirectory); err == nil {
		err = s.lockConsumer(ctx, options)
	}
	if err == nil {
		err = killSurvivors(ctx, directory, options)
	}
	if err != nil {
		_, _ = directory.Close(), s.privateDirectory.Close() // Nothing was written.
		return nil, fmt.Errorf("lock consumer %q in %s: %w", options.ConsumerName, options.DataDirectory, err)
	}
	s.idleReaper, _ = startReaper(directory) // The first attempt tries again, and reports the error.
	return s, nil
}

// lockConsumer need not test and lock atomically: of two processes that pass the test together, the peer serves only one.
// If only a previous reaper remains, it waits as long as for an attempt, and then leaves the rest to hasInheritedProcess.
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

// runHandler runs command in a reaper. The attempt includes the handler's descendants: after a failure they are killed,
// and after a success those in its session have until the end of ctx to finish. If they are killed then, the attempt has failed.
func (s *supervisor) runHandler(ctx context.Context, command *exec.Cmd, subject string) error {
	if command.Err != nil {
		return startError{command.Err}
	}
	attemptCgroup, err := s.cgroup.createChild(rand.Text())
	if err != nil {
		return startError{err}
	}
	client, err := s.requestAttempt(command, attemptCgroup, subject)
	if err != nil {
		attemptCgroup.removeDirectory()
		s.setAttempt(subject, nil)
		return startError{err}
	}
	cancelStop := context.AfterFunc(ctx, client.stopReaper)
	start, isAlive := <-client.events
	exit := start
	if start.ProcessID != 0 {
		exit, isAlive = <-client.events
	}
	switch {
	case !isAlive:
		cancelStop()
		if attemptCgroup.killProcesses(); start.ProcessID != 0 {
			_ = syscall.Kill(-start.ProcessID, syscall.SIGKILL) // The group may be empty.
		}
		attemptCgroup.removeDirectory()
		return errReaperLost
	case start.ProcessID == 0:
		err = startError{errors.New(start.Failure)}
	case exit.Failure != "":
		_, isAlive = <-client.events
		err = errors.New(exit.Failure)
	default:
		client.confirmSuccess()
		if _, isAlive = <-client.events; ctx.Err() != nil {
			err = context.Cause(ctx)
		}
	}
	s.setAttempt(subject, nil)
	if cancelStop() && isAlive {
		client = s.swapIdleReaper(client)
	}
	if client != nil {
		client.stopReaper()
	}
	return err
}

// requestAttempt locks subject, and passes command to the idle reaper or, if that is absent or has ended, to a new one.
func (s *supervisor) requestAttempt(command *exec.Cmd, attemptCgroup cgroup, subject string) (client *reaperClient, err error) {
	if client = s.swapIdleReaper(nil); client != nil {
		if s.setAttempt(subject, client); client.sendRequest(command, attemptCgroup) == nil {
			return client, nil
		}
	}
	if client, err = startReaper(s.directory); err != nil {
		return nil, fmt.Errorf("start %s: %w", reaperName, err)
	}
	s.setAttempt(subject, client)
	return client, client.sendRequest(command, attemptCgroup)
}

func (s *supervisor) swapIdleReaper(client *reaperClient) (previous *reaperClient) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.idleReaper = s.idleReaper, client
	return previous
}

// setAttempt records the reaper that has the processes of subject, or with nil that there are none.
func (s *supervisor) setAttempt(subject string, client *reaperClient) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.attempts, subject); client != nil {
		s.attempts[subject] = client
	}
	s.updateSubjectLocks(subject)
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

// hasInheritedProcess reports whether an earlier process of this consumer had an attempt of subject, and its reaper still waits.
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

// hasStoppingProcess is isSubjectLocked without the reapers of processes that have exited.
func (s *supervisor) hasStoppingProcess(subject string) bool {
	return s.isLocked(stoppingProcessLockBase+hashSubject(subject), 1)
}

// releaseLock must be called after the last attempt was reported.
// A reaper that outlasts killTimeout keeps the locks of s.directory.
func (s *supervisor) releaseLock() {
	s.lockSubjects() // A concurrent call would wait for s.mutex until the files are closed.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clients := slices.Collect(maps.Values(s.attempts))
	if s.idleReaper != nil {
		clients = append(clients, s.idleReaper)
	}
	for _, client := range clients {
		client.stopReaper()
	}
	ctx, cancel := context.WithTimeout(context.Background(), killTimeout)
	defer cancel()
	for _, client := range clients {
		select {
		case <-client.exit:
		case <-ctx.Done():
		}
	}
	_, _ = s.directory.Close(), s.privateDirectory.Close()
}
