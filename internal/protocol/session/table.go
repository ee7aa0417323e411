// Package session turns datagrams into authenticated, encrypted sessions between enrolled devices.
//
// It owns the Noise handshake and its retransmission, cookies and handshake budgets, the replay
// window, rekeying and address changes. Data packets are unreliable; package link adds loss recovery.
// A Table performs no I/O, reads no clock and is not safe for concurrent use.
// docs/protocol.md describes the protocol.
package session

import (
	"container/heap"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	defaultPublicKeyCost = 100 * time.Microsecond
	defaultUplinkKbit    = 1000
	summaryInterval      = time.Minute
	// minSummaryCount is the number of dropped datagrams below which no summary is logged.
	minSummaryCount = 1000
)

// Config holds the identity and the resources of the local device.
type Config struct {
	Network     record.NetworkID
	Certificate *record.Certificate
	DeviceKey   ed25519.PrivateKey
	// CipherSuite is nil for 25519, ChaChaPoly and BLAKE2s.
	CipherSuite noise.CipherSuite
	// DecodeCertificate is nil for record.DecodeCertificate. A simulator sets it to share equal certificates.
	DecodeCertificate func(encoded []byte) (*record.Certificate, error)
	// Without KeySource, Random supplies the ephemeral keys, so it must then be cryptographically secure and freshly seeded.
	Random *rand.Rand
	// KeySource, unless it is nil, is read for each ephemeral key. It must keep no state that a snapshot of the process restores.
	KeySource rand.Source
	// PublicKeyCost is the CPU time of one signature check or key agreement.
	PublicKeyCost time.Duration
	// IsBusy, if not nil, reports whether initiations must be turned down for now.
	IsBusy func() bool
	// GetSendTime, if not nil, returns the earliest time, not before now, at which the uplink has room for an initiation.
	GetSendTime func(now time.Duration) time.Duration
	// GetResponseDelay, if not nil, returns how long a response may wait in the queue of the downlink.
	GetResponseDelay func() time.Duration
	Link             record.LinkClass
	Logger           *slog.Logger
}

// Host is the layer above a Table. Its Handle methods may call the Table and its sessions, except
// for HandleDatagram and HandleTimer. Byte slices are valid only during the call.
type Host interface {
	// SendDatagram copies datagram and sends it.
	SendDatagram(to netip.AddrPort, datagram []byte)
	// AuthorizeCertificate checks bans, revocation and the signature. The remote has not yet proven
	// that it owns the certificate, so a failure must not be held against that identity.
	// isInitiator is set if this peer dialed.
	AuthorizeCertificate(now time.Duration, certificate *record.Certificate, isInitiator bool) error
	// BuildHello returns at most MaxHelloSize bytes for the remote's Session.RemoteHello.
	BuildHello(purpose byte) []byte
	// HandleEstablished reports a session whose remote has proven its identity and its address.
	// The initiator gets it first; the responder gets it with the initiator's first encrypted packet.
	HandleEstablished(now time.Duration, session *Session)
	// HandleDialFailed reports the end of a dial that established no session.
	HandleDialFailed(now time.Duration, request DialRequest, err error)
	// HandlePlaintext delivers each packet at most once. Packet numbers have gaps even without loss.
	HandlePlaintext(now time.Duration, session *Session, packetNumber uint64, plaintext []byte)
	// HandleStale is an unauthenticated hint that the remote does not know the session, or not at our address.
	HandleStale(now time.Duration, session *Session)
	// HandleKeepAlive reports an unauthenticated keep-alive from the session's address.
	HandleKeepAlive(now time.Duration, session *Session)
	// HandleCleartext delivers an unauthenticated message from the session's host.
	HandleCleartext(now time.Duration, session *Session, kind wire.Kind, body []byte)
	// HandleSignal delivers a connectionless payload, which only the network MAC authenticates.
	HandleSignal(now time.Duration, from netip.AddrPort, payload []byte)
}

// Counters are totals since New.
type Counters struct {
	Established    uint64 // sessions, in both roles
	DialsFailed    uint64
	CookiesSent    uint64
	Refused        uint64 // initiations whose certificate was not authorized
	Throttled      uint64 // initiations dropped by a CPU or uplink budget
	Invalid        uint64 // datagrams with a wrong length, type, MAC or authentication tag
	Replayed       uint64 // duplicates, and packets older than the replay window
	UnknownSession uint64
}

// Table holds all sessions and handshakes of one UDP port.
type Table struct {
	config       Config
	host         Host
	staticKey    noise.DHKey
	keyAgreement *x25519 // unused with Config.CipherSuite
	// handshakeKeySource supplies the ephemeral keys of handshakes, and keySource the others.
	handshakeKeySource, keySource io.Reader
	presharedKey                  [32]byte
	networkMAC                    authenticator
	cookieMAC                     authenticator

	sessions     map[uint32]*Session // by index, including those still in their handshake
	timers       handshakeHeap
	dials        []*Session // awaiting a response; at most maxDialCount
	pendingCount int        // awaiting a confirmation; at most maxPendingCount
	admission    admission
	deferral     deferral

	uplinkRate                                           float64 // bytes per second
	dialBudget, responseBudget, replyBudget, staleBudget wire.Budget
	typicalRoundTrip                                     time.Duration // over recent dials; 0 before the first

	buffer        []byte // the datagram being built
	counters      Counters
	summarized    uint64 // dropped datagrams at the last summary
	nextSummaryAt time.Duration
}

// New returns an empty Table.
func New(config Config, host Host) *Table {
	private, _ := record.DeriveLinkKey(config.DeviceKey)
	keyAgreement := newX25519(private[:])
	if config.CipherSuite == nil {
		config.CipherSuite = noise.NewCipherSuite(keyAgreement, &chaChaPoly{}, noise.HashBLAKE2s)
	}
	if config.DecodeCertificate == nil {
		config.DecodeCertificate = record.DecodeCertificate
	}
	if config.PublicKeyCost <= 0 {
		config.PublicKeyCost = defaultPublicKeyCost
	}
	if config.Link.UplinkKbit <= 0 {
		config.Link.UplinkKbit = defaultUplinkKbit
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	var seed, cookieKey [32]byte
	randomReader{config.Random}.fillBuffer(seed[:])
	keySource := rand.NewChaCha8(seed)
	_, _ = keySource.Read(cookieKey[:]) // It never fails.
	t := &Table{
		config:             config,
		host:               host,
		staticKey:          noise.DHKey{Private: private[:], Public: config.Certificate.LinkKey[:]},
		keyAgreement:       keyAgreement,
		handshakeKeySource: randomReader{config.Random},
		keySource:          keySource,
		presharedKey:       deriveNetworkKey(config.Network, "quorumcast session psk v2"),
		networkMAC:         newAuthenticator(deriveNetworkKey(config.Network, "quorumcast session mac v2")),
		cookieMAC:          newAuthenticator(cookieKey),
		sessions:           map[uint32]*Session{},
		admission:          newAdmission(config.PublicKeyCost),
	}
	if config.KeySource != nil {
		t.keySource = randomReader{rand.New(config.KeySource)}
		t.handshakeKeySource = t.keySource
	}
	t.SetUplinkRate(0, config.Link.UplinkKbit*1000/8)
	return t
}

// SetUplinkRate sizes the budgets of the datagrams that bypass the link scheduler: each kind has a share of
// bytesPerSecond. Cookies and stale replies also have an absolute limit, because each costs a system call.
func (t *Table) SetUplinkRate(now time.Duration, bytesPerSecond float64) {
	rate := bytesPerSecond
	t.uplinkRate = rate
	t.dialBudget.SetLimits(now, wire.NewBudget(rate*0.5, max(rate*0.05, 2*maxHandshakeSize)))
	t.responseBudget.SetLimits(now, wire.NewBudget(rate*0.3, max(rate*0.3, 4*maxHandshakeSize)))
	t.replyBudget.SetLimits(now, wire.NewBudget(min(rate*0.1, 200_000), min(max(rate*0.05, 500), 50_000)))
	t.staleBudget.SetLimits(now, wire.NewBudget(min(rate*0.03, 3200), min(max(rate*0.03, 640), 6400)))
}

// Counters returns the totals since New.
func (t *Table) Counters() Counters { return t.counters }

// HandleDatagram processes one received datagram. It may modify datagram, and does not retain it.
func (t *Table) HandleDatagram(now time.Duration, from netip.AddrPort, datagram []byte) {
	if len(datagram) < headerSize {
		t.countDrop(now, &t.counters.Invalid)
		return
	}
	switch datagram[0] {
	case typeInitiation:
		t.handleInitiation(now, from, datagram)
	case typeResponse, typeCookie, typeRefusal, typeCollision, typeBusy:
		t.handleDialReply(now, datagram)
	case typeSignal:
		t.handleSignal(now, from, datagram)
	case typeKeepAlive, typeStale:
		t.handleHint(now, from, datagram)
	default:
		if datagram[0] >= minCleartextType {
			t.handleHint(now, from, datagram)
		} else {
			t.handleEncrypted(now, from, datagram)
		}
	}
}

// SendSignal sends a connectionless payload of at most MaxSignalSize bytes, unencrypted and once.
func (t *Table) SendSignal(to netip.AddrPort, payload []byte) {
	if len(payload) > MaxSignalSize {
		panic(fmt.Sprintf("session: signal size %d, limit %d", len(payload), MaxSignalSize))
	}
	t.sendDatagram(to, t.networkMAC.appendMAC(append(append(t.buffer[:0], typeSignal), payload...), nil))
}

func (t *Table) handleSignal(now time.Duration, from netip.AddrPort, datagram []byte) {
	if len(datagram) <= 1+MaxSignalSize+macSize {
		if message, valid := t.networkMAC.verifyMAC(datagram, nil); valid {
			t.host.HandleSignal(now, from, message[1:])
			return
		}
	}
	t.countDrop(now, &t.counters.Invalid)
}

// handleHint processes a keep-alive, a cleartext message or a stale reply. None is authenticated, so none moves or ends a session.
func (t *Table) handleHint(now time.Duration, from netip.AddrPort, datagram []byte) {
	s, packetType, body := t.sessions[readIndex(datagram)], datagram[0], datagram[headerSize:]
	switch {
	case len(body) > MaxCleartextSize || len(body) > 0 && packetType < minCleartextType:
		t.countDrop(now, &t.counters.Invalid)
	case s != nil && s.state == stateEstablished && packetType != typeStale && s.address.Addr() == from.Addr():
		if s.noteSourcePort(from); packetType == typeKeepAlive {
			t.host.HandleKeepAlive(now, s)
		} else {
			t.host.HandleCleartext(now, s, wire.Kind(packetType), body)
		}
	case s == nil || s.address != from:
		t.countDrop(now, &t.counters.UnknownSession)
		if packetType == typeKeepAlive { // Most short datagrams of a scanner look like cleartext messages.
			t.sendStale(now, from, readIndex(datagram))
		}
	case s.state == stateEstablished:
		t.host.HandleStale(now, s)
	}
}

func (t *Table) sendStale(now time.Duration, to netip.AddrPort, index uint32) {
	if t.staleBudget.Take(now, headerSize+ipOverhead) {
		t.sendDatagram(to, appendHeader(t.buffer[:0], typeStale, index))
	}
}

// sendDatagram sends a datagram that was appended to t.buffer[:0], and keeps its capacity for the next.
func (t *Table) sendDatagram(to netip.AddrPort, datagram []byte) {
	t.buffer = datagram
	t.host.SendDatagram(to, datagram)
}

// NextDeadline returns when HandleTimer is next due, or wire.Never. Only handshakes have timers.
func (t *Table) NextDeadline() time.Duration {
	if len(t.timers) == 0 {
		return wire.Never
	}
	return t.timers[0].handshake.deadline
}

// HandleTimer retransmits and expires handshakes.
func (t *Table) HandleTimer(now time.Duration) {
	for t.NextDeadline() <= now {
		switch s := t.timers[0]; s.state {
		case stateDialing:
			t.handleDialTimer(now, s)
		case stateEstablished:
			t.handleConfirmationTimer(now, s)
		default:
			s.Close()
		}
	}
}

func (t *Table) setDeadline(s *Session, deadline time.Duration) {
	s.handshake.deadline = deadline
	heap.Fix(&t.timers, s.handshake.heapIndex)
}

// computeSendTime returns how long a datagram of size bytes occupies the uplink.
func (t *Table) computeSendTime(size int) time.Duration {
	return time.Duration(float64(size+ipOverhead) / t.uplinkRate * float64(time.Second))
}

// countDrop increments counter, and logs at most one summary in each summaryInterval.
func (t *Table) countDrop(now time.Duration, counter *uint64) {
	*counter++
	c := &t.counters
	total := c.Refused + c.Throttled + c.Invalid + c.Replayed + c.UnknownSession
	if total-t.summarized < minSummaryCount || now < t.nextSummaryAt {
		return
	}
	t.config.Logger.Info("dropped datagrams", "since_last_summary", total-t.summarized, "refused_total", c.Refused,
		"throttled_total", c.Throttled, "invalid_total", c.Invalid, "replayed_total", c.Replayed, "unknown_session_total", c.UnknownSession)
	t.summarized, t.nextSummaryAt = total, now+summaryInterval
}
