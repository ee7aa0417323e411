package exec

import (
	"encoding/gob"
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// reaperClient is the bridge's end of a reaper.
type reaperClient struct {
	socket   *net.UnixConn
	requests *gob.Encoder
	// events holds those of one attempt. It is closed after exit, once the reaper has exited or has only services.
	events chan attemptEvent
	exit   chan struct{}
}

// startReaper shares directory, and so its locks, with the new process.
func startReaper(directory *os.File) (*reaperClient, error) {
	if err := adoptOrphans(); err != nil {
		return nil, err
	}
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	remoteEnd := os.NewFile(uintptr(descriptors[1]), reaperName)
	defer func() { _ = remoteEnd.Close() }() // This process wrote nothing to it.
	socket, err := openSocket(descriptors[0])
	if err != nil {
		return nil, err
	}
	// That path remains valid after an upgrade has replaced the executable.
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{reaperName},
		ExtraFiles: []*os.File{remoteEnd, directory}, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	orphans.mutex.Lock()
	defer orphans.mutex.Unlock()
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	orphans.reaperIDs[command.Process.Pid] = true
	const eventsPerAttempt = 3
	c := &reaperClient{socket: socket, requests: gob.NewEncoder(socket), events: make(chan attemptEvent, eventsPerAttempt), exit: make(chan struct{})}
	go func() {
		closeChannels := sync.OnceFunc(func() { close(c.exit); close(c.events) })
		defer closeChannels()
		if hasServices := c.receiveEvents(); hasServices {
			closeChannels()
		}
		_ = command.Wait() // The missing events show a failure.
		orphans.mutex.Lock()
		delete(orphans.reaperIDs, command.Process.Pid)
		if orphans.mutex.Unlock(); !command.ProcessState.Success() {
			killOrphans()
		}
	}()
	return c, nil
}

// receiveEvents closes the socket after the last event.
func (c *reaperClient) receiveEvents() (hasServices bool) {
	defer func() { _ = c.socket.Close() }() // The reaper needs no further request.
	for decoder := gob.NewDecoder(c.socket); ; {
		var event attemptEvent
		if decoder.Decode(&event) != nil || event.HasServices {
			return event.HasServices
		}
		c.events <- event
	}
}

// sendRequest requires that the streams of command are files. After an error, the handler has not started.
func (c *reaperClient) sendRequest(command *exec.Cmd, attemptCgroup cgroup) error {
	var descriptors []int
	for _, stream := range [streamCount]any{command.Stdin, command.Stdout, command.Stderr} {
		descriptors = append(descriptors, int(stream.(*os.File).Fd()))
	}
	_, _, err := c.socket.WriteMsgUnix([]byte{0}, unix.UnixRights(descriptors...), nil)
	if err == nil {
		err = c.requests.Encode(attemptRequest{Path: command.Path, Arguments: command.Args, Environment: command.Env, Cgroup: attemptCgroup})
	}
	if err != nil {
		c.stopReaper()
	}
	return err
}

// confirmSuccess exempts the attempt's services. It has no effect after stopReaper.
func (c *reaperClient) confirmSuccess() { _, _ = c.socket.Write([]byte{0}) }

// stopReaper makes the reaper kill its attempt, and then exit.
func (c *reaperClient) stopReaper() { _ = c.socket.CloseWrite() } // It may have exited already.
