package peer

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

// testHub is a witness with many clients. It measures the time that its own events take.
type testHub struct {
	*testPeer
	fleet     *testFleet
	publisher *testPeer // one of two further witnesses
	clients   []*hubClient
	visitors  []*hubClient // the clients that reconnect
	busyTime  time.Duration

	visitCount int
	effects    Effects
}

// hubClient is a bare endpoint that states a head and a digest, and acknowledges what it gets.
type hubClient struct {
	*link.Endpoint
	hub       *testHub
	host      *virtualnet.Host
	link      *link.Link
	serial    uint32
	purpose   byte
	isStandby bool
	isDialing bool
}

// newTestHub returns a hub with linkCount links: 10% neighbors, 50% standby links of three kinds, and 40% visits.
func newTestHub(t testing.TB, linkCount int) *testHub {
	f := newTestFleet(t, 1)
	f.LossRate, f.hasUniqueSubjects = 0, true
	h := &testHub{fleet: f, testPeer: f.addPeer(record.LinkClass{UplinkKbit: 1e6, DownlinkKbit: 1e6, MTU: 1500})}
	others := f.addPeers(2, wiredClass)
	h.publisher = others[0]
	for _, w := range f.peers {
		w.setClock(0)
		w.setWitnesses(f.peers...)
	}
	f.restart(others[0])
	f.restart(others[1])
	h.config.PublicKeyCost, h.config.Interceptor, h.host.Node = time.Microsecond, nil, h // The low cost lifts the limit on handshakes.
	f.startCore(h.testPeer, h.config, nil)
	for index := range linkCount {
		c, class := &hubClient{hub: h, host: f.AddHost(), serial: uint32(index + 4), isStandby: index%10 >= 5}, cellularClass
		switch index % 10 {
		case 0:
			c.purpose = overlay.PurposeNeighbor
		case 1, 2, 3, 4:
			h.visitors = append(h.visitors, c)
		case 5, 6:
			class = narrowbandClass
		case 7:
			c.host.Delay = overlay.StandbyRoundTrip / 2
		}
		device := f.keys.NewDevice(c.serial, class)
		c.Endpoint = link.NewEndpoint(link.Config{IsUplinkCapped: true, IsDownlinkCapped: true, Session: session.Config{
			Network: f.keys.Chain.NetworkID(), Certificate: device.Certificate, DeviceKey: device.Key, Link: class,
			Random: rand.New(rand.NewPCG(uint64(index), 0)), PublicKeyCost: time.Microsecond, Logger: h.config.Logger,
		}}, c)
		c.host.Node, h.clients = c, append(h.clients, c)
		if index%500 == 499 {
			f.Run(250 * time.Millisecond)
		}
	}
	f.Run(11 * time.Second) // beyond the comparison of heads
	return h
}

// runSecond replaces visitCount visits at even intervals, after the publication of orderCount small orders.
func (h *testHub) runSecond(visitCount, orderCount int) {
	for range orderCount {
		h.fleet.publishAt(h.fleet.newOrder(256), h.publisher)
	}
	nextAt := h.fleet.Now()
	h.fleet.RunUntil(time.Second, func() bool {
		if now := h.fleet.Now(); visitCount > 0 && now >= nextAt {
			if c := h.visitors[h.visitCount%len(h.visitors)]; c.link != nil {
				c.link.Close(link.ReasonFinished)
				c.Flush(now)
			}
			h.visitCount++
			nextAt += time.Second / time.Duration(visitCount)
		}
		return false
	})
}

func (h *testHub) countLinks() (count int) {
	for range h.endpoint.Links() {
		count++
	}
	return count
}

func (h *testHub) addBusyTime(startedAt time.Time) { h.busyTime += time.Since(startedAt) }

func (h *testHub) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	defer h.addBusyTime(time.Now())
	h.Peer.HandlePacket(now, from, datagram)
}

func (h *testHub) HandleTimer(now time.Duration) {
	defer h.addBusyTime(time.Now())
	h.Peer.HandleTimer(now)
}

// Flush is testPeer.Flush without the checks of invariants, and it does not count the time of the virtual network.
func (h *testHub) Flush(now time.Duration) time.Duration {
	for {
		startedAt := time.Now()
		h.effects.Reset()
		h.Peer.Flush(now, &h.effects)
		for _, write := range h.effects.OrderWrites {
			h.HandleOrdersWritten(now, []record.OrderID{write.Order.ID()}, nil)
		}
		for _, write := range h.effects.StateWrites {
			h.HandleStateWritten(now, write.Name, nil)
		}
		h.writeJournal(now, h.effects.JournalWrites)
		deadline := h.NextDeadline()
		h.addBusyTime(startedAt)
		for _, packet := range h.effects.Packets {
			h.host.Send(packet.To, packet.Data)
		}
		if len(h.effects.OrderWrites)+len(h.effects.StateWrites)+len(h.effects.JournalWrites) == 0 {
			return deadline
		}
	}
}

func (c *hubClient) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	c.HandleDatagram(now, from, datagram)
}

func (c *hubClient) Flush(now time.Duration) time.Duration {
	c.SetTime(now)
	c.Endpoint.Flush(now)
	if c.link == nil && !c.isDialing {
		c.isDialing = c.Dial(now, session.DialRequest{Address: c.hub.host.Address, Purpose: c.purpose}) == nil
	}
	return c.NextDeadline()
}

func (c *hubClient) HandleLinkUp(_ time.Duration, l *link.Link) {
	c.link, c.isDialing = l, false
	held := c.hub.orderSet
	digest := reconcile.Digest{Stage: reconcile.StageProbe, From: held.WindowStart(), Until: held.FindHighestIssuedAt()}
	digest.DescribeIndex(held.HeldIndex())
	l.Send(link.Message{Kind: reconcile.KindDigest, Body: digest.Encode()})
	if c.purpose == overlay.PurposeNeighbor {
		l.Send(link.Message{Kind: transfer.KindSubscription, Body: transfer.Subscription{Version: 1, CopyCount: 1}.Encode()})
	}
}

func (c *hubClient) HandleMessage(now time.Duration, _ *link.Link, kind wire.Kind, _ []byte) error {
	if kind == reconcile.KindDigest && c.isStandby {
		c.hub.overlay.AdmitStandby(now, c.hub.endpoint.FindLink(c.serial))
	}
	return nil
}

func (c *hubClient) SendDatagram(to netip.AddrPort, datagram []byte)                   { c.host.Send(to, datagram) }
func (c *hubClient) BuildHello(byte) []byte                                            { return chain.NewHead(c.hub.Chain()).Encode() }
func (c *hubClient) HandleLinkDown(time.Duration, *link.Link, link.CloseReason)        { c.link = nil }
func (c *hubClient) HandleDialFailed(time.Duration, session.DialRequest, error)        { c.isDialing = false }
func (*hubClient) HandleSignal(time.Duration, netip.AddrPort, []byte)                  {}
func (*hubClient) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error { return nil }

// BenchmarkHubChurn measures the time that a hub's core needs for a second with 200 visits and one order.
// Run it with -benchtime 5x: the idle standby links of this hub end after 30 s.
func BenchmarkHubChurn(b *testing.B) {
	for _, linkCount := range []int{300, 3000, 10000} {
		b.Run(fmt.Sprint(linkCount, "links"), func(b *testing.B) {
			h := newTestHub(b, linkCount)
			h.busyTime = 0
			for b.Loop() {
				h.runSecond(200, 1)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(h.countLinks()), "links")
			b.ReportMetric(float64(h.orderSet.Count())/float64(b.N), "orders/s")
			b.ReportMetric(float64(h.visitCount)/float64(b.N), "visits/s")
			b.ReportMetric(1000*h.busyTime.Seconds()/float64(b.N), "busy-ms/s")
		})
	}
}

// BenchmarkHubBatch measures the time that the core of a hub with 150 neighbors needs for 1,000 simultaneous orders.
func BenchmarkHubBatch(b *testing.B) {
	var busyTime time.Duration
	for b.Loop() {
		h := newTestHub(b, 1500)
		h.busyTime = 0
		h.runSecond(0, 1000)
		h.fleet.Run(10 * time.Second)
		if busyTime += h.busyTime; h.orderSet.Count() != 1000 {
			b.Fatalf("the hub holds %d orders, expected 1000", h.orderSet.Count())
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1000*busyTime.Seconds()/float64(b.N), "busy-ms/batch")
}
