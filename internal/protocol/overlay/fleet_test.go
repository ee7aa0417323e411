package overlay

import (
	"container/heap"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// The access links of the tests.
var (
	wiredLink    = scenario.NewLink(20000, 50000, 5)
	cellularLink = scenario.NewLink(2000, 8000, 35)
	lteMLink     = scenario.NewLink(200, 300, 100)
)

// newGroup returns a group. options may hold "nat", "symmetric" and "metered".
func newGroup(name string, count, seedCount int, access scenario.Link, options ...string) scenario.Group {
	group := scenario.NewGroup(name, count, access)
	group.SeedCount, group.Metered = seedCount, slices.Contains(options, "metered")
	group.NATSymmetric = slices.Contains(options, "symmetric")
	group.NAT = group.NATSymmetric || slices.Contains(options, "nat")
	return group
}

// newScenario returns a scenario with 20% loss whose peers start in the first half of warmupSeconds.
func newScenario(warmupSeconds float64, groups ...scenario.Group) *scenario.Scenario {
	s := scenario.New("overlay", 1)
	s.WarmupSeconds, s.Loss, s.Groups = warmupSeconds, scenario.NewLoss(20), groups
	return s
}

// fleet runs overlays on real links and sessions, without the other protocols, in virtual time.
type fleet struct {
	t      testing.TB
	plan   *scenario.Plan
	nodes  []*node
	events eventQueue
	// now is scenario time. The overlays get the time since the start of the warm-up.
	now        time.Duration
	eventCount int
	// neighborEventCount counts the calls of OnNeighbor.
	neighborEventCount int
	// configure, if not nil, changes the configuration of each start.
	configure func(index int, config *Config)
	// isBlocked, if not nil, selects the datagrams to drop.
	isBlocked func(sender, receiver *node) bool
}

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// node is one peer. Its Overlay is nil while it is stopped.
type node struct {
	*Overlay
	fleet                   *fleet
	index                   int
	device                  credentials.Device
	access                  *netmodel.Access
	endpoint                *link.Endpoint
	savedState, savedAccess []byte
	timerAt                 time.Duration
	startCount              int
}

func newFleet(t testing.TB, s *scenario.Scenario) *fleet {
	t.Helper()
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	f, network := &fleet{t: t, plan: plan, now: plan.Start}, credentials.New(1)
	for index := range plan.Peers {
		group := plan.GetGroup(index)
		class := record.LinkClass{
			UplinkKbit: group.Link.UpKbit, DownlinkKbit: group.Link.DownKbit, MTU: group.Link.MTU, NAT: group.NAT, Metered: group.Metered,
		}
		class.UplinkKbit, class.DownlinkKbit = class.UplinkKbit*group.DeclaredRateFactor, class.DownlinkKbit*group.DeclaredRateFactor
		if group.Undeclared {
			class = record.LinkClass{Metered: group.Metered}.WithDefaults()
		}
		f.nodes = append(f.nodes, &node{
			fleet: f, index: index, device: network.NewDevice(uint32(index+1), class), access: netmodel.NewAccess(plan, index),
		})
	}
	for _, action := range plan.Actions {
		switch n := f.nodes[action.Peer]; action.Type {
		case scenario.ActionStart:
			f.schedule(action.At, n.start)
		case scenario.ActionStop:
			f.schedule(action.At, func() { n.Overlay = nil })
		}
	}
	return f
}

func (f *fleet) schedule(at time.Duration, run func()) {
	f.eventCount++
	heap.Push(&f.events, event{max(at, f.now), f.eventCount, run})
}

func (f *fleet) getTime() time.Duration { return f.now - f.plan.Start }

// runUntil advances to the given scenario time.
func (f *fleet) runUntil(end time.Duration) {
	for len(f.events) > 0 && f.events[0].at <= end {
		next := heap.Pop(&f.events).(event)
		f.now = next.at
		next.run()
	}
	f.now = end
}

func (f *fleet) listGroup(name string) []*node {
	first, end := f.plan.GetPeerRange(f.plan.Scenario.FindGroup(name))
	return f.nodes[first:end]
}

// requireConnected fails unless neighbor links that both ends confirm connect all running nodes of the list.
func (f *fleet) requireConnected(nodes []*node) {
	f.t.Helper()
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.Overlay == nil })
	reached := nodes[:1:1]
	for index := 0; index < len(reached); index++ {
		for _, neighbor := range reached[index].listNeighbors() {
			if slices.Contains(nodes, neighbor) && !slices.Contains(reached, neighbor) {
				reached = append(reached, neighbor)
			}
		}
	}
	if len(reached) != len(nodes) {
		f.t.Fatalf("seed %d, time %v: connected node count %d, expected %d", f.plan.Scenario.Seed, f.now, len(reached), len(nodes))
	}
}

func (n *node) getAddress() netip.AddrPort {
	return netmodel.GetAddress(n.fleet.plan, n.index, n.fleet.now)
}

// listNeighbors returns the running nodes whose link to n is a neighbor link at both ends.
func (n *node) listNeighbors() (neighbors []*node) {
	for l := range n.endpoint.Links() {
		other := n.fleet.nodes[l.Certificate().Serial-1]
		if n.IsNeighbor(l) && other.Overlay != nil && other.hasNeighbor(n.device.Certificate.Serial) {
			neighbors = append(neighbors, other)
		}
	}
	return neighbors
}

func (n *node) start() {
	f, certificate := n.fleet, n.device.Certificate
	n.startCount++
	random := rand.New(rand.NewChaCha8(f.plan.DeriveSeed("overlay test", n.index<<8|n.startCount)))
	n.endpoint = link.NewEndpoint(link.Config{Session: session.Config{
		Certificate: certificate, DeviceKey: n.device.Key, Random: random, Link: certificate.Link,
	}, SavedState: n.savedAccess, SaveState: func(encoded []byte) { n.savedAccess = encoded }}, n)
	config := Config{
		Endpoint: n.endpoint, Certificate: certificate, Link: certificate.Link, Random: random, SavedState: n.savedState,
		Bootstrap: netmodel.ListBootstrapAddresses(f.plan), Logger: slog.New(slog.DiscardHandler),
		OnNeighbor: func(time.Duration, *link.Link) { f.neighborEventCount++ }, IsBusy: func(*link.Link) bool { return false },
		OnFeedEnded: func(time.Duration, *link.Link) {}, HasEnoughSources: func(time.Duration) bool { return false },
		IsSubscribed:   func(*link.Link) bool { return false },
		GetLatestOrder: func() uint64 { return 0 }, KnowsOrder: func(uint64) bool { return true },
		HasListedOrder: func(*link.Link) bool { return false },
		SaveState:      func(encoded []byte) { n.savedState = encoded },
	}
	if f.configure != nil {
		f.configure(n.index, &config)
	}
	n.Overlay, n.timerAt = New(f.getTime(), config), wire.Never
	n.flush()
}

// flush ends an event: it sends what is queued and sets the timer.
func (n *node) flush() {
	f := n.fleet
	n.endpoint.Flush(f.getTime())
	deadline := min(n.endpoint.NextDeadline(), n.NextDeadline())
	if deadline >= n.timerAt {
		return
	}
	n.timerAt = deadline
	f.schedule(deadline+f.plan.Start, func() {
		if n.Overlay != nil && n.timerAt == deadline {
			n.timerAt = wire.Never
			n.endpoint.HandleTimer(f.getTime())
			n.HandleTimer(f.getTime())
			n.flush()
		}
	})
}

func (n *node) SendDatagram(to netip.AddrPort, datagram []byte) {
	f := n.fleet
	packet, arrival, isSent := n.access.Send(f.now, to, len(datagram))
	if !isSent {
		return
	}
	index, _ := netmodel.FindPeer(f.plan, to)
	receiver, data := f.nodes[index], slices.Clone(datagram)
	if f.isBlocked != nil && f.isBlocked(n, receiver) {
		return
	}
	f.schedule(arrival, func() {
		if admission, isQueued := receiver.access.Enqueue(f.now, packet); isQueued {
			f.schedule(admission, func() {
				if receiver.access.Admit(f.now, packet) && receiver.Overlay != nil {
					receiver.endpoint.HandleDatagram(f.getTime(), packet.From, data)
					receiver.flush()
				}
			})
		}
	})
}

func (n *node) AuthorizeCertificate(now time.Duration, certificate *record.Certificate, _ bool) error {
	if n.IsBanned(now, certificate) {
		return errors.New("identity is banned")
	}
	return nil
}

func (n *node) BuildHello(byte) []byte { return nil }

// measureAccess returns the saved measurements of a public peer on the given link.
func measureAccess(t testing.TB, access scenario.Link) []byte {
	t.Helper()
	f := newFleet(t, newScenario(60, newGroup("subject", 1, 1, access), newGroup("wired", 3, 1, wiredLink)))
	f.runUntil(0)
	return f.nodes[0].savedAccess
}
