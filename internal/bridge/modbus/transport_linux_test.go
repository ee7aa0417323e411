package modbus

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/internal/osutil/filelock"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// The kernel applies both options by itself, so they hold for a bridge that is killed or paused.
func TestKernelAbandonsTheWriteOfAKilledOrPausedBridge(t *testing.T) {
	server := &tcpServer{handle: func(net.Conn, uint16, []byte) bool { return true }}
	c, _ := server.start(t, "?timeout=2s", "1,holding 0,input 0")
	transport := c.transport.(*tcpTransport)
	requireSuccess(t, transport.open())
	raw, err := transport.socket.SyscallConn()
	requireSuccess(t, err)
	requireSuccess(t, raw.Control(func(descriptor uintptr) {
		linger, lingerErr := unix.GetsockoptLinger(int(descriptor), unix.SOL_SOCKET, unix.SO_LINGER)
		timeout, timeoutErr := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if err := errors.Join(lingerErr, timeoutErr); err != nil || *linger != (unix.Linger{Onoff: 1}) || timeout != 2000 {
			t.Errorf("SO_LINGER %v, TCP_USER_TIMEOUT %d and error %v, expected 0 s and 2000 ms", linger, timeout, err)
		}
	}))
}

// plugAdapter makes linkPath name a new pseudo-terminal. Closing the result hangs that up.
func plugAdapter(t *testing.T, linkPath string) *os.File {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = controller.Close() })
	requireSuccess(t, unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	requireSuccess(t, err)
	_ = os.Remove(linkPath)
	requireSuccess(t, os.Symlink(fmt.Sprint("/dev/pts/", number), linkPath))
	return controller
}

func TestLockFollowsAnAdapterThatIsPluggedInAgain(t *testing.T) {
	linkPath := filepath.Join(t.TempDir(), "adapter")
	point := parsePoints(t, "rtu://"+linkPath+"?timeout=20ms", "1,holding 0,input 0")[0]
	c := newConnection(point.Connection)
	defer c.transport.close()
	for range 2 {
		controller := plugAdapter(t, linkPath)
		for range 2 { // The first read may only notice the hangup.
			_, _ = c.readValue(t.Context(), point, time.Now())
		}
		line, err := os.OpenFile(linkPath, os.O_RDONLY|unix.O_NOCTTY|unix.O_NONBLOCK, 0)
		requireSuccess(t, err)
		if err := filelock.TryLock(line); !errors.Is(err, filelock.ErrHeld) {
			t.Errorf("error %v of another lock, expected the bridge to hold it", err)
		}
		requireSuccess(t, errors.Join(line.Close(), controller.Close()))
	}
	if c.transport.pollIdle(); c.transport.(*rtuTransport).lockedLine != nil {
		t.Error("the idle line is still open after its hangup")
	}
}
