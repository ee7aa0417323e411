package exec

import (
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A reaper is a second process of this program that runs one attempt at a time. As a child subreaper (prctl(2)) it becomes
// the parent of every orphaned descendant, so the attempt has ended exactly when the reaper has no child.
const (
	// reaperName is its only argument. It lacks the program's name, so that a signal to every process of that name spares it.
	reaperName = "attempt-reaper"
	// It inherits a socket to the bridge, and the data directory with the bridge's locks.
	reaperSocketDescriptor, reaperDirectoryDescriptor = 3, 4
	// streamCount descriptors, the handler's standard streams, precede each attemptRequest.
	streamCount = 3
	// processPollInterval is the longest pause between two examinations of the children. A call of setsid raises no signal.
	processPollInterval = 100 * time.Millisecond
	// maxServicePollInterval is that for services which keep their mark.
	maxServicePollInterval = 10 * time.Second
)

// attemptRequest starts a handler. A byte without descriptors confirms its success, and is read as the zero value.
// The end of the socket's input kills the attempt.
type attemptRequest struct {
	Path                   string
	Arguments, Environment []string
	Cgroup                 cgroup
	streams                []*os.File
}

// attemptEvent is sent after the handler's start and, unless that has failed, after its exit and after the attempt's end.
type attemptEvent struct {
	// HasServices marks the last event of a reaper, whose attempt has left only services.
	HasServices bool
	ProcessID   int
	Failure     string
}

// init runs the reaper on the main thread, to which the handlers' Pdeathsig refers.
func init() {
	if len(os.Args) != 1 || os.Args[0] != reaperName {
		return
	}
	if runReaper() != nil { // The bridge reports errReaperLost.
		os.Exit(1)
	}
	os.Exit(0)
}

type reaper struct {
	events     *gob.Encoder
	requests   chan attemptRequest
	childExits chan os.Signal
}

func runReaper() error {
	// A service manager may signal every process, and the bridge then lets its handlers finish. They would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	syscall.CloseOnExec(reaperDirectoryDescriptor)
	socket, err := openSocket(reaperSocketDescriptor)
	if err = errors.Join(err, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)); err != nil {
		return err
	}
	markDescendants()
	r := reaper{events: gob.NewEncoder(socket), requests: make(chan attemptRequest), childExits: make(chan os.Signal, 1)}
	signal.Notify(r.childExits, syscall.SIGCHLD)
	go r.readRequests(socket)
	for request := range r.requests {
		if request.streams == nil { // The confirmed attempt has ended already.
			continue
		} else if isReusable := r.runAttempt(request); !isReusable {
			return r.releaseServices()
		}
	}
	return nil
}

// releaseServices releases the locks, and returns once no service has the mark, with which it would count as a survivor.
// So the reaper remains as the parent of another user's service.
func (r *reaper) releaseServices() error {
	mark, err := computeMark(reaperDirectoryDescriptor)
	unmarkDescendants(mark)
	err = errors.Join(err, syscall.Close(reaperDirectoryDescriptor))
	r.sendEvent(attemptEvent{HasServices: true})
	for interval := processPollInterval; reapChildren(func(int, unix.WaitStatus) {}); interval = min(2*interval, maxServicePollInterval) {
		if time.Sleep(interval); unmarkDescendants(mark) == 0 { // A fork that was in progress has completed meanwhile.
			break
		}
	}
	return err
}

// openSocket takes over descriptor.
func openSocket(descriptor int) (*net.UnixConn, error) {
	file := os.NewFile(uintptr(descriptor), reaperName)
	defer func() { _ = file.Close() }() // The connection has a duplicate.
	connection, err := net.FileConn(file)
	socket, _ := connection.(*net.UnixConn)
	return socket, err
}

// readRequests relies on the bridge to send nothing until the handler has started, since the decoder reads ahead.
func (r *reaper) readRequests(socket *net.UnixConn) {
	defer close(r.requests)
	for decoder, control := gob.NewDecoder(socket), make([]byte, unix.CmsgSpace(4*streamCount)); ; {
		size, controlSize, _, _, err := socket.ReadMsgUnix(make([]byte, 1), control)
		if err != nil || size == 0 {
			return
		}
		var request attemptRequest
		messages, _ := unix.ParseSocketControlMessage(control[:controlSize])
		if len(messages) == 0 {
			r.requests <- request
			continue
		} else if decoder.Decode(&request) != nil {
			return
		}
		descriptors, _ := unix.ParseUnixRights(&messages[0])
		if len(descriptors) != streamCount {
			return
		}
		for _, descriptor := range descriptors {
			request.streams = append(request.streams, os.NewFile(uintptr(descriptor), "stream"))
		}
		r.requests <- request
	}
}

// sendEvent has no effect once the bridge has ended, which closes r.requests too.
func (r *reaper) sendEvent(event attemptEvent) { _ = r.events.Encode(event) }

func (r *reaper) startHandler(request attemptRequest) (processID int, err error) {
	command := &exec.Cmd{
		Path: request.Path, Args: request.Arguments, Env: request.Environment,
		Stdin: request.streams[0], Stdout: request.streams[1], Stderr: request.streams[2],
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	}
	if err = request.Cgroup.startProcess(command); err == nil {
		processID = command.Process.Pid
		_ = command.Process.Release() // reapChildren waits for it.
	}
	for _, stream := range request.streams {
		_ = stream.Close() // This process wrote nothing to it.
	}
	return processID, err
}

// runAttempt returns once the handler and its descendants have ended. It kills them after a failure, or on request, and
// waits for one that it may not signal. It spares the services, which have left its session with setsid, once the bridge has
// confirmed a success: an attempt whose bridge dies before that is repeated.
func (r *reaper) runAttempt(request attemptRequest) (isReusable bool) {
	handlerID, err := r.startHandler(request)
	if err != nil {
		request.Cgroup.removeDirectory()
		r.sendEvent(attemptEvent{Failure: err.Error()})
		return true
	}
	r.sendEvent(attemptEvent{ProcessID: handlerID})
	isRunning, isKilling, sparesServices := true, false, false
	requests := r.requests
	for {
		hasChild := reapChildren(func(processID int, status unix.WaitStatus) {
			if isRunning && processID == handlerID {
				if isRunning = false; status != 0 {
					isKilling = true
					_ = syscall.Kill(-handlerID, syscall.SIGKILL) // The group may be empty.
				}
				r.sendEvent(attemptEvent{Failure: describeFailure(status)})
			}
		})
		if !hasChild {
			request.Cgroup.removeDirectory()
			r.sendEvent(attemptEvent{})
			return true
		}
		if isKilling && !sparesServices {
			request.Cgroup.killProcesses()
		}
		if isKilling && isRunning {
			_ = syscall.Kill(-handlerID, syscall.SIGKILL) // The handler may be another user's.
		}
		if (isKilling || sparesServices) && examineChildren(isKilling, sparesServices) {
			request.Cgroup.removeDirectory()
			return false
		}
		select {
		case <-r.childExits:
		case _, isConfirmation := <-requests:
			if sparesServices = sparesServices || isConfirmation; !isConfirmation {
				requests, isKilling = nil, true
			}
		case <-time.After(processPollInterval):
		}
	}
}

// describeFailure returns "" for a success, and otherwise the words of os.ProcessState.
func describeFailure(status unix.WaitStatus) string {
	if status.Signaled() {
		return "signal: " + status.Signal().String()
	} else if status.ExitStatus() != 0 {
		return fmt.Sprint("exit status ", status.ExitStatus())
	}
	return ""
}

// reapChildren calls onExit for each child that has ended, and reports whether any is left.
func reapChildren(onExit func(processID int, status unix.WaitStatus)) (hasChild bool) {
	for {
		var status unix.WaitStatus
		processID, err := unix.Wait4(-1, &status, unix.WNOHANG|unix.WALL, nil)
		if processID <= 0 {
			return !errors.Is(err, unix.ECHILD)
		}
		onExit(processID, status)
	}
}

// examineChildren signals the children if isKilling, but with sparesServices only those in this session. No child is reaped
// meanwhile, so no ID is reused, and one that forks and exits remains as a zombie, which does not count as a service.
func examineChildren(isKilling, sparesServices bool) (hasOnlyServices bool) {
	serviceCount, otherCount := 0, 0
	ownSessionID, _ := unix.Getsid(0)
	for _, c := range listChildren() { // Without /proc, only the handler's group and cgroup are signalled.
		if sparesServices && c.sessionID != ownSessionID && !c.isZombie {
			serviceCount++
		} else if otherCount++; isKilling {
			_ = syscall.Kill(c.processID, syscall.SIGKILL) // The next examination finds a survivor, and its orphans.
		}
	}
	return serviceCount > 0 && otherCount == 0
}
