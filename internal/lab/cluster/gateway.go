package cluster

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"runtime"
	"syscall"

	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// gatewayThreadCount threads run the two directions of a gateway, so that it does not take the daemon's.
const gatewayThreadCount = 2

// gateway connects a linkSocket to a loopback socket that the daemon reads with its own code. A witness needs that: it handles
// datagrams in batches, and learns of its overload from the kernel's timestamps and drops, none of which a daemon.Socket conveys.
type gateway struct {
	model      *linkSocket
	connection *net.UDPConn
	// daemonSocket belongs to the daemon. dropCounter is a duplicate of it that the runtime does not watch.
	daemonSocket  *net.UDPConn
	daemonAddress netip.AddrPort
	dropCounter   syscall.RawConn
}

func newGateway(model *linkSocket) (g *gateway, err error) {
	g = &gateway{model: model}
	for _, connection := range []**net.UDPConn{&g.connection, &g.daemonSocket} {
		if *connection, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}); err != nil {
			return nil, fmt.Errorf("open a loopback socket for the link model: %w", err)
		}
		_ = (*connection).SetReadBuffer(daemon.SocketBufferSize) // The default size works too.
		_ = (*connection).SetWriteBuffer(daemon.SocketBufferSize)
	}
	g.daemonAddress = g.daemonSocket.LocalAddr().(*net.UDPAddr).AddrPort()
	if g.dropCounter, err = duplicateUnwatched(g.daemonSocket); err != nil {
		return nil, fmt.Errorf("duplicate the daemon's loopback socket: %w", err)
	}
	return g, nil
}

// duplicateUnwatched relies on os.NewFile, which watches only a descriptor that is nonblocking at that moment.
func duplicateUnwatched(connection *net.UDPConn) (syscall.RawConn, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var file *os.File
	controlError := raw.Control(func(descriptor uintptr) {
		var duplicate int
		if duplicate, err = syscall.Dup(int(descriptor)); err == nil {
			err = syscall.SetNonblock(duplicate, false)
			file = os.NewFile(uintptr(duplicate), "udp")
			err = errors.Join(err, syscall.SetNonblock(duplicate, true))
		}
	})
	if err := errors.Join(controlError, err); err != nil {
		return nil, err
	}
	return file.SyscallConn()
}

// attachToDaemon makes a daemon with options use g, and gives the process the runtime settings of a hub.
func (g *gateway) attachToDaemon(options *daemon.Options) {
	options.Socket, options.Gateway = g.daemonSocket, g.connection.LocalAddr().(*net.UDPAddr).AddrPort()
	daemon.TuneRuntime()(true)
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + gatewayThreadCount)
}

// forwardIncoming returns only with an error. The kernel drops what the daemon's buffer does not hold.
func (g *gateway) forwardIncoming() error {
	var frame []byte
	for buffer := make([]byte, maxFrameSize); ; {
		size, from, err := g.model.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return fmt.Errorf("receive from the link model: %w", err)
		}
		frame = append(wire.AppendAddrPort(frame[:0], from), buffer[:size]...)
		_, _ = g.connection.WriteToUDPAddrPort(frame, g.daemonAddress) // A failure is a lost datagram.
	}
}

// forwardOutgoing returns only with an error.
func (g *gateway) forwardOutgoing() error {
	for buffer := make([]byte, maxFrameSize); ; {
		size, from, err := g.connection.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return fmt.Errorf("receive from the daemon: %w", err)
		}
		reader := wire.NewReader(buffer[:size])
		if to := reader.AddrPort(); reader.Err() == nil && from == g.daemonAddress {
			_, _ = g.model.WriteToUDPAddrPort(reader.Rest(), to) // The model counts a failure.
		}
	}
}

// countDrops returns the datagrams that have found either loopback socket full. It is 0 for a nil g.
func (g *gateway) countDrops() (dropCount int64) {
	if g == nil {
		return 0
	}
	if raw, err := g.connection.SyscallConn(); err == nil {
		dropCount = countKernelDrops(raw)
	}
	return dropCount + countKernelDrops(g.dropCounter)
}
