package cell

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// beaconInterval lets a station lose four beacons in a row and stay current.
	beaconInterval = 4 * time.Second
	// Each packet takes the air time of its IP and UDP headers, and packetOverhead for the radio's preamble and turnaround.
	ipOverhead     = 28
	packetOverhead = 20 * time.Millisecond
	// transitTime is the usual limit of the one-way delay of a channel without a queue.
	transitTime = 500 * time.Millisecond
	// typicalEnvelopeOverhead is the size of an envelope with three signatures, without its payload.
	typicalEnvelopeOverhead = 300
)

// Config holds the dependencies of a Base or a Station.
type Config struct {
	Settings
	Endpoint    *link.Endpoint
	Chain       *chain.Synchronizer
	OrderSet    *orderset.OrderSet
	Successors  *successor.Tracker
	Reconciler  *reconcile.Reconciler
	Checkpoints *checkpoint.Service
	Certificate *record.Certificate
	DeviceKey   ed25519.PrivateKey
	// Random must be cryptographically strong: the keys come from it.
	Random          *rand.Rand
	Logger          *slog.Logger
	VerifySignature record.SignatureVerifier

	// LogEpoch identifies the latest loss or restore of the disk.
	LogEpoch uint64
	// SaveState replaces the named state, or removes it if data is empty. At a base, HandleSaved must follow.
	SaveState   func(name string, data []byte)
	GetEvidence func(now time.Duration) decision.Evidence
	// IsChainCurrent reports whether the peer awaits no rotation or amendment.
	IsChainCurrent func(now time.Duration) bool
	// OnContact precedes the first broadcast on which a station acts without a link, since that at lastHeardAt.
	OnContact func(now, lastHeardAt time.Duration)

	// SendPacket transmits a broadcast or a request, past the pacing of the links.
	SendPacket func(to netip.AddrPort, packet []byte)
	// IsSuppressed lets the lab build a base that withholds an order. It may be nil.
	IsSuppressed func(id record.OrderID) bool
	IsRecovering func() bool
	// HasRefusals reports whether the scheduler has refused an order under the present chain.
	HasRefusals func() bool
	// ListSiteTargets returns the targets of a station's neighbors, in any order.
	ListSiteTargets func() []string
	// IsOnSite reports whether a station reaches address without its radio.
	IsOnSite         func(address netip.AddrPort) bool
	IsWitnessAddress func(address netip.AddrPort) bool
	// OnMisbehavior bans a base that has signed a block with provably invalid content.
	OnMisbehavior func(now time.Duration, l *link.Link, err error)
	// Offer offers a held order on a link.
	Offer func(now time.Duration, l *link.Link, id record.OrderID)
	// OnAccepted follows each order that a station has accepted from a broadcast.
	OnAccepted func(now time.Duration, id record.OrderID)
}

// IsCellLink reports whether l was dialed by a station to join a cell.
func IsCellLink(l *link.Link) bool { return l.Purpose()&Purpose != 0 }

// computeAirTime returns how long a datagram of size bytes occupies a channel.
func computeAirTime(rate link.Rate, size int) time.Duration {
	return packetOverhead + rate.ComputeTransmitTime(size+ipOverhead)
}

// selectCode returns the erasure code of a block of size bytes.
func selectCode(size int) transfer.Code { return transfer.NewCompactCode(size, maxShardLength) }

// alarm is the timer of a Base or a Station, whose HandleTimer derives all work from the state.
type alarm struct{ deadline time.Duration }

// NextDeadline returns the time at which HandleTimer must be called.
func (a *alarm) NextDeadline() time.Duration { return a.deadline }

func (a *alarm) wakeAt(deadline time.Duration) { a.deadline = min(a.deadline, deadline) }

// isDue reports whether deadline has passed. If not, it schedules HandleTimer for then.
func (a *alarm) isDue(now, deadline time.Duration) bool {
	if now < deadline {
		a.wakeAt(deadline)
	}
	return now >= deadline
}

func drawDelay(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit) + 1))
}

// sendReliably sends a control message, which replaces an earlier one of its kind.
func sendReliably(l *link.Link, kind wire.Kind, body []byte) {
	l.CancelKind(kind, link.MaxMessageSize)
	l.Send(link.Message{Kind: kind, Body: body})
}
