package orderset

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"
	"unique"

	"marrowbasin.example/quorumcast/record"
)

// targetSeparator joins the elements of a TargetSet. No group name contains a control character.
const targetSeparator = "\x00"

// TargetSet is a comparable, interned form of record.Header.TargetGroups. The zero value addresses every device.
type TargetSet struct{ joined unique.Handle[string] }

// NewTargetSet returns the set of targetGroups.
func NewTargetSet(targetGroups []string) TargetSet {
	return DecodeTargetSet(strings.Join(targetGroups, targetSeparator))
}

// DecodeTargetSet is the inverse of TargetSet.Encode.
func DecodeTargetSet(encoded string) TargetSet {
	if encoded == "" {
		return TargetSet{}
	}
	return TargetSet{unique.Make(encoded)}
}

// Encode returns the elements as one string.
func (t TargetSet) Encode() string {
	if t.isUniversal() {
		return ""
	}
	return t.joined.Value()
}

// List returns the elements.
func (t TargetSet) List() []string {
	if t.isUniversal() {
		return nil
	}
	return strings.Split(t.joined.Value(), targetSeparator)
}

func (t TargetSet) isUniversal() bool { return t == TargetSet{} }

// Matches reports whether an order with this set applies to a reader that obeys targets.
func (t TargetSet) Matches(targets []string) bool {
	if t.isUniversal() {
		return true
	}
	for target := range strings.SplitSeq(t.joined.Value(), targetSeparator) {
		if slices.Contains(targets, target) {
			return true
		}
	}
	return false
}

// Entry describes one order.
type Entry struct {
	ID                  record.OrderID
	IssuedAt, ExpiresAt int64 // Unix milliseconds, as signed
	SubjectHash         uint64
	Targets             TargetSet
	// ArrivedAt is in milliseconds: on the core's monotonic clock if IsAcceptedSinceStart, and otherwise
	// the Unix time of the delivery, or 0 if that is unknown.
	ArrivedAt   int64
	Generation  uint32
	PayloadSize uint32
	OneShot     bool
	Pruned      bool // the order was delivered, and its body is gone
	// Damaged means that the order was delivered, and its record cannot be read until it is repaired. With Pruned, it is being fetched for a consumer.
	Damaged bool
	// Origin is valid if IsAcceptedSinceStart.
	Origin               Origin
	IsAcceptedSinceStart bool
	// IsArrivalDelayed means that the order may have waited in the socket, for any time, while the process was suspended.
	IsArrivalDelayed bool
}

// NewEntry returns the entry of order.
func NewEntry(order *record.VerifiedOrder) Entry {
	header := order.Header()
	return Entry{
		ID: order.ID(), IssuedAt: header.IssuedAt, ExpiresAt: header.ExpiresAt,
		SubjectHash: HashSubject(header.Subject), Targets: NewTargetSet(header.TargetGroups),
		Generation: header.Generation, PayloadSize: uint32(header.PayloadSize), OneShot: header.OneShot,
	}
}

// HashSubject returns Entry.SubjectHash. Only administrators choose subjects, so 64 bits suffice.
func HashSubject(subject string) uint64 {
	hash := sha256.Sum256([]byte(subject))
	return binary.BigEndian.Uint64(hash[:])
}

// Key returns the position of e in an Index.
func (e *Entry) Key() Key { return Key{e.IssuedAt, e.ID.Prefix()} }

// Precedence returns the position of e in the order of supersession.
func (e *Entry) Precedence() Precedence { return Precedence{e.Generation, e.Key()} }

// Supersedes reports whether e replaces earlier, by their signed issue times, for a reader that obeys targets.
func (e *Entry) Supersedes(earlier *Entry, targets []string) bool {
	return Discounts(nil).Supersedes(e, earlier, targets)
}

// IsReadable reports whether this peer can prove the header of e and serve its payload, as far as it knows.
func (e *Entry) IsReadable() bool { return !e.Pruned && !e.Damaged }

func (e *Entry) getStoredSize() int64 {
	if e.Pruned {
		return 0
	}
	return int64(e.PayloadSize)
}

// Precedence ranks the orders of one subject: the highest is in force.
type Precedence struct {
	Generation uint32
	Key
}

// MaxPrecedence is above the precedence of every order.
var MaxPrecedence = Precedence{record.MaxGeneration + 1, MaxKey}

// Compare returns -1, 0 or 1 if p is below, equal to or above other.
func (p Precedence) Compare(other Precedence) int {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), p.Key.Compare(other.Key))
}
