package reconcile

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxCachedBodies limits the bodies whose pieces are cached.
	maxCachedBodies = 8
	pieceCacheTime  = 30 * time.Second
)

type cachedBody struct {
	id        record.OrderID
	pieces    [][]byte
	expiresAt time.Duration
}

// handleQuery answers from the index alone. A query over its budget is dropped, and times out at its sender.
func (r *Reconciler) handleQuery(now time.Duration, p *partner, body []byte) error {
	q, err := DecodeQuery(body)
	if err != nil {
		return err
	}
	if !r.admitClient(now, p, len(body)) || !p.service.queryBudget.Take(now, 1) {
		return nil
	}
	answer := Answer{Salt: q.Salt, Ranges: make([]RangeAnswer, len(q.Ranges))}
	remaining := q.EntryLimit
	if p.service.isRateLimited {
		remaining = min(remaining, minEntryLimit)
	}
	for index := range q.Ranges {
		asked := &q.Ranges[index]
		if asked.IsList && asked.Keys.From.IssuedAt < p.service.neededFrom {
			asked.Keys.From = orderset.Key{IssuedAt: p.service.neededFrom}
		}
		answer.Ranges[index] = answerRange(r.orderSet.Index(), q.Salt, asked, remaining)
		remaining -= len(answer.Ranges[index].Entries)
	}
	r.respond(now, p, link.Message{Kind: KindAnswer, Body: answer.Encode()})
	return nil
}

func answerRange(index *orderset.Index, salt uint32, asked *QueryRange, entryLimit int) RangeAnswer {
	var result RangeAnswer
	if asked.IsList {
		if len(asked.ShortIDs) == 0 {
			result.Entries = slices.Grow(result.Entries, min(index.Summarize(asked.Keys).Count, entryLimit))
		}
		for entry := range index.Descending(asked.Keys) {
			isKnown := len(asked.ShortIDs) > 0 && slices.Contains(asked.ShortIDs, computeShortID(salt, &entry.ID))
			if !isKnown && !result.addEntry(entry, entryLimit) {
				break
			}
		}
		return result
	}
	summary := index.Summarize(asked.Keys)
	if computeFingerprint(salt, summary) == asked.Fingerprint {
		return result
	}
	// The checksums only suggest which order is missing; the fingerprint of the rest confirms it.
	if entry, found := index.FindByChecksum(summary.Checksum() - asked.Checksum); found && asked.Keys.Contains(entry.Key()) {
		rest := summary
		if rest.Remove(&entry.ID); computeFingerprint(salt, rest) == asked.Fingerprint {
			result.addEntry(&entry, entryLimit)
			return result
		}
	}
	return RangeAnswer{Outcome: OutcomeDifferent, Count: summary.Count}
}

// addEntry lists entry if its body can be served. It returns false if the limit has been reached.
func (a *RangeAnswer) addEntry(entry *orderset.Entry, entryLimit int) bool {
	if entry.Pruned {
		return true
	}
	if len(a.Entries) == entryLimit {
		a.Outcome = OutcomeTruncated
		return false
	}
	a.Entries = append(a.Entries, ListedEntry{ID: entry.ID, IssuedAt: entry.IssuedAt, PayloadSize: int(entry.PayloadSize)})
	return true
}

func (r *Reconciler) handleRequest(now time.Duration, p *partner, body []byte) error {
	request, err := DecodeRequest(body)
	if err != nil {
		return err
	}
	if !r.admitClient(now, p, len(body)) || !p.service.itemBudget.Take(now, float64(len(request.Items)+1)) {
		return nil
	}
	room := r.computeQueueRoom(p)
	var refusals [2][]byte
	for index, item := range request.Items {
		tag, reason := request.FirstTag+uint16(index), refusalBusy
		if entry, found := r.orderSet.Index().Find(item.ID); !found || entry.IssuedAt < p.service.neededFrom {
			reason = refusalNotHeld
		} else if room > 0 && r.mayServeOrders(now, p.service) {
			var message link.Message
			if message, reason = r.buildResponse(now, tag, item); message.Body != nil && r.respond(now, p, message) {
				room -= len(message.Body) + len(message.Tail)
				continue
			}
		}
		refusals[reason] = binary.BigEndian.AppendUint16(refusals[reason], tag)
	}
	for reason, tags := range refusals {
		if len(tags) > 0 {
			r.respond(now, p, link.Message{Kind: KindRefusal, Body: []byte{byte(reason)}, Tail: tags})
		}
	}
	return nil
}

// buildResponse returns the message that answers item, or a message without a body and the reason.
func (r *Reconciler) buildResponse(now time.Duration, tag uint16, item RequestItem) (link.Message, byte) {
	head := binary.BigEndian.AppendUint16(nil, tag)
	if item.IsPiece {
		pieces, reason := r.loadPieces(now, item.ID)
		if item.Value >= len(pieces) {
			return link.Message{}, reason
		}
		return link.Message{Kind: KindPiece, Key: uint64(tag), OrderPrefix: item.ID.Prefix(), Body: binary.AppendUvarint(head, uint64(item.Value)), Tail: pieces[item.Value]}, refusalBusy
	}
	envelope, payload, err := r.orderSet.Load(item.ID)
	if err != nil {
		r.wakeAt(now) // the order set may have dropped the order
		return link.Message{}, refusalNotHeld
	}
	message := link.Message{Kind: KindOrder, Key: uint64(tag), OrderPrefix: item.ID.Prefix(), Body: binary.AppendUvarint(head, uint64(len(envelope))), Tail: envelope}
	if len(payload) > 0 && len(payload) <= item.Value {
		message.Body, message.Tail = append(message.Body, envelope...), payload
	}
	return message, refusalBusy
}

// loadPieces returns the data pieces of a held order, or nil and the reason.
func (r *Reconciler) loadPieces(now time.Duration, id record.OrderID) ([][]byte, byte) {
	s := &r.server
	body := cachedBody{id: id, expiresAt: now + pieceCacheTime}
	if index := slices.IndexFunc(s.cachedBodies, func(other cachedBody) bool { return other.id == id }); index >= 0 {
		body.pieces = s.cachedBodies[index].pieces
		s.cachedBodies = slices.Delete(s.cachedBodies, index, index+1)
	} else if !s.encodeBudget.Take(now, 1) {
		return nil, refusalBusy
	} else if body.pieces = r.encodeDataPieces(id); body.pieces == nil {
		return nil, refusalNotHeld
	}
	if len(s.cachedBodies) == maxCachedBodies {
		s.cachedBodies = slices.Delete(s.cachedBodies, 0, 1)
	}
	s.cachedBodies = append(s.cachedBodies, body)
	r.wakeAt(body.expiresAt)
	return body.pieces, refusalNotHeld
}

// encodeDataPieces returns nil if the order has no readable out-of-line body.
func (r *Reconciler) encodeDataPieces(id record.OrderID) [][]byte {
	encoded, payload, err := r.orderSet.Load(id)
	if err != nil || payload == nil {
		return nil
	}
	envelope, err := record.DecodeEnvelope(r.orderSet.Chain().NetworkID(), encoded)
	if err != nil {
		return nil
	}
	commitment := envelope.Header().Body
	pieces, err := r.config.EncodePieces(commitment, payload)
	if err != nil {
		return nil
	}
	return pieces[:commitment.DataShardCount()]
}

func (r *Reconciler) expirePieceCache(now time.Duration) {
	s := &r.server
	for len(s.cachedBodies) > 0 && r.isDue(now, s.cachedBodies[0].expiresAt) {
		s.cachedBodies = slices.Delete(s.cachedBodies, 0, 1)
	}
}

func (r *Reconciler) handleCancel(now time.Duration, p *partner, body []byte) error {
	tags, err := decodeTags(wire.NewReader(body))
	// A cancellation searches the link's queue, so it costs more of the budget than an item.
	const cancelCost = 16
	if err != nil || p.service == nil || !p.service.itemBudget.Take(now, float64(cancelCost*len(tags))) {
		return err
	}
	for _, tag := range tags {
		p.link.Cancel(KindOrder, uint64(tag))
		p.link.Cancel(KindPiece, uint64(tag))
	}
	return nil
}
