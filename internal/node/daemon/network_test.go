package daemon

import (
	"context"
	"net"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

func TestBootstrapHostNameIsResolved(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1)
	seed.Config.Listen = "127.0.0.1:0"
	seed.start()
	station := enrollPeer(t, 2)
	station.Config.Bootstrap = []string{strings.Replace(seed.listenAddress, "127.0.0.1", "localhost", 1)}
	station.start().waitForOrderCount(0)
}

func TestBatchSocketExchangesDatagramsOnBothAddressFamilies(t *testing.T) {
	t.Parallel()
	connection, err := listenUDP(":0")
	requireSuccess(t, err)
	socket, err := newBatchSocket(connection)
	requireSuccess(t, err)
	defer func() { requireSuccess(t, socket.Close()) }()
	defer time.AfterFunc(liveDeadline, func() { _ = socket.Close() }).Stop()
	for _, host := range []string{"127.0.0.1", "::1"} {
		probe, err := listenUDP(net.JoinHostPort(host, "0"))
		if err != nil {
			t.Skipf("no loopback address %s: %v", host, err)
		}
		requireSuccess(t, probe.Close())
		self := netip.AddrPortFrom(netip.MustParseAddr(host), connection.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		// More than one system call's worth, around a datagram that the kernel refuses.
		batch := make([]datagram, datagramBatchSize+10)
		for index := range batch {
			batch[index] = datagram{address: self, data: []byte{byte(index)}}
		}
		batch[5].address = netip.AddrPortFrom(self.Addr(), 0)
		if failedCount := socket.sendBatch(batch); failedCount != 1 {
			t.Fatalf("%s: %d sends failed, expected 1", host, failedCount)
		}
		for receivedCount := 0; receivedCount < len(batch)-1; {
			received, err := socket.receiveBatch(0)
			requireSuccess(t, err)
			for _, incoming := range received {
				if receivedCount++; incoming.address != self || len(incoming.data) != 1 || incoming.data[0] == 5 {
					t.Fatalf("received %v from %s, expected one byte from %s", incoming.data, incoming.address, self)
				}
			}
		}
	}
}

func TestCleanShutdownTellsNeighbors(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, seed)
	station.LossPercent = 0 // The notice is sent once.
	station.start().waitForOrderCount(0)
	seed.waitForOrderCount(0)
	station.stop()
	seed.waitForStatus("the neighbor to leave", func(status client.Status) bool {
		return len(status.Neighbors) == 0 && !status.Synchronized && hasProblem(status, client.ProblemNoNeighbors)
	})
}

func TestSimulatedLossNeedsLoopbackAddress(t *testing.T) {
	t.Parallel()
	station := enrollPeer(t, 1)
	station.Config.Listen = ":0"
	if _, err := Start(station.Options); err == nil || !strings.Contains(err.Error(), "needs a loopback address") {
		t.Fatalf("error %v, expected a refusal", err)
	}
	station.Config.Listen = "127.0.0.1:0"
	station.start() // The failed start released the directory.
}

func TestServiceManagerIsNotified(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notify")
	manager, err := net.ListenPacket("unixgram", path)
	requireSuccess(t, err)
	defer func() { requireSuccess(t, manager.Close()) }()
	requireSuccess(t, manager.SetReadDeadline(time.Now().Add(liveDeadline)))
	t.Setenv("NOTIFY_SOCKET", path)
	t.Setenv("WATCHDOG_USEC", "20000")
	readMessage := func() string {
		buffer := make([]byte, 100)
		size, _, err := manager.ReadFrom(buffer)
		requireSuccess(t, err)
		return string(buffer[:size])
	}
	ctx, cancel := context.WithCancel(t.Context())
	station, result := enrollPeer(t, 1).start(), make(chan error, 1)
	go func() { result <- station.Run(ctx) }()
	if first, second := readMessage(), readMessage(); first != "READY=1" || second != "WATCHDOG=1" {
		t.Errorf("messages %q and %q, expected READY=1 and WATCHDOG=1", first, second)
	}
	cancel()
	for readMessage() != "STOPPING=1" {
		continue
	}
	requireSuccess(t, <-result)
}
