package link

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// suspendedNode stands for a stopped process, whose socket keeps the packets that arrive.
type suspendedNode struct{ datagrams [][]byte }

func (n *suspendedNode) HandlePacket(_ time.Duration, _ netip.AddrPort, datagram []byte) {
	n.datagrams = append(n.datagrams, bytes.Clone(datagram))
}

func (*suspendedNode) HandleTimer(time.Duration)         {}
func (*suspendedNode) Flush(time.Duration) time.Duration { return wire.Never }

// An acknowledgement that waited in the socket of a suspended process gave a sample that lengthened timeouts for minutes.
func TestSuspensionDoesNotInflateTheRoundTripForLong(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, sender, receiver)
	network.Run(5 * time.Second)
	l.Probe()
	network.Run(time.Millisecond)
	suspended := &suspendedNode{}
	sender.host.Node = suspended
	network.Run(18 * time.Second)
	sender.host.Node = sender
	for _, datagram := range suspended.datagrams {
		sender.HandlePacket(network.Now(), receiver.host.Address, datagram)
	}
	if l.LastHeard() != network.Now() || l.RoundTrip() > 600*time.Millisecond || l.RetransmitTimeout() > 5*time.Second {
		t.Fatalf("heard at %v, round trip %v, timeout %v; expected %v, at most 600ms and at most 5s",
			l.LastHeard(), l.RoundTrip(), l.RetransmitTimeout(), network.Now())
	}
	for range 20 {
		l.Probe()
		network.Run(time.Second)
	}
	if l.RoundTrip() > 150*time.Millisecond {
		t.Errorf("round trip %v after 20 samples of 100ms, expected at most 150ms", l.RoundTrip())
	}
}
