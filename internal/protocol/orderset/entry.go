package orderset

import (
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/record"
)

// targetSeparator joins the elements of a TargetSet. No group name contains a control character.
const targetSeparator = "\x00"

// TargetSet is a comparable form of record.Header.TargetGroups. The zero value addresses every device.
type TargetSet struct{ joined string }

// NewTargetSet returns the set of targetGroups. It shares the text of a single one.
func NewTargetSet(targetGroups []string) TargetSet {
	return TargetSet{strings.Join(targetGroups, targetSeparator)}
}

// DecodeTargetSet is the inverse of TargetSet.Encode.
func DecodeTargetSet(encoded string) TargetSet { return TargetSet{encoded} }

// Encode returns the elements as one string.
func (t TargetSet) Encode() string { return t.joined }

// List returns the elements.
func (t TargetSet) List() []string {
	if t.isUniversal() {
		return nil
	}
	return strings.Split(t.joined, targetSeparator)
}

func (t TargetSet) isUniversal() bool { return t == TargetSet{} }

// Matches reports whether an order with this set applies to a reader that obeys targets.
func (t TargetSet) Matches(targets []string) bool {
	if t.isUniversal() {
		return true
	}
	for target := range strings.SplitSeq(t.joined, targetSeparator) {
		if slices.Contains(targets, target) {
			return true
		}
	}
	return false
}

// Subject is record.Header.Subject. It is not interned, which would take 200 bytes for each of a fleet's subjects.
type Subject struct{ text string }

// NewSubject returns the subject with text.
func NewSubject(text string) Subject { return Subject{text} }

// String returns the text.
func (s Subject) String() string { return s.text }

// Entry describes one order.
type Entry struct {
	ID                  record.OrderID
	IssuedAt, ExpiresAt int64 // Unix milliseconds, as signed
	Version             int64 // record.Header.GetVersion
	Subject             Subject
	Targets             TargetSet
	// ArrivedAt is in milliseconds on the core's monotonic clock. It is valid if IsAcceptedSinceStart.
	// It is the time of the acceptance, and for a command that is on disk, that of the end of its write.
	ArrivedAt   int64
	Generation  uint32
	PayloadSize uint32
	OneShot     bool
	Tombstone   bool
	Compressed  bool
	Pruned      bool // the order was delivered, and its body is gone
	// Damaged means that the order was delivered, and its record cannot be read until it is repaired. With Pruned, it is a head that is being fetched again.
	Damaged bool
	// Acceptance is 0 unless IsAcceptedSinceStart, and then 1 plus the Origin. One byte for both keeps an Entry at 112 bytes.
	Acceptance uint8
	// writeDelay is the number of milliseconds by which the write has advanced ArrivedAt, up to the maximum of its type.
	writeDelay uint16
}

// IsAcceptedSinceStart reports whether e was accepted by this process, instead of loaded from the log.
func (e *Entry) IsAcceptedSinceStart() bool { return e.Acceptance != 0 }

// HasOrigin reports whether e was accepted since the start with origin.
func (e *Entry) HasOrigin(origin Origin) bool { return e.Acceptance == 1+uint8(origin) }

func (e *Entry) setArrival(now time.Duration, origin Origin) {
	e.ArrivedAt, e.Acceptance = now.Milliseconds(), 1+uint8(origin)
}

// IsAcceptedBefore reports whether e was accepted before other. It requires IsAcceptedSinceStart for both.
func (e *Entry) IsAcceptedBefore(other *Entry) bool {
	return e.ArrivedAt-int64(e.writeDelay) < other.ArrivedAt-int64(other.writeDelay)
}

// NewEntry returns the entry of order.
func NewEntry(order *record.VerifiedOrder) Entry { return DescribeHeader(order.ID(), order.Header()) }

// DescribeHeader returns the entry of the order id.
func DescribeHeader(id record.OrderID, header *record.Header) Entry {
	return Entry{
		ID: id, IssuedAt: header.IssuedAt, ExpiresAt: header.ExpiresAt, Version: header.GetVersion(),
		Subject: NewSubject(header.Subject), Targets: NewTargetSet(header.TargetGroups),
		Generation: header.Generation, PayloadSize: uint32(header.PayloadSize), OneShot: header.OneShot, Tombstone: header.Tombstone,
		Compressed: header.IsCompressed(),
	}
}

// Rank returns the position of e among the orders of its subject.
func (e *Entry) Rank() record.Rank {
	return record.Rank{Generation: e.Generation, Version: max(e.Version, e.IssuedAt), ID: e.ID}
}

// CompareRanks is record.Rank.Compare for two entries.
func CompareRanks(a, b *Entry) int { return a.Rank().Compare(b.Rank()) }

// Key returns the position of e in an Index.
func (e *Entry) Key() Key { return Key{e.IssuedAt, e.ID.Prefix()} }

// NeedsRanks reports whether e has a critical extension, which a peer without link.Link.SupportsRanks refuses.
func (e *Entry) NeedsRanks() bool {
	return e.Tombstone || e.Compressed || record.IsSystemSubject(e.Subject.text)
}

// IsReadable reports whether this peer can prove the header of e and serve its payload, as far as it knows.
func (e *Entry) IsReadable() bool { return !e.Pruned && !e.Damaged }

func (e *Entry) getStoredSize() int64 {
	if e.Pruned {
		return 0
	}
	return int64(e.PayloadSize)
}

// CanSupersede reports whether e supersedes lower at the devices that both address, if it is valid.
func (e *Entry) CanSupersede(lower *Entry) bool {
	return e.Subject == lower.Subject && !e.OneShot && CompareRanks(e, lower) > 0
}

// Covers reports whether e can supersede lower, and certainly addresses every reader that lower does.
func (e *Entry) Covers(lower *Entry) bool {
	return e.addressesReadersOf(lower) && e.CanSupersede(lower)
}

func (e *Entry) addressesReadersOf(other *Entry) bool {
	return e.Targets.isUniversal() || e.Targets == other.Targets
}
