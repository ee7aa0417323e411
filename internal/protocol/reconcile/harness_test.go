package reconcile

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

const (
	day             = int64(24 * time.Hour / time.Millisecond)
	catchUpDeadline = 2 * time.Minute
)

var (
	administrators = credentials.New(1)
	cellular       = record.LinkClass{UplinkKbit: 2000, DownlinkKbit: 8000, MTU: 1280}
	radio          = record.LinkClass{UplinkKbit: 9.6, DownlinkKbit: 9.6, MTU: 576}

	// getMonth returns 600 small orders that are spread evenly over the 30 days before the epoch, oldest first.
	getMonth = sync.OnceValue(func() []credentials.Order { return newOrders(600, credentials.Epoch-30*day, day/20, 128) })
)

// newOrders returns count orders, issued every interval milliseconds after start.
func newOrders(count int, start, interval int64, payloadSize int) []credentials.Order {
	orders := make([]credentials.Order, count)
	for i := range orders {
		issuedAt := start + int64(i+1)*interval
		seed := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(issuedAt)))
		header, payload := record.Header{Subject: "intake/14", IssuedAt: issuedAt}, make([]byte, payloadSize)
		random := rand.NewChaCha8(seed)
		_, _ = random.Read(payload) // it never fails
		copy(header.Nonce[:], binary.BigEndian.AppendUint64(nil, random.Uint64()+uint64(i)))
		orders[i] = administrators.SignOrder(header, payload)
	}
	return orders
}

// newSharedHistory returns count entries without bodies over the 30 days before end, for peers that all hold them.
func newSharedHistory(count int, end int64) []orderset.Entry {
	entries := make([]orderset.Entry, count)
	for i := range entries {
		entries[i] = orderset.Entry{ID: sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(i))), IssuedAt: end - 1 - int64(i)*(30*day/int64(count))}
	}
	return entries
}

// fleet is a virtual network of test nodes at 20% loss.
type fleet struct {
	*virtualnet.Network
	t       testing.TB
	history []orderset.Entry // held by every node
	nodes   []*node
}

func newFleet(t testing.TB, seed uint64) *fleet {
	return &fleet{Network: virtualnet.New(seed, 0.2), t: t}
}

// node is a Reconciler with a real order set and real links, and a disk in memory.
type node struct {
	*Reconciler
	fleet    *fleet
	host     *virtualnet.Host
	endpoint *link.Endpoint
	serial   uint32
	class    record.LinkClass

	disk             map[record.OrderID]orderset.Write
	savedState       []byte
	log              bytes.Buffer
	isDiskFull       bool
	unsealed         map[record.OrderID]bool
	startCount       uint64
	sealPendingUntil int64
	isSealPending    bool // for envelopes that have arrived
	publicKeyCost    time.Duration

	// filter, if set, may change or drop each outgoing message.
	filter                        func(*link.Link, *link.Message) bool
	receivedCounts, receivedBytes map[wire.Kind]int
	errors                        []error
	signatureCheckCount           int
}

func (f *fleet) addNode(class record.LinkClass, orders []credentials.Order) *node {
	n := &node{fleet: f, host: f.AddHost(), serial: uint32(len(f.nodes) + 1), class: class, disk: make(map[record.OrderID]orderset.Write)}
	n.host.Node, n.host.DownlinkKbit, n.publicKeyCost = n, class.DownlinkKbit, 70*time.Microsecond
	for _, order := range orders {
		n.disk[order.ID] = orderset.Write{Order: order.Verified, Payload: order.Payload}
	}
	f.nodes = append(f.nodes, n)
	n.start()
	return n
}

// start discards everything but the disk, as a restart does.
func (n *node) start() {
	entries := slices.Clone(n.fleet.history)
	for _, write := range n.disk {
		entries = append(entries, orderset.NewEntry(write.Order))
	}
	n.startCount++
	n.resetCounters()
	random, device := rand.New(rand.NewPCG(uint64(n.serial), n.startCount)), administrators.NewDevice(n.serial, n.class)
	held := orderset.New(orderset.Config{
		Index: orderset.NewIndex(entries), Authority: n,
		VerifySignature: func(_ ed25519.PublicKey, _, signature []byte) bool { // real checks would dominate the test time
			n.signatureCheckCount++
			return !bytes.Equal(signature, make([]byte, ed25519.SignatureSize))
		},
	})
	n.endpoint = link.NewEndpoint(link.Config{
		IsUplinkCapped: true, // the virtual network does not limit an uplink
		Session: session.Config{
			Network: administrators.Chain.NetworkID(), Certificate: device.Certificate, DeviceKey: device.Key,
			Random: random, PublicKeyCost: 70 * time.Microsecond, Link: n.class,
		},
		FilterOutgoing: func(l *link.Link, message *link.Message) bool { return n.filter == nil || n.filter(l, message) },
	}, n)
	isBlocked := func(l *link.Link) bool { return n.config.IsBlocked(l) }
	scheduler := transfer.New(n.fleet.Now(), transfer.Config{
		Endpoint: n.endpoint, OrderSet: held, Random: random, PublicKeyCost: n.publicKeyCost, Observer: n, Witnesses: noWitnesses{},
		Chain: emptyChainStore{}, IsBlocked: isBlocked, IsSealPendingAt: func(issuedAt int64) bool { return issuedAt <= n.sealPendingUntil },
		IsResuming:       func(time.Duration) bool { return false },
		HasBetterSources: func(now time.Duration, l *link.Link) bool { return n.HasBetterSources(now, l) },
		SendDigest:       func(now time.Duration, l *link.Link) { n.SendDigest(now, l) },
		OnPrunedOrderRequested: func(now time.Duration, l *link.Link, entry *orderset.Entry) {
			n.HandlePrunedOrderRequested(now, l, entry)
		},
		GetHeldRange: func(l *link.Link) orderset.Range { return n.GetHeldRange(l) },
	})
	n.Reconciler = New(Config{
		OrderSet: held, Endpoint: n.endpoint, Transfer: scheduler, Random: random, Logger: slog.New(slog.NewTextHandler(&n.log, nil)),
		SavedState: n.savedState, SaveState: func(state []byte) { n.savedState = state }, IsChainPending: func() bool { return false },
		IsBlocked: func(*link.Link) bool { return false }, IsWitness: func(*link.Link) bool { return false },
	})
}

func (n *node) HandleLinkUp(now time.Duration, l *link.Link) {
	n.transfer.HandleLinkUp(now, l)
	n.Reconciler.HandleLinkUp(now, l)
}

func (n *node) HandleLinkDown(now time.Duration, l *link.Link, reason link.CloseReason) {
	n.transfer.HandleLinkDown(now, l, reason)
	n.Reconciler.HandleLinkDown(now, l, reason)
}

func (n *node) HandleOrderOffered(time.Duration, *link.Link, bool) {}
func (n *node) HandleOrderWithheld(time.Duration, *link.Link)      {}

func (n *node) HandleMisbehavior(_ time.Duration, l *link.Link, err error) {
	n.errors = append(n.errors, err)
	l.Close(link.ReasonBanned)
}

func (n *node) resetCounters() {
	n.receivedCounts, n.receivedBytes = make(map[wire.Kind]int), make(map[wire.Kind]int)
	n.host.SentBytes, n.host.ReceivedBytes, n.signatureCheckCount = 0, 0, 0
}

func (n *node) Chain() *record.Chain { return administrators.Chain }
func (n *node) IsDeliveryHeld() bool { return false }

func (n *node) CheckSealed(envelope *record.Envelope) error {
	if n.isSealPending {
		return orderset.ErrSealPending
	}
	if n.unsealed[envelope.ID()] {
		return errors.New("not in the seal")
	}
	return nil
}

func (n *node) ReadOrder(id record.OrderID) (envelope, payload []byte, err error) {
	if write, found := n.disk[id]; found {
		return write.Order.Encode(), write.Payload, nil
	}
	return nil, nil, errors.New("unreadable")
}

func (n *node) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.endpoint.HandleDatagram(now, from, datagram)
}

// noWitnesses is a transfer.Witnesses without a standby link.
type noWitnesses struct{}

func (noWitnesses) IsWorkingStandby(*link.Link) bool       { return false }
func (noWitnesses) MayHold(orderset.Key) bool              { return false }
func (noWitnesses) IsAnyAlive(time.Duration) bool          { return false }
func (noWitnesses) IsNamedByOther(uint64, *link.Link) bool { return false }
func (noWitnesses) GetNamedTime(uint64) time.Duration      { return wire.Past }
func (noWitnesses) IsNamed(uint64) bool                    { return false }
func (noWitnesses) GetNamedUntil() time.Duration           { return wire.Past }

func (n *node) HandleTimer(now time.Duration) {
	n.endpoint.HandleTimer(now)
	n.orderSet.HandleTimer(now)
	n.transfer.HandleTimer(now)
	if now >= n.NextDeadline() {
		n.Reconciler.HandleTimer(now)
	}
}

func (n *node) Flush(now time.Duration) time.Duration {
	for _, id := range n.orderSet.TakeReads() {
		envelope, payload, err := n.ReadOrder(id)
		n.orderSet.HandleRead(now, orderset.ReadResult{ID: id, Envelope: envelope, Payload: payload, Err: err})
	}
	n.endpoint.Flush(now)
	for _, write := range n.orderSet.TakeWrites() {
		var err error
		if n.isDiskFull {
			err = errors.New("no space left on device")
		} else {
			n.disk[write.Order.ID()] = write
		}
		n.orderSet.HandleWritten(now, []record.OrderID{write.Order.ID()}, err)
	}
	return min(n.endpoint.NextDeadline(), n.orderSet.NextDeadline(), n.transfer.NextDeadline(), n.NextDeadline())
}

func (n *node) SendDatagram(to netip.AddrPort, datagram []byte)                     { n.host.Send(to, datagram) }
func (n *node) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error { return nil }
func (n *node) BuildHello(byte) []byte                                              { return nil }
func (n *node) HandleDialFailed(time.Duration, session.DialRequest, error)          {}
func (n *node) HandleSignal(time.Duration, netip.AddrPort, []byte)                  {}

func (n *node) HandleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) error {
	n.receivedCounts[kind]++
	n.receivedBytes[kind] += len(body)
	err := errors.Join(n.transfer.HandleMessage(now, l, kind, body), n.Reconciler.HandleMessage(now, l, kind, body))
	if err != nil {
		n.errors = append(n.errors, err)
	}
	return err
}

// dial starts a handshake with each of remotes.
func (n *node) dial(remotes ...*node) {
	n.fleet.t.Helper()
	for _, remote := range remotes {
		if err := n.endpoint.Dial(n.fleet.Now(), session.DialRequest{Address: remote.host.Address, Timeout: time.Minute}); err != nil {
			n.fleet.t.Fatal(err)
		}
	}
}

// accept adds orders as live ones that are not passed on.
func (n *node) accept(orders ...credentials.Order) {
	n.fleet.t.Helper()
	for _, order := range orders {
		if err := n.orderSet.Accept(n.fleet.Now(), orderset.Write{Order: order.Verified, Payload: order.Payload, Origin: orderset.OriginLive}); err != nil {
			n.fleet.t.Fatal(err)
		}
	}
}

func (n *node) getStatus() Status { return n.Status(n.fleet.Now()) }

// waitUntil fails the test unless condition holds within timeout.
func (f *fleet) waitUntil(timeout time.Duration, description string, condition func() bool) {
	f.t.Helper()
	if !f.RunUntil(timeout, condition) {
		f.t.Fatalf("not within %v: %s", timeout, description)
	}
}

// waitForOrders waits until n has count orders on disk, and returns the time taken.
func (n *node) waitForOrders(count int, timeout time.Duration) time.Duration {
	n.fleet.t.Helper()
	start := n.fleet.Now()
	if !n.fleet.RunUntil(timeout, func() bool { return len(n.disk) >= count }) {
		n.fleet.t.Fatalf("node %d has %d orders after %v, expected %d; status %+v; errors %v\n%s",
			n.serial, len(n.disk), timeout, count, n.getStatus(), n.errors, &n.log)
	}
	return n.fleet.Now() - start
}

func expectAtMost[T int | time.Duration](t testing.TB, name string, actual, limit T) {
	t.Helper()
	if actual > limit {
		t.Errorf("%s: %v, expected at most %v", name, actual, limit)
	}
}

// omitOrders returns orders without those at the indexes for which isOmitted is true.
func omitOrders(orders []credentials.Order, isOmitted func(index int) bool) (kept []credentials.Order) {
	for index, order := range orders {
		if !isOmitted(index) {
			kept = append(kept, order)
		}
	}
	return kept
}

// emptyChainStore is the transfer.ChainStore of a network without rotations.
type emptyChainStore struct{}

func (emptyChainStore) FindData(uint64) []byte { return nil }
func (emptyChainStore) AcceptData(time.Duration, *link.Link, uint64, []byte) (bool, error) {
	return false, nil
}
