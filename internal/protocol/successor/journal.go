package successor

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// JournalPrefix and an order ID are the key of a saved header.
	JournalPrefix = "h/"
	// ReleasedStateName is the state in which the releases without a journal saved the headers.
	ReleasedStateName = "successors"
	saveRetryInterval = time.Second
)

// The flags of a saved header.
const (
	oneShotFlag = 1 << iota
	tombstoneFlag
	mayHaveRunFlag
)

func (h *pendingHeader) getJournalKey() string { return JournalPrefix + h.ID.String() }

func (h *pendingHeader) encode() []byte {
	flags := wire.EncodeFlags(h.OneShot, h.Tombstone, h.mayHaveRun)
	encoded := binary.BigEndian.AppendUint64(append(h.ID[:len(h.ID):len(h.ID)], flags), h.generationTag)
	for _, field := range []int64{int64(h.Generation), int64(h.PayloadSize), h.IssuedAt, h.ExpiresAt, h.Version} {
		encoded = binary.AppendUvarint(encoded, uint64(field))
	}
	return wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(encoded, []byte(h.Subject.String())), []byte(h.Targets.Encode()))
}

func decodeHeader(encoded []byte) (*pendingHeader, error) {
	reader, h := wire.NewReader(encoded), &pendingHeader{isWritten: true, isSaved: true}
	copy(h.ID[:], reader.Bytes(len(h.ID)))
	flags := reader.Byte()
	h.OneShot, h.Tombstone, h.generationTag = flags&oneShotFlag != 0, flags&tombstoneFlag != 0, reader.Uint64()
	h.mayHaveRun = flags&mayHaveRunFlag != 0
	h.Generation, h.PayloadSize = uint32(reader.Count(record.MaxGeneration)), uint32(reader.Count(record.MaxPayloadSize))
	h.IssuedAt, h.ExpiresAt, h.Version = int64(reader.Uvarint()), int64(reader.Uvarint()), int64(reader.Uvarint())
	h.Subject = orderset.NewSubject(string(reader.LengthPrefixed()))
	h.Targets = orderset.DecodeTargetSet(string(reader.LengthPrefixed()))
	return h, reader.Err()
}

// IsWriteHeld reports whether order must not reach the log yet, because a crash would forget its successor.
// A successor that was accepted before order is written no later than it.
func (t *Tracker) IsWriteHeld(order *record.VerifiedOrder) bool {
	entry := orderset.NewEntry(order)
	return t.getOwnScope().Includes(&entry) && slices.ContainsFunc(t.pending.bySubject[entry.Subject], func(header *pendingHeader) bool {
		return header.CanSupersede(&entry) && t.needsSave(header) && t.isValid(&header.Entry)
	})
}

// needsSave excludes a header whose order is about to reach the log anyway.
func (t *Tracker) needsSave(header *pendingHeader) bool {
	return header.isOwn && !header.isSaved &&
		(header.hasQueuedPredecessor || t.config.OrderSet.AreWritesDelayed() || !t.config.OrderSet.Contains(header.ID))
}

// HandleShutdown saves the unsaved headers at once.
func (t *Tracker) HandleShutdown(now time.Duration) {
	t.pending.saveAt = now
	t.saveHeaders(now)
}

func (t *Tracker) saveHeaders(now time.Duration) {
	p := &t.pending
	if len(p.unwritten) > 0 && now < p.saveAt {
		t.wakeAt(p.saveAt)
		return
	}
	var headers []*pendingHeader
	var writes []wire.JournalWrite
	p.unwritten = slices.DeleteFunc(p.unwritten, func(header *pendingHeader) bool {
		if !t.needsSave(header) {
			return !header.isOwn
		}
		header.isWritten = true
		headers, writes = append(headers, header), append(writes, wire.JournalWrite{Key: header.getJournalKey(), Value: header.encode()})
		return true
	})
	if len(writes) > 0 {
		t.config.WriteJournal(func(now time.Duration, err error) { t.handleSaved(now, headers, err) }, writes...)
	}
}

func (t *Tracker) handleSaved(now time.Duration, headers []*pendingHeader, err error) {
	if err != nil {
		t.pending.unwritten, t.pending.saveAt = append(t.pending.unwritten, headers...), now+saveRetryInterval
		t.wakeAt(t.pending.saveAt)
		return
	}
	for _, header := range headers {
		header.isSaved = true
	}
	if t.hasReleasedState {
		t.hasReleasedState = false
		t.config.RemoveReleasedState()
	}
	t.config.OnSaved(now)
}

// releaseHeader ends isOwn. A failed deletion leaves a header that the next start finds redundant.
func (t *Tracker) releaseHeader(header *pendingHeader) {
	if header.isWritten {
		t.config.WriteJournal(nil, wire.JournalWrite{Key: header.getJournalKey()})
	}
	header.isOwn, header.isWritten = false, false
}

func decodeJournal(journal map[string][]byte) (headers []*pendingHeader) {
	for _, key := range slices.Sorted(maps.Keys(journal)) {
		if !strings.HasPrefix(key, JournalPrefix) {
			continue
		}
		if header, err := decodeHeader(journal[key]); err == nil {
			headers = append(headers, header)
		}
	}
	return headers
}

func (t *Tracker) restoreHeaders(now time.Duration, journal map[string][]byte, releasedState []byte) {
	t.pending.saveAt = now
	orders := t.config.OrderSet
	for _, header := range append(decodeJournal(journal), t.decodeReleasedState(releasedState)...) {
		header.verifiedAt = now
		if t.IsHeaderKnown(header.ID.Prefix()) || !t.getOwnScope().Includes(&header.Entry) ||
			header.IssuedAt < orders.WindowStart() && !orders.IsKept(&header.Entry) {
			t.releaseHeader(header)
		} else {
			t.insertHeader(header)
		}
	}
	if t.hasReleasedState = len(releasedState) > 0; t.hasReleasedState && len(t.pending.unwritten) == 0 {
		t.hasReleasedState = false
		t.config.RemoveReleasedState()
	}
	t.HandleChainChanged(now)
}

// decodeReleasedState returns the headers whose subjects, of which that state has only a hash, have an order in the log.
// The sender of any other order names its successors again.
func (t *Tracker) decodeReleasedState(encoded []byte) (headers []*pendingHeader) {
	reader, subjects := wire.NewReader(encoded), map[uint64]orderset.Subject{}
	if reader.Byte() != 1 || reader.Len() == 0 {
		return nil
	}
	for _, subject := range t.config.OrderSet.Index().ListSubjects(t.getOwnScope()) {
		hash := sha256.Sum256([]byte(subject.String()))
		subjects[binary.BigEndian.Uint64(hash[:])] = subject
	}
	for reader.Len() > 0 {
		h := &pendingHeader{}
		copy(h.ID[:], reader.Bytes(len(h.ID)))
		h.Generation, h.generationTag, h.IssuedAt = uint32(reader.Count(record.MaxGeneration)), reader.Uint64(), int64(reader.Uint64())
		subject, isFound := subjects[reader.Uint64()]
		h.Subject = subject
		if h.Targets = orderset.DecodeTargetSet(string(reader.LengthPrefixed())); isFound && reader.Err() == nil {
			headers = append(headers, h)
		}
	}
	return headers
}
