package peer

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Config is everything that a Peer knows when it starts.
type Config struct {
	// Chain is the chain that enrollment installed. A longer one may be in State.
	Chain       *record.Chain
	Certificate *record.Certificate
	DeviceKey   ed25519.PrivateKey
	// Link describes the access link. The zero value selects the certificate's class.
	Link record.LinkClass
	// IsUplinkCapped and IsDownlinkCapped make a rate of Link an upper limit. Otherwise a measurement may exceed it.
	IsUplinkCapped, IsDownlinkCapped bool

	Bootstrap, Pinned []netip.AddrPort
	// ContactEntries groups those lists as they are configured, if they contain host names.
	ContactEntries witness.Entries
	// WitnessPins, unless it is empty, lists the only devices that count as witnesses.
	WitnessPins []record.DeviceFingerprint
	// Cell makes the peer the base or a station of a radio cell.
	Cell cell.Settings

	// Index lists the orders on disk. The Peer takes ownership of Index.
	Index *orderset.Index
	// Published lists the orders on disk that were written with orderset.OriginPublish, oldest first.
	Published []record.OrderID
	// LogEpoch identifies the latest loss or restore of the log, or is 0 if the log needs no recovery.
	LogEpoch uint64
	// IsNeverRun means that the device had no log before LogEpoch.
	IsNeverRun bool
	// HasDiskCap means that the log may drop orders of the retention window, so the peer cannot serve as a witness.
	HasDiskCap bool
	// IsBranchUnknown means that the states of a pin or a fork were lost, so any order in the log may be an abandoned one.
	IsBranchUnknown bool
	// State holds the last synced StateWrite of each name.
	State map[string][]byte
	// LoadState, if not nil, is chain.Config.LoadState. The peer then evicts old seal pages, and the driver must perform Effects.StateReads.
	LoadState func(name string) []byte
	// Journal holds the last synced value of each key of Effects.JournalWrites.
	Journal map[string][]byte

	witness.Clocks

	// Seed must be secret, and fresh at every start. Without KeySource, all keys derive from it, so a simulation is deterministic.
	Seed [32]byte
	// KeySource is that of session.Config. It also supplies the keys of a radio cell.
	KeySource rand.Source
	// PublicKeyCost is the CPU time of one public-key operation. It sizes the CPU budgets.
	PublicKeyCost time.Duration
	Logger        *slog.Logger

	// FindDiskFailure returns why the driver cannot write, whoever made that write, or nil. It must not block, and may be nil.
	FindDiskFailure func() error
	// OnWitnessListsChanged, unless it is nil, follows each change of Peer.GetWitnessLists. It must not block.
	OnWitnessListsChanged func()
	// Version is that of the program, for receipts.
	Version string

	// The remaining fields are nil in the daemon. The simulator sets them to share memory between peers,
	// to memoize results and to charge virtual CPU time.
	VerifySignature     record.SignatureVerifier
	CipherSuite         noise.CipherSuite
	DecodeCertificate   func(encoded []byte) (*record.Certificate, error)
	Intern              func([]byte) []byte
	EncodePieces        func(*record.BodyCommitment, []byte) ([][]byte, error)
	DecodePayload       func(*record.BodyCommitment, [][]byte) ([]byte, error)
	DecodeCompactShards func(shards [][]byte, size int) ([]byte, error)
	Interceptor         Interceptor
	// IsInHistory is that of actuator.Config.
	IsInHistory func(record.OrderID) bool
	// IsBroadcastSuppressed makes a base withhold an order from its cell.
	IsBroadcastSuppressed func(record.OrderID) bool
	// OnBan observes each ban and its proof.
	OnBan func(*record.Certificate, error)
	// OnHeaderVerified observes each header from the network whose signatures are valid.
	OnHeaderVerified func(record.OrderID)
	// OnSend observes each message that is queued on a link.
	OnSend func(kind wire.Kind, body, tail []byte)
}

// Interceptor stands between the protocol packages and the links. The lab builds hostile peers with it.
type Interceptor interface {
	// Attach is called once, at the end of New.
	Attach(now time.Duration, p *Peer)
	// ClaimLink returns true to hide a new link from the overlay. HandleLinkUp follows either way.
	ClaimLink(now time.Duration, l *link.Link) bool
	HandleLinkUp(now time.Duration, l *link.Link)
	HandleLinkDown(now time.Duration, l *link.Link, reason link.CloseReason)
	// FilterIncoming returns false to hide a message from the protocol packages.
	FilterIncoming(now time.Duration, l *link.Link, kind wire.Kind, body []byte) bool
	// FilterOutgoing may change a message, or drop it by returning false. It sees the Interceptor's own messages too.
	FilterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool
	// FilterSignal returns false to hide a connectionless message from the overlay.
	FilterSignal(now time.Duration, from netip.AddrPort, payload []byte) bool
	HandleTimer(now time.Duration)
	NextDeadline() time.Duration
}
