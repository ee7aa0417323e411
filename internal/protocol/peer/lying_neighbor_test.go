package peer

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const lieInterval = 100 * time.Millisecond

// liarFleet is a station with three honest relays, and a hostile peer that dials it and serves no order.
type liarFleet struct {
	*testFleet
	relays           []*testPeer
	station, hostile *testPeer
	// lie runs once in each lieInterval in which the hostile peer has a link.
	lie               func(f *liarFleet, l *link.Link)
	reconnectInterval time.Duration
	reconnectAt       time.Duration
	// sendAt keeps the hostile peer's padding within 15% of the station's downlink.
	sendAt time.Duration
}

// slowClockNode runs its peer's clock at half speed from start, so that its timestamps show a growing queue.
type slowClockNode struct {
	peer  *testPeer
	start time.Duration
}

func (n slowClockNode) convertTime(now time.Duration) time.Duration { return (n.start + now) / 2 }
func (n slowClockNode) HandleTimer(now time.Duration)               { n.peer.HandleTimer(n.convertTime(now)) }

func (n slowClockNode) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	n.peer.HandlePacket(n.convertTime(now), from, datagram)
}

func (n slowClockNode) Flush(now time.Duration) time.Duration {
	return 2*min(max(n.peer.Flush(n.convertTime(now)), 0), now+time.Hour) - n.start
}

// runLies reports whether isDone has become true within timeout.
func (f *liarFleet) runLies(timeout time.Duration, isDone func() bool) bool {
	for end := f.Now() + timeout; f.Now() < end && !f.RunUntil(lieInterval, isDone); {
		if f.Now() >= f.reconnectAt {
			f.hostile.host.Node, f.reconnectAt = f.hostile, f.Now()+f.reconnectInterval
			f.restart(f.hostile, f.station)
		} else if l := f.hostile.endpoint.FindLink(f.station.getSerial()); l != nil {
			f.lie(f, l)
		}
	}
	return isDone()
}

func claimFalseHead(f *liarFleet, l *link.Link) {
	f.hostile.filterIncoming = func(*link.Link, wire.Kind, []byte) bool { return false }
	if f.Now() < l.OpenedAt()+lieInterval {
		l.Send(link.Message{Kind: chain.KindHead, Body: chain.Head{Generation: 9}.Encode()})
	}
}

func feignQueue(f *liarFleet, l *link.Link) {
	const paddingSize, packetSize = 400, 480
	if f.hostile.host.Node == f.hostile {
		f.hostile.host.Node = slowClockNode{f.hostile, f.Now()}
	}
	for f.sendAt = max(f.sendAt, f.Now()-lieInterval); f.sendAt < f.Now(); {
		l.Send(link.Message{Kind: wire.KindTransfer + 15, Body: make([]byte, paddingSize), Unacknowledged: true})
		f.sendAt += link.ComputeTransmitTime(packetSize, 0.15*f.station.host.DownlinkKbit)
	}
}

// falsifyFields changes a random byte of every other message. Most changes leave a well-formed claim.
func falsifyFields(f *liarFleet, _ *link.Link) {
	random := rand.New(f.random)
	f.hostile.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if len(message.Body) > 0 && random.IntN(2) == 0 {
			message.Body = bytes.Clone(message.Body)
			message.Body[random.IntN(len(message.Body))] = byte(random.Uint32())
		}
		return !carriesData(message.Kind)
	}
}

func TestLyingNeighborCostsNoDeadline(t *testing.T) {
	t.Parallel()
	for name, tactic := range map[string]liarFleet{
		"false head":              {lie: claimFalseHead, reconnectInterval: 5 * time.Second},
		"withheld orders":         {lie: func(*liarFleet, *link.Link) {}, reconnectInterval: time.Hour},
		"false timestamps":        {lie: feignQueue, reconnectInterval: 40 * time.Second},
		"randomly changed fields": {lie: falsifyFields, reconnectInterval: 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				f := tactic
				f.testFleet = newTestFleet(t, seed)
				f.relays, f.hostile = f.addRelays(0), f.addPeer(wiredClass)
				backlog := f.publishOrders(25, 4096, append([]*testPeer{f.hostile}, f.relays...)...)
				f.Run(time.Hour)
				f.station, f.hostile.filterOutgoing = f.addPeer(narrowbandClass, f.relays...), dropData
				start := f.Now()
				f.runLies(time.Hour, func() bool { return len(f.station.deliveries) == len(backlog) })
				if t.Logf("seed %d: the catch-up took %v", seed, f.Now()-start); f.Now()-start > 2*time.Minute {
					t.Error("expected at most 2m")
				}
				f.rotateAt(f.relays[0], backlog...)
				order := f.publishNewOrder(f.relays[0])
				if !f.runLies(liveDeadline, func() bool { return f.station.orderSet.IsDurable(order.ID) }) {
					t.Errorf("seed %d: the order after a rotation took over %v", seed, liveDeadline)
				}
			}
		})
	}
}

func TestForgedProofsCauseBoundedSignatureChecks(t *testing.T) {
	t.Parallel()
	runSurrounded(t, 1, func(t *testing.T, f *surroundedFleet) {
		checkCount := 0
		f.station.config.PublicKeyCost = 2200 * time.Microsecond
		f.station.config.VerifySignature = func(key ed25519.PublicKey, message, signature []byte) bool {
			checkCount++
			return ed25519.Verify(key, message, signature)
		}
		f.setIdentity(f.station, f.keys.NewDevice(f.station.getSerial(), cellularClass), f.relays...)
		f.station.host.DownlinkKbit = cellularClass.DownlinkKbit
		var feeder *testPeer
		var genuine checkpoint.Proof
		f.station.filterIncoming = func(l *link.Link, kind wire.Kind, body []byte) bool {
			if kind == checkpoint.KindProof {
				feeder = f.peers[l.Certificate().Serial-1]
				genuine, _ = checkpoint.DecodeProof(body)
			}
			return true
		}
		f.settle()
		f.publishOrders(1, 128, f.relays[0])
		f.settle()
		forged := *genuine.Checkpoint
		forged.Signature[40]++
		const duration, interval = 2 * time.Second, 2 * time.Millisecond // a tenth of the downlink
		checkCount = 0
		for range duration / interval {
			if l := feeder.endpoint.FindLink(f.station.getSerial()); l != nil {
				l.Send(link.Message{Kind: checkpoint.KindProof, Body: checkpoint.Proof{Checkpoint: &forged}.Encode(), Unacknowledged: true})
			}
			f.Run(interval)
		}
		if busyTime := time.Duration(checkCount) * f.station.config.PublicKeyCost; busyTime > duration/10 {
			t.Errorf("%d signature checks take %v of %v, expected at most a tenth", checkCount, busyTime, duration)
		}
	})
}
