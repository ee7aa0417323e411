package hostile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	outsiderVictimCount = 8
	ipOverhead          = 28
	// dataPacketType starts an encrypted packet; see docs/protocol.md.
	dataPacketType = 0x10
	initiationType = 0x01
)

var errNoCredentials = errors.New("an outsider completes no handshake")

// outsider has the genesis record and no credentials. Its forged envelopes travel in data packets of unknown
// sessions, which draw stale replies, and behind pings with a valid network MAC, which draw pongs.
// It also keeps one handshake in progress with each victim, and answers cookies.
type outsider struct {
	*fleetView
	sessions *session.Table
	victims  []outsiderVictim
	pacer    forgeryPacer

	now, floodAt, dialAt time.Duration
	packets              []peer.Packet
	sentCount            int
}

type outsiderVictim struct {
	index           int
	budget          wire.Budget // bytes
	handshakeBudget wire.Budget // packets
}

func newOutsider(now time.Duration, view *fleetView, core peer.Config) *outsider {
	start := max(now, view.getAttackStart()) + time.Duration(view.random.Int64N(int64(time.Second)))
	o := &outsider{fleetView: view, pacer: newForgeryPacer(view), floodAt: start, dialAt: start}
	for offset := range min(outsiderVictimCount, view.countPeers(view.isReachableTarget)) {
		victim, _ := view.selectPeer(view.isReachableTarget, view.index*outsiderVictimCount+offset)
		o.victims = append(o.victims, outsiderVictim{
			index: victim, budget: view.newVictimBudget(start, view.plan.GetGroup(victim)), handshakeBudget: wire.NewBudget(1/dialInterval.Seconds(), 1),
		})
	}
	owner, _ := view.drawPeer((*scenario.Group).IsHonest)
	certificate := ForgeCertificate(view.index, core.Certificate, view.workload.Enroll(owner).Certificate)
	o.sessions = session.New(session.Config{
		Network: core.Chain.NetworkID(), Certificate: certificate, DeviceKey: core.DeviceKey,
		CipherSuite: core.CipherSuite, Random: view.random, PublicKeyCost: core.PublicKeyCost, Link: core.Certificate.Link,
	}, outsiderHost{o})
	return o
}

// ForgeCertificate returns one of the three certificates that an outsider can present, selected by variant: own with
// an invalid signature, own with an unknown issuer, or observed, whose private key the outsider lacks.
func ForgeCertificate(variant int, own, observed *record.Certificate) *record.Certificate {
	forged := *own
	switch variant % 3 {
	case 0:
		forged.Name += "-forged"
	case 1:
		forged.Issuer[0]++
	default:
		return observed
	}
	return &forged
}

// BuildForgedPing returns the payload of a signal that asks for a pong and carries envelope.
func BuildForgedPing(envelope []byte, random *rand.Rand) []byte {
	return append(appendPing([]byte{signalPing}, random.Uint32(), random.Uint32()), envelope...)
}

// BuildSessionlessPacket returns a data packet of a random session that carries envelope.
func BuildSessionlessPacket(envelope []byte, random *rand.Rand) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(envelope)), dataPacketType<<24|random.Uint32()>>8), envelope...)
}

func (o *outsider) HandlePacket(now time.Duration, from netip.AddrPort, datagram []byte) {
	o.now = now
	o.sessions.HandleDatagram(now, from, datagram)
}

func (o *outsider) HandleTimer(now time.Duration) {
	o.now = now
	o.sessions.HandleTimer(now)
	if now >= o.dialAt {
		o.dialAt = now + dialTimeout
		for _, victim := range o.victims {
			// The only error is the limit on concurrent dials, which outsiderVictimCount stays below.
			_ = o.sessions.Dial(now, session.DialRequest{Address: o.getAddress(now, victim.index), Timeout: dialTimeout, ExpectedRoundTrip: dialInterval * 4 / 5})
		}
	}
	if now >= o.floodAt {
		o.floodAt = now + o.pacer.interval
		for len(o.victims) > 0 && o.pacer.budget.Take(now, 1) {
			o.sendForgery(now)
		}
	}
}

func (o *outsider) sendForgery(now time.Duration) {
	o.sentCount++
	address := o.getAddress(now, o.victims[o.sentCount%len(o.victims)].index)
	envelope := ForgeEnvelope(ForgeryInvented, o.pacer.selectModel(now, o.fleetView), o.random)
	if o.random.IntN(2) == 0 {
		o.sessions.SendSignal(address, BuildForgedPing(envelope, o.random))
	} else {
		outsiderHost{o}.SendDatagram(address, BuildSessionlessPacket(envelope, o.random))
	}
}

func (o *outsider) Flush(_ time.Duration, effects *peer.Effects) {
	effects.Packets = append(effects.Packets, o.packets...)
	o.packets = o.packets[:0]
}

func (o *outsider) NextDeadline() time.Duration {
	return min(o.floodAt, o.dialAt, o.sessions.NextDeadline())
}

// An outsider writes nothing.
func (*outsider) HandleOrdersWritten(time.Duration, []record.OrderID, error) {}
func (*outsider) HandleJournalWritten(time.Duration, int, error)             {}
func (*outsider) HandleStateWritten(time.Duration, string, error)            {}

// outsiderHost is the session.Host of an outsider, which never gets a session.
type outsiderHost struct{ *outsider }

// SendDatagram applies the format's caps.
func (h outsiderHost) SendDatagram(to netip.AddrPort, datagram []byte) {
	peerIndex, _ := netmodel.FindPeer(h.plan, to)
	for position := range h.victims {
		victim := &h.victims[position]
		if victim.index == peerIndex && (datagram[0] != initiationType || victim.handshakeBudget.Take(h.now, 1)) &&
			h.takeBudget(h.now, &victim.budget, peerIndex, float64(len(datagram)+ipOverhead)) {
			h.packets = append(h.packets, peer.Packet{To: to, Data: bytes.Clone(datagram)})
		}
	}
}

func (outsiderHost) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error {
	return errNoCredentials
}
func (outsiderHost) BuildHello(byte) []byte                                             { return nil }
func (outsiderHost) HandleEstablished(time.Duration, *session.Session)                  {}
func (outsiderHost) HandleDialFailed(time.Duration, session.DialRequest, error)         {}
func (outsiderHost) HandlePlaintext(time.Duration, *session.Session, uint64, []byte)    {}
func (outsiderHost) HandleStale(time.Duration, *session.Session)                        {}
func (outsiderHost) HandleKeepAlive(time.Duration, *session.Session)                    {}
func (outsiderHost) HandleCleartext(time.Duration, *session.Session, wire.Kind, []byte) {}
func (outsiderHost) HandleSignal(time.Duration, netip.AddrPort, []byte)                 {}

func (*outsider) HandleOrderRead(time.Duration, orderset.ReadResult) {}
