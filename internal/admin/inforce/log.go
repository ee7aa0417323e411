package inforce

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// Log is a read-only view of the orders in a data directory that are not known to be invalid,
// whether or not its daemon runs.
type Log struct {
	snapshot *daemon.Snapshot
	now      int64
}

// OpenLog judges expiry at now, a Unix time in milliseconds. The caller must call Close.
func OpenLog(directory datadir.Directory, now int64) (*Log, error) {
	snapshot, err := daemon.OpenSnapshot(directory)
	if err != nil {
		return nil, err
	}
	return &Log{snapshot, now}, nil
}

// Close releases the log. Its orders can no longer be verified.
func (l *Log) Close() { l.snapshot.Close() }

// GetCertificate returns the certificate of the log's device.
func (l *Log) GetCertificate() *record.Certificate { return l.snapshot.Certificate }

// IsExcluded reports whether the administrators have revoked or excluded certificate.
func (l *Log) IsExcluded(certificate *record.Certificate) bool {
	return l.snapshot.Authority.IsExcluded(certificate)
}

// CheckChain returns an error unless an order that is drafted with chain can outrank those of the log.
func (l *Log) CheckChain(chain *record.Chain) error {
	switch held := l.snapshot.Chain(); {
	case chain.Contains(held.Generation(), held.HeadHash()):
		return nil
	case held.Contains(chain.Generation(), chain.HeadHash()):
		return fmt.Errorf("%w: the peer has generation %d, and the chain file %d",
			record.ErrUnknownGeneration, held.Generation(), chain.Generation())
	}
	return errors.New("the peer is of another network or branch than the chain file")
}

// IsUnsealed reports whether the seal of the generation of order omits it, and no supplement adopts it, so that no peer accepts it.
// It returns false if the peer lacks that seal. The log need not have order.
func (l *Log) IsUnsealed(order *Order) bool {
	entry := &orderset.Entry{ID: order.Rank.ID, IssuedAt: order.IssuedAt, Generation: order.Rank.Generation}
	if entry.Generation >= l.snapshot.Chain().Generation() {
		return false
	}
	l.snapshot.Authority.RequireSeal(entry) // This rebuilds the order's seal page if the peer has released it.
	return l.snapshot.Authority.IsUnlisted(entry)
}

func (l *Log) getValidity(entry *store.Entry) orderset.Validity {
	if entry.State == store.StateLost || l.snapshot.IsAbandoned(entry.ID) {
		return orderset.Invalid
	}
	return l.snapshot.Authority.GetValidity(&orderset.Entry{ID: entry.ID, IssuedAt: entry.IssuedAt, Generation: entry.Generation})
}

func (l *Log) iterateOrders(isSelected func(*store.Entry) bool) iter.Seq[*Order] {
	read := l.snapshot.Store.ReadOrder
	return func(yield func(*Order) bool) {
		var entry store.Entry
		for entry = range l.snapshot.Store.Entries(0) {
			if !isSelected(&entry) {
				continue
			}
			if validity := l.getValidity(&entry); validity != orderset.Invalid && !yield(&Order{
				Rank:    record.Rank{Generation: entry.Generation, Version: entry.Version, ID: entry.ID},
				Subject: entry.Subject, Targets: entry.TargetGroups, IssuedAt: entry.IssuedAt, ExpiresAt: entry.ExpiresAt,
				DeliveredAt: entry.DeliveredAt, IsOneShot: entry.OneShot, IsTombstone: entry.Tombstone,
				IsExpired: hasExpired(entry.ExpiresAt, l.now), isSealAwaited: validity == orderset.SealAwaited, read: read,
			}) {
				return
			}
		}
	}
}

// ListOrders returns every order of subjects, also those whose records are pruned.
func (l *Log) ListOrders(subjects map[string]bool) []*Order {
	return slices.Collect(l.iterateOrders(func(entry *store.Entry) bool { return subjects[entry.Subject] }))
}

// FindOrders returns the orders whose IDs start with idPrefix, in lower-case hexadecimal.
func (l *Log) FindOrders(idPrefix string) []*Order {
	return slices.Collect(l.iterateOrders(func(entry *store.Entry) bool { return strings.HasPrefix(entry.ID.String(), idPrefix) }))
}

// ListCandidates returns the highest order of each subject, list of targets and kind. They include all heads.
func (l *Log) ListCandidates() []*Order {
	type key struct {
		subject, targets string
		isOneShot        bool
	}
	highest := map[key]*Order{}
	for order := range l.iterateOrders(func(*store.Entry) bool { return true }) {
		orderKey := key{order.Subject, strings.Join(order.Targets, "\n"), order.IsOneShot}
		if other := highest[orderKey]; !order.isSealAwaited && (other == nil || order.Rank.IsAbove(other.Rank)) {
			highest[orderKey] = order
		}
	}
	return slices.Collect(maps.Values(highest))
}

// LoadPayload sets the Payload or the Unavailable of order, if the log has it, without verifying it.
// It is safe for concurrent use.
func (l *Log) LoadPayload(order *Order) error {
	entry, isStored := l.snapshot.Store.FindEntry(order.Rank.ID)
	if !isStored {
		return nil
	}
	payload, err := l.snapshot.Store.ReadExpandedPayload(entry.Sequence)
	switch order.Payload = payload; {
	case errors.Is(err, record.ErrInvalidCompression):
		order.Unavailable = client.PayloadMalformed
	case errors.Is(err, store.ErrPruned):
		order.Unavailable = client.PayloadPruned
	case errors.Is(err, store.ErrDamaged):
		order.Unavailable = client.PayloadDamaged
	default:
		return err
	}
	return nil
}
