package transfer

import (
	"fmt"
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

var (
	administrators = credentials.New(1)
	wiredClass     = record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280}
	meteredClass   = record.LinkClass{UplinkKbit: 200, DownlinkKbit: 300, MTU: 1280, Metered: true}
	fadedClass     = record.LinkClass{UplinkKbit: 50, DownlinkKbit: 50, MTU: 1280}
	uhfClass       = record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 9.6, MTU: 576}
)

// silentNode has real links, and ignores every message.
type silentNode struct {
	host     *virtualnet.Host
	endpoint *link.Endpoint
}

func (n *silentNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.endpoint.HandleDatagram(now, from, datagram)
}

func (n *silentNode) Flush(now time.Duration) time.Duration {
	n.endpoint.Flush(now)
	return n.endpoint.NextDeadline()
}

func (n *silentNode) HandleTimer(now time.Duration)                                     { n.endpoint.HandleTimer(now) }
func (n *silentNode) SendDatagram(to netip.AddrPort, datagram []byte)                   { n.host.Send(to, datagram) }
func (*silentNode) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error { return nil }
func (*silentNode) BuildHello(byte) []byte                                              { return nil }
func (*silentNode) HandleDialFailed(time.Duration, session.DialRequest, error)          {}
func (*silentNode) HandleSignal(time.Duration, netip.AddrPort, []byte)                  {}
func (*silentNode) HandleLinkUp(time.Duration, *link.Link)                              {}
func (*silentNode) HandleLinkDown(time.Duration, *link.Link, link.CloseReason)          {}
func (*silentNode) HandleMessage(time.Duration, *link.Link, wire.Kind, []byte) error    { return nil }

// sentRequest is one item that the scheduler has requested.
type sentRequest struct {
	RequestItem
	sourceIndex int
	tag         uint16
}

// fakeWitnesses has a working standby link if standby is not nil.
type fakeWitnesses struct {
	standby    *link.Link
	named      []uint64
	namedUntil time.Duration
	namedTimes map[uint64]time.Duration
	isAnyAlive bool
}

func (w *fakeWitnesses) IsWorkingStandby(l *link.Link) bool { return l == w.standby }
func (w *fakeWitnesses) IsAnyAlive(time.Duration) bool      { return w.isAnyAlive }
func (w *fakeWitnesses) MayHold(orderset.Key) bool          { return false }
func (w *fakeWitnesses) IsNamed(prefix uint64) bool         { return slices.Contains(w.named, prefix) }

func (w *fakeWitnesses) IsNamedByOther(prefix uint64, l *link.Link) bool {
	return l != w.standby && w.IsNamed(prefix)
}

func (w *fakeWitnesses) GetNamedTime(prefix uint64) time.Duration {
	if namedAt, isDated := w.namedTimes[prefix]; isDated {
		return namedAt
	}
	return wire.Past
}

func (w *fakeWitnesses) GetNamedUntil() time.Duration {
	if w.standby == nil {
		return wire.Past
	}
	return w.namedUntil
}

// fixture is a Transfer whose neighbors send only what the test passes to receiveMessage.
type fixture struct {
	chain     fakeChainStore
	witnesses fakeWitnesses
	*Transfer
	t        testing.TB
	network  *virtualnet.Network
	hosts    []*virtualnet.Host // this peer, and then its neighbors
	links    []*link.Link
	requests []sentRequest
	accused  []*link.Link
	lastSent link.Message
}

func newFixture(t testing.TB, class record.LinkClass, neighborClasses ...record.LinkClass) *fixture {
	f := &fixture{t: t, network: virtualnet.New(1, 0)}
	local := f.addNode(1, class)
	for index, neighborClass := range neighborClasses {
		request := session.DialRequest{Address: f.addNode(uint32(index+2), neighborClass).host.Address, Timeout: time.Minute}
		if err := local.endpoint.Dial(0, request); err != nil {
			t.Fatal(err)
		}
	}
	held, isNever := orderset.New(orderset.Config{Authority: f}), func(*link.Link) bool { return false }
	f.Transfer = New(0, Config{
		Endpoint: local.endpoint, OrderSet: held, Random: rand.New(rand.NewPCG(1, 1)), Observer: f, Witnesses: &f.witnesses,
		IsBlocked: isNever, HasBetterSources: func(time.Duration, *link.Link) bool { return false },
		SendDigest: func(time.Duration, *link.Link) {}, GetHeldRange: func(*link.Link) orderset.Range { return orderset.Range{} },
		Chain: &f.chain, IsSealPendingAt: func(int64) bool { return false }, IsResuming: func(time.Duration) bool { return false },
	})
	f.network.Run(2 * time.Minute)
	for index := range neighborClasses {
		f.links = append(f.links, local.endpoint.FindLink(uint32(index+2)))
		f.AddNeighbor(f.network.Now(), f.links[index])
	}
	f.advanceTime(time.Second)
	return f
}

func (f *fixture) addNode(serial uint32, class record.LinkClass) *silentNode {
	n, device := &silentNode{host: f.network.AddHost()}, administrators.NewDevice(serial, class)
	n.host.Node, n.host.DownlinkKbit = n, class.DownlinkKbit
	f.hosts = append(f.hosts, n.host)
	n.endpoint = link.NewEndpoint(link.Config{FilterOutgoing: f.recordRequests, IsUplinkCapped: true, Session: session.Config{
		Network: administrators.Chain.NetworkID(), Certificate: device.Certificate, DeviceKey: device.Key,
		Random: rand.New(rand.NewPCG(uint64(serial), 0)), PublicKeyCost: 70 * time.Microsecond, Link: class,
	}}, n)
	return n
}

func (f *fixture) recordRequests(l *link.Link, message *link.Message) bool {
	f.lastSent = *message
	if request, err := DecodeRequest(message.Body); err == nil && message.Kind == KindRequest {
		for index, item := range request.Items {
			f.requests = append(f.requests, sentRequest{item, slices.Index(f.links, l), request.FirstTag + uint16(index)})
		}
	}
	return true
}

func (*fixture) Chain() *record.Chain                                    { return administrators.Chain }
func (*fixture) IsDeliveryHeld() bool                                    { return false }
func (*fixture) CheckSealed(*record.Envelope) error                      { return nil }
func (*fixture) HandleOrderOffered(time.Duration, *link.Link, bool)      {}
func (*fixture) HandleOrderWithheld(time.Duration, *link.Link)           {}
func (*fixture) HandleListingDropped(time.Duration, *link.Link, Listing) {}

func (*fixture) HandleSourceStalled(time.Duration, *link.Link) {}

func (f *fixture) HandleMisbehavior(_ time.Duration, l *link.Link, _ error) {
	f.accused = append(f.accused, l)
}

// advanceTime runs the timers, and checks the invariants after each.
func (f *fixture) advanceTime(duration time.Duration) {
	f.t.Helper()
	for end := f.network.Now() + duration; f.network.Now() < end; {
		f.network.Run(min(max(f.NextDeadline()-f.network.Now(), time.Millisecond), end-f.network.Now()))
		f.config.Endpoint.SetTime(f.network.Now())
		f.HandleTimer(f.network.Now())
		if err := f.CheckInvariants(); err != nil {
			f.t.Fatal(err)
		}
	}
}

// waitForRequests runs until there are count requests, and returns those.
func (f *fixture) waitForRequests(count int) []sentRequest {
	f.t.Helper()
	for end := f.network.Now() + time.Minute; len(f.requests) < count; f.advanceTime(5 * time.Millisecond) {
		if f.network.Now() > end {
			f.t.Fatalf("%d requests after a minute, expected %d", len(f.requests), count)
		}
	}
	return f.requests[:count]
}

func (f *fixture) receiveMessage(sourceIndex int, message link.Message) {
	f.t.Helper()
	body := slices.Concat(message.Body, message.Tail)
	if err := f.HandleMessage(f.network.Now(), f.links[sourceIndex], message.Kind, body); err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) receiveOffer(sourceIndex int, prefix uint64, age time.Duration) {
	f.receiveMessage(sourceIndex, link.Message{Kind: KindOffer, Body: Offer{Prefix: prefix, Age: age}.Encode()})
}

func (f *fixture) receivePush(sourceIndex int, order credentials.Order, age time.Duration) {
	part := EnvelopePart{Offer: Offer{Prefix: order.ID.Prefix(), Age: age}, Data: order.Verified.Encode()}
	f.receiveMessage(sourceIndex, part.BuildMessage())
}

// newOrder returns an order that was issued index hours after the epoch.
func newOrder(index, payloadSize int) credentials.Order {
	payload := make([]byte, payloadSize)
	_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(payload) // It never fails.
	return administrators.NewOrder(fmt.Sprint("gate/", index), credentials.Epoch+int64(index)*time.Hour.Milliseconds(), payload)
}
