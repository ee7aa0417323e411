package cluster

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/node/daemon"
)

func TestGatewayCountsTheDropsOfTheDaemonsSocket(t *testing.T) {
	t.Parallel()
	g, err := newGateway(nil)
	requireNoError(t, err)
	defer func() { _ = g.connection.Close() }()
	frame := make([]byte, 1400)
	for range 4 * daemon.SocketBufferSize / len(frame) {
		_, err := g.connection.WriteToUDPAddrPort(frame, g.daemonAddress)
		requireNoError(t, err)
	}
	requireNoError(t, g.daemonSocket.Close()) // The daemon replaces this descriptor with its own.
	if g.countDrops() == 0 {
		t.Error("countDrops is 0 after 4 times daemon.SocketBufferSize was sent and nothing read")
	}
}
