package peer

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// liveDeadline is the promised time to deliver a live order.
const liveDeadline = 30 * time.Second

var (
	wiredClass      = record.LinkClass{UplinkKbit: 20000, DownlinkKbit: 50000, MTU: 1500}
	cellularClass   = record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280}
	meteredClass    = record.LinkClass{UplinkKbit: 200, DownlinkKbit: 300, MTU: 1280, NAT: true, Metered: true}
	narrowbandClass = record.LinkClass{UplinkKbit: 20, DownlinkKbit: 25, MTU: 1280}
	uhfClass        = record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 9.6, MTU: 576}
)

// testFleet is a few peers on a virtual network with 20% loss.
type testFleet struct {
	*virtualnet.Network
	t      testing.TB
	keys   *credentials.Network
	random *rand.ChaCha8
	peers  []*testPeer

	// Each order of newOrder supersedes the earlier ones, unless hasUniqueSubjects is set.
	hasUniqueSubjects bool
	subjectCount      int
}

func newTestFleet(t testing.TB, seed uint64) *testFleet {
	return &testFleet{Network: virtualnet.New(seed, 0.2), t: t, keys: credentials.New(1), random: rand.NewChaCha8([32]byte{byte(seed)})}
}

// testPeer drives a Peer with an in-memory disk. It is also the Peer's Interceptor.
type testPeer struct {
	*Peer
	host *virtualnet.Host
	// deliveries lists every order write, and stored holds their envelopes and payloads.
	deliveries     []record.OrderID
	stored         map[record.OrderID][2][]byte
	states         map[string][]byte
	journal        map[string][]byte
	results        []PublishResult
	signatureCount int
	flushCount     int
	readCount      int
	banned         []uint32
	// diskError, unless it is nil, is the result of every write.
	diskError error
	// logError is diskError for the log alone, as while the journal still has its reserve.
	logError error
	// published lists the writes of publications.
	published []record.OrderID
	actuator  *testActuator // optional

	// ignoresCheckpoints keeps them from revealing an order that a test expects to arrive in another way.
	ignoresCheckpoints bool
	// filterOutgoing and filterIncoming are optional.
	filterOutgoing func(*link.Link, *link.Message) bool
	filterIncoming func(*link.Link, wire.Kind, []byte) bool
	startFilters
}

// addPeer starts a peer whose neighbors are pinned.
func (f *testFleet) addPeer(class record.LinkClass, pinned ...*testPeer) *testPeer {
	device := f.keys.NewDevice(uint32(len(f.peers)+1), class)
	p := &testPeer{host: f.AddHost(), stored: make(map[record.OrderID][2][]byte), states: make(map[string][]byte), journal: make(map[string][]byte)}
	config := Config{
		IsUplinkCapped: true, // the virtual network does not limit an uplink
		Chain:          f.keys.Chain, Certificate: device.Certificate, DeviceKey: device.Key,
		PublicKeyCost: 70 * time.Microsecond, Interceptor: testInterceptor{p},
		VerifySignature: func(key ed25519.PublicKey, message, signature []byte) bool {
			if bytes.Contains(message, []byte(record.TypeOrder.Namespace())) {
				p.signatureCount++
			}
			return verifyMemoized(key, message, signature)
		},
		OnBan: func(certificate *record.Certificate, _ error) { p.banned = append(p.banned, certificate.Serial) },
	}
	config.WallClock = new(steppingClock).read
	f.startCore(p, config, pinned)
	p.host.Node, p.host.DownlinkKbit = p, class.DownlinkKbit
	f.peers = append(f.peers, p)
	return p
}

// restart replaces p's core with one that has only the disk, and has pinned as its neighbors.
func (f *testFleet) restart(p *testPeer, pinned ...*testPeer) {
	config := p.config
	config.State, config.Index, config.Pinned = maps.Clone(p.states), p.reloadIndex(p.cloneSyncedIndex()), nil
	config.Published, config.Journal = p.published, maps.Clone(p.journal)
	f.startCore(p, config, pinned)
}

// restore replaces p's core with one whose disk holds only backup, which is nil for an empty disk.
func (f *testFleet) restore(p *testPeer, backup *orderset.Index, pinned ...*testPeer) {
	config := p.config
	config.Index, config.Pinned, config.LogEpoch, config.IsNeverRun = p.reloadIndex(backup), nil, config.LogEpoch+1, false
	p.published = nil
	clear(p.states)
	clear(p.journal)
	f.startCore(p, config, pinned)
}

// cloneSyncedIndex omits the orders whose writes are held or have failed.
func (p *testPeer) cloneSyncedIndex() *orderset.Index {
	var entries []orderset.Entry
	for entry := range p.orderSet.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		if p.orderSet.IsDurable(entry.ID) {
			entries = append(entries, *entry)
		}
	}
	return orderset.NewIndex(entries)
}

// reloadIndex returns index as a start finds it on disk, where only the wall clock dates a delivery.
func (p *testPeer) reloadIndex(index *orderset.Index) *orderset.Index {
	if index == nil {
		return nil
	}
	var entries []orderset.Entry
	for held := range index.Descending(orderset.Range{To: orderset.MaxKey}) {
		entry := *held
		if entry.IsAcceptedSinceStart() {
			entry.ArrivedAt, entry.Acceptance = credentials.Epoch+entry.ArrivedAt, 0
		}
		entries = append(entries, entry)
	}
	return orderset.NewIndex(entries)
}

// startCore gives p a new core from config, with a fresh seed and pinned as its neighbors.
func (f *testFleet) startCore(p *testPeer, config Config, pinned []*testPeer) {
	_, _ = f.random.Read(config.Seed[:])
	for _, neighbor := range pinned {
		config.Pinned = append(config.Pinned, neighbor.host.Address)
	}
	var err error
	if p.Peer, err = New(f.Now(), config); err != nil {
		f.t.Fatal(err)
	}
}

func (f *testFleet) addPeers(count int, class record.LinkClass, pinned ...*testPeer) (peers []*testPeer) {
	for range count {
		peers = append(peers, f.addPeer(class, pinned...))
	}
	return peers
}

// settle runs until links are open and the comparisons that follow a start are over.
func (f *testFleet) settle() { f.Run(time.Minute) }

// newOrder returns a signed order with a random payload.
func (f *testFleet) newOrder(payloadSize int) credentials.Order {
	payload := make([]byte, payloadSize)
	_, _ = f.random.Read(payload)
	if f.hasUniqueSubjects {
		f.subjectCount++
	}
	return f.keys.NewOrder(fmt.Sprintf("gate/%04d", f.subjectCount), credentials.Epoch+f.Now().Milliseconds(), payload)
}

// requireDelivery fails the test unless every peer delivers order, with its exact payload, within timeout.
func (f *testFleet) requireDelivery(order credentials.Order, timeout time.Duration, peers ...*testPeer) {
	f.t.Helper()
	end := f.Now() + timeout
	for _, p := range peers {
		if !f.RunUntil(end-f.Now(), func() bool { return p.orderSet.IsDurable(order.ID) }) {
			f.t.Fatalf("peer %d did not deliver order %s within %v", p.getSerial(), order.ID, timeout)
		}
		if !bytes.Equal(p.stored[order.ID][1], order.Payload) {
			f.t.Fatalf("peer %d delivered order %s with another payload", p.getSerial(), order.ID)
		}
	}
}

func (p *testPeer) getSerial() uint32 { return p.config.Certificate.Serial }

// sendTo sends a raw message on the link to remote.
func (p *testPeer) sendTo(remote *testPeer, message link.Message) {
	l := p.endpoint.FindLink(remote.getSerial())
	if l == nil || !l.Send(message) {
		panic(fmt.Sprintf("peer %d cannot send to peer %d", p.getSerial(), remote.getSerial()))
	}
}

func (p *testPeer) ReadOrder(id record.OrderID) (envelope, payload []byte, err error) {
	p.readCount++
	if order, found := p.stored[id]; found {
		return order[0], order[1], nil
	}
	return nil, nil, errors.New("order is not stored")
}

// Flush implements virtualnet.Node. Writes are synced at once.
func (p *testPeer) Flush(now time.Duration) time.Duration {
	for {
		var effects Effects
		p.Peer.Flush(now, &effects)
		for _, packet := range effects.Packets {
			p.observeDatagram(packet.Data)
			p.host.Send(packet.To, packet.Data)
		}
		for _, write := range effects.OrderWrites {
			id := write.Order.ID()
			if err := cmp.Or(p.diskError, p.logError); err != nil {
				p.HandleOrdersWritten(now, []record.OrderID{id}, err)
				continue
			}
			p.deliveries, p.stored[id] = append(p.deliveries, id), [2][]byte{write.Order.Encode(), write.Payload}
			if write.Origin == orderset.OriginPublish {
				p.published = append(p.published, id)
			}
			p.HandleOrdersWritten(now, []record.OrderID{id}, nil)
		}
		for _, id := range effects.OrderReads {
			envelope, payload, err := p.ReadOrder(id)
			p.HandleOrderRead(now, orderset.ReadResult{ID: id, Envelope: envelope, Payload: payload, Err: err})
		}
		for _, write := range effects.StateWrites {
			if p.diskError == nil {
				p.states[write.Name] = write.Data
			}
			p.HandleStateWritten(now, write.Name, p.diskError)
		}
		p.writeJournal(now, effects.JournalWrites)
		p.results = append(p.results, effects.PublishResults...)
		hasCalled := p.runActuator(now, effects.IsEligibilityChanged)
		if !hasCalled && len(effects.OrderWrites)+len(effects.OrderReads)+len(effects.StateWrites)+len(effects.JournalWrites) == 0 {
			p.checkInvariants()
			return p.NextDeadline()
		}
	}
}

func (p *testPeer) writeJournal(now time.Duration, writes []wire.JournalWrite) {
	for _, write := range writes {
		if p.diskError != nil {
			break
		} else if p.journal[write.Key] = write.Value; len(write.Value) == 0 {
			delete(p.journal, write.Key)
		}
	}
	if len(writes) > 0 {
		p.HandleJournalWritten(now, len(writes), p.diskError)
	}
}

func (p *testPeer) checkInvariants() {
	const interval = 64
	p.flushCount++
	if p.flushCount%interval != 0 {
		return
	}
	if err := p.CheckInvariants(); err != nil {
		panic(err)
	}
}

type testInterceptor struct{ *testPeer }

func (testInterceptor) Attach(time.Duration, *Peer)                                {}
func (testInterceptor) ClaimLink(time.Duration, *link.Link) bool                   { return false }
func (testInterceptor) HandleLinkUp(time.Duration, *link.Link)                     {}
func (testInterceptor) HandleLinkDown(time.Duration, *link.Link, link.CloseReason) {}
func (testInterceptor) HandleTimer(time.Duration)                                  {}
func (testInterceptor) NextDeadline() time.Duration                                { return wire.Never }

func (i testInterceptor) FilterSignal(_ time.Duration, _ netip.AddrPort, payload []byte) bool {
	return len(payload) == 0 || !i.isIgnored(wire.Kind(payload[0])) && !i.dropsSignal(payload)
}

func (i testInterceptor) isIgnored(kind wire.Kind) bool {
	return i.ignoresCheckpoints && kind.Protocol() == wire.KindCheckpoint
}

func (i testInterceptor) FilterIncoming(_ time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	return !i.isIgnored(kind) && !i.dropsMessage(l, kind, body) && (i.filterIncoming == nil || i.filterIncoming(l, kind, body))
}

// FilterOutgoing withholds addresses, so that the pinned links are the only ones.
func (i testInterceptor) FilterOutgoing(_ time.Duration, l *link.Link, message *link.Message) bool {
	return message.Kind != overlay.KindAnswer && (i.filterOutgoing == nil || i.filterOutgoing(l, message))
}
