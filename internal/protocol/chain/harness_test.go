package chain

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

var cellularClass = record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280}

// testFleet is a few nodes on a virtual network with 20% loss. Tests open every link themselves.
type testFleet struct {
	*virtualnet.Network
	t         testing.TB
	genesis   *credentials.Network
	nodeCount uint32
	random    *rand.Rand
}

func newTestFleet(t testing.TB) *testFleet {
	return &testFleet{Network: virtualnet.New(1, 0.2), t: t, genesis: credentials.New(1), random: rand.New(rand.NewPCG(1, 1))}
}

// testNode is a Synchronizer with an endpoint and an in-memory disk.
type testNode struct {
	*Synchronizer
	fleet     *testFleet
	host      *virtualnet.Host
	endpoint  *link.Endpoint
	device    credentials.Device
	enrolled  *record.Chain
	index     *orderset.Index
	envelopes map[record.OrderID][]byte
	isLeaf    bool

	disk         map[string][]byte
	pendingName  string
	pendingData  []byte
	diskError    error
	isDiskHung   bool
	writtenBytes int
	// pendingReads are the states that the node has asked for. With failsReads, they arrive empty.
	pendingReads []string
	readCount    int
	failsReads   bool

	signatureCount int
	receivedBytes  map[wire.Kind]int
	bans           []error
	// filter, if not nil, may change or drop each outgoing message.
	filter func(*link.Link, *link.Message) bool
}

// addNode starts a node that was enrolled at genesis and has the chain of network.
func (f *testFleet) addNode(network *credentials.Network, held ...credentials.Order) *testNode {
	return f.addDevice(network, f.genesis.NewDevice(f.nodeCount+1, cellularClass), held...)
}

func (f *testFleet) addDevice(network *credentials.Network, device credentials.Device, held ...credentials.Order) *testNode {
	f.nodeCount++
	n := &testNode{fleet: f, host: f.AddHost(), device: device, enrolled: network.Chain, index: orderset.NewIndex(nil), disk: map[string][]byte{}}
	n.envelopes = map[record.OrderID][]byte{}
	for _, order := range held {
		n.envelopes[order.ID] = order.Envelope
		n.index.Insert(orderset.NewEntry(order.Verified))
	}
	n.host.Node, n.host.DownlinkKbit = n, device.Certificate.Link.DownlinkKbit
	n.restart()
	return n
}

// restart discards everything but the disk.
func (n *testNode) restart() {
	class := n.device.Certificate.Link
	n.pendingName, n.receivedBytes = "", map[wire.Kind]int{}
	n.endpoint = link.NewEndpoint(link.Config{
		Session: session.Config{
			Network: n.enrolled.NetworkID(), Certificate: n.device.Certificate, DeviceKey: n.device.Key,
			Random: rand.New(rand.NewPCG(n.fleet.random.Uint64(), 0)), PublicKeyCost: 70 * time.Microsecond, Link: class,
		},
		FilterOutgoing: func(l *link.Link, message *link.Message) bool { return n.filter == nil || n.filter(l, message) },
	}, linkHandler{n})
	states := maps.Clone(n.disk)
	for name := range states {
		if IsPageState(name) {
			states[name] = nil
		}
	}
	n.pendingReads = nil
	n.Synchronizer = New(n.fleet.Now(), Config{
		Chain: n.enrolled, Certificate: n.device.Certificate, GetAccess: n.endpoint.GetAccessEstimate,
		IsLeaf: func() bool { return n.isLeaf }, Index: n.index, State: states,
		LoadState: func(name string) []byte { return n.disk[name] },
		ReadState: func(name string) { n.pendingReads = append(n.pendingReads, name) },
		VerifySignature: func(key ed25519.PublicKey, message, signature []byte) bool {
			n.signatureCount++
			return ed25519.Verify(key, message, signature)
		},
		DeviceKey: n.device.Key, ReadOrder: func(now time.Duration, id record.OrderID, callback orderset.ReadCallback) {
			callback(now, orderset.ReadResult{ID: id, Envelope: n.envelopes[id]})
		},
		IsDialing: n.endpoint.Sessions().IsDialing, ReserveDownlink: n.endpoint.ReserveDownlink,
		GetWitnessContact: func(time.Duration) WitnessContact { return WitnessContact{} },
		SaveState:         func(name string, data []byte) { n.pendingName, n.pendingData = name, data },
		OnVerified:        func(time.Duration, *link.Link) {},
		OnPageWaitEnded:   func(time.Duration, *link.Link) {},
		OnUnblocked:       func(time.Duration, *link.Link) {}, OnChainChanged: func(time.Duration) {}, OnSealChanged: func(time.Duration) {},
	})
}

func (n *testNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.endpoint.HandleDatagram(now, from, datagram)
}

func (n *testNode) HandleTimer(now time.Duration) { n.endpoint.HandleTimer(now) }

func (n *testNode) Flush(now time.Duration) time.Duration {
	n.endpoint.SetTime(now)
	n.Synchronizer.HandleTimer(now)
	for len(n.pendingReads) > 0 && !n.isDiskHung {
		name, data := n.pendingReads[0], n.disk[n.pendingReads[0]]
		if n.pendingReads, n.readCount = n.pendingReads[1:], n.readCount+1; n.failsReads {
			data = nil
		}
		n.HandleStateRead(now, name, data)
	}
	for n.pendingName != "" && !n.isDiskHung {
		name := n.pendingName
		if n.pendingName = ""; n.diskError == nil {
			n.writtenBytes += len(n.pendingData)
			if n.disk[name] = n.pendingData; len(n.pendingData) == 0 {
				delete(n.disk, name)
			}
		}
		n.HandleSaved(now, name, n.diskError)
	}
	n.endpoint.Flush(now)
	if len(n.pendingReads) > 0 && !n.isDiskHung {
		return now
	}
	return min(n.endpoint.NextDeadline(), n.NextDeadline())
}

type linkHandler struct{ *testNode }

func (h linkHandler) SendDatagram(to netip.AddrPort, datagram []byte)          { h.host.Send(to, datagram) }
func (h linkHandler) BuildHello(byte) []byte                                   { return h.testNode.BuildHello() }
func (linkHandler) HandleDialFailed(time.Duration, session.DialRequest, error) {}
func (linkHandler) HandleSignal(time.Duration, netip.AddrPort, []byte)         {}

func (h linkHandler) HandleLinkUp(now time.Duration, l *link.Link) {
	h.testNode.HandleLinkUp(now, l)
	l.Probe()
}

func (h linkHandler) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	h.receivedBytes[kind] += len(body)
	err := h.testNode.HandleMessage(now, l, kind, body)
	if errors.Is(err, wire.ErrMisbehavior) {
		h.bans = append(h.bans, err)
	}
	return err
}

func (n *testNode) findLink(remote *testNode) *link.Link {
	return n.endpoint.FindLink(remote.device.Certificate.Serial)
}

func (n *testNode) dial(remotes ...*testNode) {
	n.fleet.t.Helper()
	for _, remote := range remotes {
		if err := n.endpoint.Dial(n.fleet.Now(), session.DialRequest{Address: remote.host.Address, Timeout: 20 * time.Second}); err != nil {
			n.fleet.t.Fatal(err)
		}
	}
}

// connect dials remotes and waits until the links carry orders in both directions.
func (n *testNode) connect(remotes ...*testNode) {
	n.fleet.t.Helper()
	n.dial(remotes...)
	for _, remote := range remotes {
		n.fleet.waitUntil("an unblocked link", func() bool { return n.carriesOrdersFrom(remote) && remote.carriesOrdersFrom(n) })
	}
}

func (n *testNode) carriesOrdersFrom(remote *testNode) bool {
	l := n.findLink(remote)
	return l != nil && !n.IsBlocked(l) && !n.IsDeliveryHeld()
}

func (n *testNode) publish(file *record.File) {
	n.fleet.t.Helper()
	n.fleet.waitUntil("the end of the comparison", func() bool { return !n.IsDeliveryHeld() })
	n.endpoint.SetTime(n.fleet.Now())
	if _, err := n.Publish(n.fleet.Now(), file, RotationOptions{}); err != nil {
		n.fleet.t.Fatal(err)
	}
	n.fleet.waitUntil("the save", n.IsSaved)
}

// replaceAnswers makes the node answer every rotation request with rotations.
func (n *testNode) replaceAnswers(rotations ...[]byte) {
	n.filter = func(_ *link.Link, message *link.Message) bool {
		if message.Kind == KindRotations {
			message.Body = nil
			for _, rotation := range rotations {
				message.Body = wire.AppendLengthPrefixed(message.Body, rotation)
			}
		}
		return true
	}
}

func dropKind(kind wire.Kind) func(*link.Link, *link.Message) bool {
	return func(_ *link.Link, message *link.Message) bool { return message.Kind != kind }
}

// waitUntil fails the test unless condition holds within the live deadline of 30 s.
func (f *testFleet) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	if !f.RunUntil(30*time.Second, condition) {
		f.t.Fatalf("timeout while waiting for %s", description)
	}
}

func (f *testFleet) waitForChain(network *credentials.Network, nodes ...*testNode) {
	f.t.Helper()
	for _, n := range nodes {
		f.waitUntil("the chain and its pages", func() bool {
			return n.Chain().HeadHash() == network.Chain.HeadHash() && n.IsSaved() && !slices.ContainsFunc(n.sets, (*pageSet).hasNeededPage) &&
				!slices.ContainsFunc(n.sets, n.isPrefetching)
		})
	}
}

func (f *testFleet) expectError(err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Fatalf("error %v, expected %v", err, expected)
	}
}

func rotateKeys(network *credentials.Network, count int, branch string) *credentials.Network {
	for range count {
		network, _ = network.Rotate(credentials.RotationOptions{ReplaceCount: 1, Branch: branch})
	}
	return network
}

// signOrders returns count orders, one a minute.
func signOrders(network *credentials.Network, count int) []credentials.Order {
	orders := make([]credentials.Order, count)
	for i := range orders {
		orders[i] = network.NewOrder("intake/14", credentials.Epoch+int64(i)*time.Minute.Milliseconds(), nil)
	}
	return orders
}

func sealOrders(network *credentials.Network, orders ...credentials.Order) (*credentials.Network, *record.File) {
	return network.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(orders...)}})
}

func (n *testNode) checkSealed(order credentials.Order) error {
	return n.CheckSealed(order.Verified.Envelope())
}
