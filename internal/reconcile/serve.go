package reconcile

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/ledger"
	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/internal/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// The responses that wait for the uplink may amount to serveQueueTime of it, within these bounds.
	// Clients share that evenly; one that asks for more is refused as busy and asks elsewhere.
	serveQueueTime      = 2 * time.Second
	minServeQueueBytes  = 8 << 10
	maxServeQueueBytes  = 3 << 20
	maxClientQueueBytes = 896 << 10
	// maxServedClients limits the links with queued responses.
	maxServedClients = 32

	// A client may ask for queryRate queries and for itemRate items or cancellations a second, with bursts of
	// two seconds. What it receives over time is limited to repeatFactor times the size of the window for each
	// repeatPeriod, so a client that requests everything repeatedly gets little more than one that needs it.
	queryRate    = 25
	itemRate     = 4000
	repeatFactor = 1.5
	repeatPeriod = time.Hour

	// Short responses overtake bodies, up to expressShare of the uplink for one client and
	// totalExpressShare for all. So a lost live order is repaired at once on a link that is full.
	expressShare      = 0.01
	totalExpressShare = 0.1
	expressBurstBytes = 4 << 10

	// servedLinger is how long after its last message a client counts as catching up, plus a few round trips.
	servedLinger = 3 * time.Second

	// maxCachedBodies limits the bodies whose pieces are cached, and encodeRate the encodings a second.
	maxCachedBodies = 8
	pieceCacheTime  = 30 * time.Second
	encodeRate      = 4
)

// server holds the limits that all clients share.
type server struct {
	queueLimit    int
	expressBudget wire.Budget
	encodeBudget  wire.Budget
	cachedBodies  []cachedBody // least recently used first
}

type cachedBody struct {
	id        record.OrderID
	pieces    [][]byte
	expiresAt time.Duration
}

func newServer(class record.LinkClass) server {
	return server{
		queueLimit:    min(max(computeBytesIn(serveQueueTime, class.UplinkKbit), minServeQueueBytes), maxServeQueueBytes),
		expressBudget: wire.NewBudget(totalExpressShare*link.ConvertToBytesPerSecond(class.UplinkKbit), 4*expressBurstBytes),
		encodeBudget:  wire.NewBudget(encodeRate, 2*encodeRate),
	}
}

// service holds the budgets of one client. It is created at the client's first query or request.
type service struct {
	queryBudget, itemBudget, expressBudget wire.Budget
	servedCount                            float64 // whole orders since periodStart, pieces as fractions
	periodStart                            time.Duration
}

func (r *Reconciler) startService(now time.Duration, p *partner) *service {
	if p.service == nil {
		p.service = &service{
			queryBudget: wire.NewBudget(queryRate, 2*queryRate), itemBudget: wire.NewBudget(itemRate, 2*itemRate),
			expressBudget: wire.NewBudget(expressShare*link.ConvertToBytesPerSecond(r.config.Link.UplinkKbit), expressBurstBytes),
			periodStart:   now,
		}
	}
	p.isServed, p.servedUntil = true, now+servedLinger+4*p.link.RetransmitTimeout()
	r.wakeAt(p.servedUntil)
	return p.service
}

// respond queues a response, at the priority of small orders if it is short and the express budgets allow.
func (r *Reconciler) respond(now time.Duration, p *partner, message link.Message) bool {
	size := float64(len(message.Body) + len(message.Tail))
	message.Priority = link.PriorityCatchUp
	if size <= expressBurstBytes/2 && r.server.expressBudget.Available(now) >= size && p.service.expressBudget.Take(now, size) {
		r.server.expressBudget.Charge(now, size)
		message.Priority = link.PriorityOrder
	}
	r.progress.servedBytes += int64(size)
	return p.link.Send(message)
}

// computeQueueRoom returns the bytes that may be added to the queue of client. An idle client can always
// be sent one message, unless maxServedClients others are waiting.
func (r *Reconciler) computeQueueRoom(client *partner) int {
	otherCount, otherBytes := 0, 0
	for l, p := range r.partners.All() {
		if queued := l.QueuedBytes(link.PriorityCatchUp); queued > 0 && p != client {
			otherCount, otherBytes = otherCount+1, otherBytes+queued
		}
	}
	if otherCount >= maxServedClients {
		return 0
	}
	// Unacknowledged bytes count as queued, so the round trip adds to the share.
	share := r.server.queueLimit + computeBytesIn(2*client.link.MinRoundTrip(), r.config.Link.UplinkKbit)
	share = min(max(share/(otherCount+1), share/2-otherBytes), maxClientQueueBytes)
	return max(share, 1) - client.link.QueuedBytes(link.PriorityCatchUp)
}

// handleQuery answers from the index alone. A query over its budget is dropped, and times out at its sender.
func (r *Reconciler) handleQuery(now time.Duration, p *partner, body []byte) error {
	q, err := DecodeQuery(body)
	if err != nil {
		return err
	}
	if !r.startService(now, p).queryBudget.Take(now, 1) || p.link.QueuedBytes(link.PriorityCatchUp) > r.server.queueLimit+link.MaxMessageSize {
		return nil
	}
	answer := Answer{Salt: q.Salt, Ranges: make([]RangeAnswer, len(q.Ranges))}
	remaining := q.EntryLimit
	for index := range q.Ranges {
		answer.Ranges[index] = answerRange(r.ledger.Index(), q.Salt, &q.Ranges[index], remaining)
		remaining -= len(answer.Ranges[index].Entries)
	}
	r.respond(now, p, link.Message{Kind: KindAnswer, Body: answer.Encode()})
	return nil
}

func answerRange(index *ledger.Index, salt uint32, asked *QueryRange, entryLimit int) RangeAnswer {
	var result RangeAnswer
	if asked.IsList {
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
func (a *RangeAnswer) addEntry(entry *ledger.Entry, entryLimit int) bool {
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
	client := r.startService(now, p)
	if !client.itemBudget.Take(now, float64(len(request.Items)+1)) {
		return nil
	}
	if now-client.periodStart > repeatPeriod {
		client.servedCount, client.periodStart = 0, now
	}
	window := ledger.Range{From: ledger.Key{IssuedAt: r.ledger.WindowStart()}, To: ledger.MaxKey}
	servedLimit := repeatFactor*float64(r.ledger.Index().Summarize(window).Count) + MaxRequestItems
	room := r.computeQueueRoom(p)
	var refusals [2][]byte
	for index, item := range request.Items {
		tag, reason := request.FirstTag+uint16(index), refusalBusy
		if room > 0 && client.servedCount < servedLimit {
			var message link.Message
			if message, reason = r.buildResponse(now, tag, item); message.Body != nil && r.respond(now, p, message) {
				room -= len(message.Body) + len(message.Tail)
				client.servedCount += item.getWeight()
				continue
			}
		}
		refusals[reason] = binary.BigEndian.AppendUint16(refusals[reason], tag)
	}
	for reason, tags := range refusals {
		if len(tags) > 0 && p.link.QueuedBytes(link.PriorityCatchUp) <= r.server.queueLimit+link.MaxMessageSize {
			r.respond(now, p, link.Message{Kind: KindRefusal, Body: []byte{byte(reason)}, Tail: tags})
		}
	}
	return nil
}

// getWeight returns the share of an order that item stands for, at least.
func (item *RequestItem) getWeight() float64 {
	if item.IsPiece {
		return 1.0 / maxPieceCount
	}
	return 1
}

// buildResponse returns the message that answers item, or a message without a body and the reason.
func (r *Reconciler) buildResponse(now time.Duration, tag uint16, item RequestItem) (link.Message, byte) {
	head := binary.BigEndian.AppendUint16(nil, tag)
	if item.IsPiece {
		pieces, reason := r.loadPieces(now, item.ID)
		if item.Value >= len(pieces) {
			return link.Message{}, reason
		}
		return link.Message{Kind: KindPiece, Key: uint64(tag), Body: binary.AppendUvarint(head, uint64(item.Value)), Tail: pieces[item.Value]}, refusalBusy
	}
	envelope, payload, err := r.ledger.Load(item.ID)
	if err != nil {
		return link.Message{}, refusalNotHeld
	}
	message := link.Message{Kind: KindOrder, Key: uint64(tag), Body: binary.AppendUvarint(head, uint64(len(envelope))), Tail: envelope}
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
	} else if !r.ledger.Contains(id) {
		return nil, refusalNotHeld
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
	encoded, payload, err := r.ledger.Load(id)
	if err != nil || payload == nil {
		return nil
	}
	envelope, err := record.DecodeEnvelope(r.ledger.Chain().NetworkID(), encoded)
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
