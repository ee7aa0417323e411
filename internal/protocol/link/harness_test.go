package link

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

const testKind = wire.KindTransfer

var (
	testNetwork = credentials.New(1)
	cellular    = record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280}
	radio       = record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 9.6, MTU: 576}
)

// testNode is an Endpoint that records its events.
type testNode struct {
	*Endpoint
	host         *virtualnet.Host
	messages     [][]byte
	closeReasons []CloseReason
	maxSentSize  int
}

func newTestNode(network *virtualnet.Network, serial uint32, class record.LinkClass) *testNode {
	node := &testNode{host: network.AddHost()}
	node.host.Node, node.host.DownlinkKbit = node, class.DownlinkKbit
	node.start(serial, class, uint64(serial))
	return node
}

// start replaces the node's Endpoint, as a restart does.
func (n *testNode) start(serial uint32, class record.LinkClass, seed uint64) {
	device := testNetwork.NewDevice(serial, class)
	n.Endpoint = NewEndpoint(Config{Session: session.Config{
		Network: testNetwork.Chain.NetworkID(), Certificate: device.Certificate, DeviceKey: device.Key,
		Random: rand.New(rand.NewPCG(seed, 1)), PublicKeyCost: 70 * time.Microsecond, Link: class,
	}}, n)
	n.SetPublic(0, true)
}

func (n *testNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.HandleDatagram(now, from, datagram)
}

func (n *testNode) Flush(now time.Duration) time.Duration {
	n.Endpoint.Flush(now)
	return n.NextDeadline()
}

func (n *testNode) SendDatagram(to netip.AddrPort, datagram []byte) {
	n.maxSentSize = max(n.maxSentSize, len(datagram)+headerSizeIPv4)
	n.host.Send(to, datagram)
}

func (n *testNode) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error { return nil }
func (n *testNode) BuildHello(byte) []byte                                              { return nil }
func (n *testNode) HandleDialFailed(time.Duration, session.DialRequest, error)          {}
func (n *testNode) HandleSignal(time.Duration, netip.AddrPort, []byte)                  {}

// HandleLinkUp sends at once, as the protocol packages do.
func (n *testNode) HandleLinkUp(_ time.Duration, l *Link) { l.Probe() }

func (n *testNode) HandleLinkDown(_ time.Duration, _ *Link, reason CloseReason) {
	n.closeReasons = append(n.closeReasons, reason)
}

func (n *testNode) HandleMessage(_ time.Duration, _ *Link, _ wire.Kind, body []byte) error {
	n.messages = append(n.messages, bytes.Clone(body))
	return nil
}

func (n *testNode) getSerial() uint32 { return n.config.Session.Certificate.Serial }

func (n *testNode) dial(t testing.TB, now time.Duration, remote *testNode) {
	t.Helper()
	if err := n.Dial(now, session.DialRequest{Address: remote.host.Address, Timeout: time.Minute}); err != nil {
		t.Fatal(err)
	}
}

// connect returns the initiator's end of a new link.
func connect(t testing.TB, network *virtualnet.Network, initiator, responder *testNode) *Link {
	t.Helper()
	initiator.dial(t, network.Now(), responder)
	if !network.RunUntil(time.Minute, func() bool {
		return initiator.FindLink(responder.getSerial()) != nil && responder.FindLink(initiator.getSerial()) != nil
	}) {
		t.Fatal("no link after a minute")
	}
	return initiator.FindLink(responder.getSerial())
}

// sendBulk keeps l's queue of one priority full until count messages of 32 KiB have arrived, and returns the time taken.
func sendBulk(t *testing.T, network *virtualnet.Network, l *Link, receiver *testNode, count int) time.Duration {
	t.Helper()
	start, body, sentCount := network.Now(), make([]byte, 32<<10), 0
	for len(receiver.messages) < count {
		for sentCount < count && l.Send(Message{Kind: testKind, Priority: PriorityCatchUp, Body: body}) {
			sentCount++
		}
		if network.Run(10 * time.Millisecond); !l.IsOpen() {
			t.Fatalf("link closed after %d of %d messages", len(receiver.messages), count)
		}
	}
	return network.Now() - start
}
