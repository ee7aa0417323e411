package flood

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/hostile"
	"marrowbasin.example/quorumcast/internal/lab/realtime"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/session"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	// ratePerWorker is what one core sends with room to spare.
	ratePerWorker = 40_000
	dialInterval  = time.Second
	// firstSerial is above the serial numbers of the daemons.
	firstSerial = 100
)

var attackerClass = record.LinkClass{UplinkKbit: 100_000, DownlinkKbit: 100_000, MTU: 1280, NAT: true}

// generator sends the flood from one socket and one loopback address for each identity.
type generator struct {
	options   Options
	keys      *credentials.Network
	model     credentials.Order // published only for SourceDuplicate; otherwise the victim has to check forgeries of it
	origin    time.Time
	victim    netip.AddrPort
	senders   []*sender
	readers   sync.WaitGroup
	sentCount atomic.Int64
}

func newGenerator(options Options, keys *credentials.Network) *generator {
	return &generator{options: options, keys: keys, model: keys.NewOrder("x", time.Now().UnixMilli(), nil), origin: time.Now()}
}

// connect opens the sockets, and waits until every enrolled identity has a link to victim.
func (g *generator) connect(ctx context.Context, victim netip.AddrPort) error {
	if !victim.Addr().IsLoopback() {
		return fmt.Errorf("victim address is %s, expected a loopback address", victim)
	}
	g.victim = victim
	for index := range g.options.IdentityCount {
		if err := g.addSender(index); err != nil {
			return fmt.Errorf("open socket %d of %d: %w; lower the identity count or raise 'ulimit -n'", index+1, g.options.IdentityCount, err)
		}
	}
	for linkCount := 0; g.options.Source != SourceOutsiders && linkCount < len(g.senders); {
		linkCount = 0
		for _, s := range g.senders {
			s.handleEvent(func(now time.Duration) {
				if s.maintainLink(now); s.link != nil {
					linkCount++
				}
			})
		}
		if !realtime.SleepFor(ctx, dialInterval/10) {
			return fmt.Errorf("%d of %d identities have links: %w", linkCount, len(g.senders), context.Cause(ctx))
		}
	}
	return nil
}

func (g *generator) addSender(index int) error {
	host := netip.AddrFrom4([4]byte{127, 1, byte(index / 250), byte(1 + index%250)})
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(host, 0)))
	if err != nil {
		return err
	}
	device := g.keys.NewDevice(uint32(firstSerial+index), attackerClass)
	if g.options.Source == SourceOutsiders {
		device.Certificate = hostile.ForgeCertificate(index, device.Certificate, g.keys.NewDevice(uint32(firstSerial+maxIdentityCount+index), attackerClass).Certificate)
	}
	s := &sender{generator: g, socket: socket, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), purpose: overlay.PurposeNeighbor | overlay.PurposeUrgent}
	s.dialAt = time.Since(g.origin) + time.Duration(s.random.Int64N(int64(dialInterval)))
	s.endpoint = link.NewEndpoint(link.Config{Session: session.Config{
		Network: g.keys.Chain.NetworkID(), Certificate: device.Certificate, DeviceKey: device.Key, Random: s.random, Link: attackerClass,
	}}, s)
	g.senders = append(g.senders, s)
	g.readers.Go(s.receivePackets)
	return nil
}

func (g *generator) close() {
	for _, s := range g.senders {
		_ = s.socket.Close() // A UDP socket has nothing to flush.
	}
	g.readers.Wait()
}

// sendFlood sends until ctx ends. It spaces the packets evenly, which is the worst case: each one wakes the victim.
func (g *generator) sendFlood(ctx context.Context) {
	workerCount := min((g.options.Rate+ratePerWorker-1)/ratePerWorker, len(g.senders))
	interval := float64(time.Second) * float64(workerCount) / float64(g.options.Rate)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			start, index := time.Now(), worker
			for sequence := 0.0; ctx.Err() == nil; {
				if time.Since(start) < time.Duration(sequence*interval) {
					runtime.Gosched() // Sleeping is too coarse.
					continue
				}
				g.senders[index].handleEvent(g.senders[index].sendForgery)
				g.sentCount.Add(1)
				if sequence, index = sequence+1, index+workerCount; index >= len(g.senders) {
					index = worker
				}
			}
		})
	}
	workers.Wait()
}

// sender is one attacker, and the link.Handler of its endpoint.
type sender struct {
	*generator
	socket *net.UDPConn

	// mutex guards the fields below.
	mutex    sync.Mutex
	endpoint *link.Endpoint
	link     *link.Link
	random   *rand.Rand
	purpose  byte
	dialAt   time.Duration
}

func (s *sender) handleEvent(handle func(now time.Duration)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Since(s.origin)
	s.endpoint.SetTime(now)
	handle(now)
	if now >= s.endpoint.NextDeadline() {
		s.endpoint.HandleTimer(now)
	}
	s.endpoint.Flush(now)
}

func (s *sender) receivePackets() {
	buffer := make([]byte, attackerClass.MTU)
	for {
		size, from, err := s.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			s.handleEvent(func(now time.Duration) { s.endpoint.HandleDatagram(now, from, buffer[:size]) })
		}
	}
}

func (s *sender) maintainLink(now time.Duration) {
	if s.link == nil && now >= s.dialAt {
		s.dialAt = now + dialInterval
		// The only error is the limit on concurrent dials, and each dial ends before the next.
		_ = s.endpoint.Dial(now, session.DialRequest{Address: s.victim, Purpose: s.purpose, Timeout: dialInterval, ExpectedRoundTrip: dialInterval})
	}
}

func (s *sender) sendForgery(now time.Duration) {
	s.maintainLink(now)
	kind := hostile.Forgery(s.random.IntN(hostile.ProvableForgeryCount))
	switch s.options.Source {
	case SourceEvasive:
		kind = hostile.ForgeryFutureGeneration
	case SourceDuplicate:
		kind = hostile.ForgeryLastSignature
	}
	envelope := hostile.ForgeEnvelope(kind, s.model.Verified, s.random)
	switch {
	case s.link != nil:
		// An unreliable message frame, sent directly: the link would slow down when acknowledgements do.
		push := hostile.BuildPush(s.keys.Chain.NetworkID(), envelope)
		s.link.Session().Send(now, append(binary.AppendUvarint([]byte{byte(push.Kind)}, uint64(len(push.Body))<<1), push.Body...))
	case s.options.Source == SourceOutsiders && s.random.IntN(2) == 0:
		s.endpoint.SendSignal(s.victim, hostile.BuildForgedPing(envelope, s.random))
	default:
		s.SendDatagram(s.victim, hostile.BuildSessionlessPacket(envelope, s.random))
	}
}

// SendDatagram ignores the destination, so nothing that the victim says can redirect the flood.
func (s *sender) SendDatagram(_ netip.AddrPort, datagram []byte) {
	_, _ = s.socket.WriteToUDPAddrPort(datagram, s.victim) // A failed send is a lost packet.
}

func (s *sender) BuildHello(byte) []byte { return chain.NewHead(s.keys.Chain).Encode() }

func (s *sender) HandleLinkUp(_ time.Duration, l *link.Link) {
	s.link = l
	l.Probe() // A full victim answers with its refusal.
}

// HandleLinkDown makes an identity that gets no neighbor slot settle for visits.
func (s *sender) HandleLinkDown(now time.Duration, _ *link.Link, reason link.CloseReason) {
	if s.link = nil; reason.Cause() == link.ReasonFull || reason.Cause() == link.ReasonEvicted {
		s.purpose, s.dialAt = 0, now
	}
}

func (*sender) AuthorizeCertificate(time.Duration, *record.Certificate, bool) error { return nil }
func (*sender) HandleDialFailed(time.Duration, session.DialRequest, error)          {}
func (*sender) HandleSignal(time.Duration, netip.AddrPort, []byte)                  {}
func (*sender) HandleMessage(time.Duration, *link.Link, wire.Kind, []byte) error    { return nil }
