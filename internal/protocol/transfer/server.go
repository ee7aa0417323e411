package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxClientJobs limits the requests of one neighbor that wait for the disk, and maxReadBytes the size of
	// the orders that are being read for all neighbors.
	maxClientJobs = maxSourceRequests
	maxReadBytes  = 4 << 20
	// maxCutThroughJobs limits the requests of one neighbor for one body that this peer is still receiving.
	maxCutThroughJobs = 16
)

// job is a request of a neighbor, or a push to it.
type job struct {
	RequestItem
	neighbor  *neighbor
	tag       uint16
	priority  link.Priority
	expiresAt time.Duration
	sentCount int
	// isOldHead means that the order is from before the retention window.
	isOldHead bool
	// inlinePayloadSize is 0 for an order with a body.
	inlinePayloadSize int
	// queuedAt is when it began to wait for the disk.
	queuedAt time.Duration
	// isLoaded is set once the order has been read. order is nil if that has failed.
	isLoaded bool
	order    *cachedOrder
}

// handleRequest sends no refusal. What is not held or is over a limit times out, and is asked of another source.
func (t *Transfer) handleRequest(now time.Duration, n *neighbor, body []byte) error {
	message, err := DecodeRequest(body)
	if err != nil || slices.Contains(n.recentFirstTags[:], message.FirstTag) { // a copy
		return err
	}
	copy(n.recentFirstTags[1:], n.recentFirstTags[:])
	n.recentFirstTags[0] = message.FirstTag
	if !n.itemBudget.Take(now, float64(len(message.Items))) {
		return nil
	}
	n.link.RecordRequest()
	t.refundExpired(n)
	n.heldRange, n.isRationed = t.config.GetHeldRange(n.link), t.config.HasBetterSources(now, n.link)
	if slices.ContainsFunc(message.Items, func(item RequestItem) bool { return !item.IsLive }) {
		t.server.catchUpClientCount, t.server.isUplinkClaimed = t.countCatchUpClients(n)
	}
	isServed, expiresAt := false, t.computeExpiry(now, message.Lifetime)
	for index, asked := range message.Items {
		j := &job{RequestItem: asked, neighbor: n, tag: message.FirstTag + uint16(index), expiresAt: expiresAt}
		// Its client asks for copies because responses are late, and they would be later still.
		j.IsRepeated = j.IsRepeated && !t.config.Endpoint.IsUplinkOverloaded()
		if t.startJob(now, j) {
			isServed = true
			t.recordDependence(j)
		}
	}
	if isServed {
		n.activeUntil = now + clientIdleTimeout + 4*n.link.RetransmitTimeout()
	}
	// A leech would otherwise keep its link, and its share of a busy downlink, as long as the ration serves one item.
	isForeign := func(item RequestItem) bool { return !t.recent.isForwarded(item.Prefix) }
	if n.isRationed && (!isServed || t.config.Endpoint.IsDownlinkBusy() && slices.ContainsFunc(message.Items, isForeign)) {
		n.link.ChargeWaste(len(body))
	}
	return nil
}

// computeExpiry extends the lifetime of a response by a short queue on this peer's uplink, which a client cannot know.
func (t *Transfer) computeExpiry(now, lifetime time.Duration) time.Duration {
	return now + lifetime + t.getAccess().Uplink.ComputeTransmitTime(minServeQueueBytes)
}

// startJob reports whether j is within the limits of its client.
func (t *Transfer) startJob(now time.Duration, j *job) bool {
	// Such a client learns of the order from a checkpoint, and asks again at once after each refusal of its envelope.
	if t.isUnsupported(j.neighbor, j.Prefix) {
		return false
	}
	if it := t.missing.byPrefix[j.Prefix]; it != nil && it.order != nil && j.ID == nil {
		isAdmitted := t.admitJob(now, j, it.order.Header().IssuedAt)
		if isAdmitted {
			t.serveIncomplete(now, j, it)
		}
		return isAdmitted
	}
	id, _ := t.config.OrderSet.FindByPrefix(j.Prefix)
	if j.ID != nil {
		id = *j.ID
	}
	entry, isHeld := t.config.OrderSet.Index().Find(id)
	if !isHeld {
		return t.serveChainData(now, j)
	}
	if entry.Pruned && t.config.OnPrunedOrderRequested != nil {
		prunedEntry := entry // Only this copy escapes to the heap.
		t.config.OnPrunedOrderRequested(now, j.neighbor.link, &prunedEntry)
	}
	n, readSize := j.neighbor, int(entry.PayloadSize)+envelopeOverhead
	if len(n.jobs) >= maxClientJobs || !t.admitJob(now, j, entry.IssuedAt) {
		return false
	}
	if !t.admitUpload(now, j, int(entry.PayloadSize)) {
		return true
	}
	if t.server.cache.use(now, id) == nil && !t.admitRead(now, j, readSize) {
		return false
	}
	if entry.PayloadSize <= record.MaxInlinePayloadSize {
		j.inlinePayloadSize = int(entry.PayloadSize)
	}
	n.jobs, j.queuedAt = append(n.jobs, j), now
	t.server.readBytes += readSize
	t.loadOrder(now, id, func(now time.Duration, order *cachedOrder) {
		t.server.readBytes -= readSize
		j.isLoaded, j.order = true, order
		t.serveLoaded(now, n)
	})
	return true
}

// serveLoaded answers the jobs of n in order within each priority, since the client takes a gap for a loss.
func (t *Transfer) serveLoaded(now time.Duration, n *neighbor) {
	var isWaiting [link.PriorityCatchUp + 1]bool
	n.jobs = slices.DeleteFunc(n.jobs, func(j *job) bool {
		isWaiting[j.priority] = isWaiting[j.priority] || !j.isLoaded
		if !isWaiting[j.priority] && j.order != nil {
			j.expiresAt += now - j.queuedAt // Otherwise each read that outlasts the lifetime would be in vain.
			t.serveOrder(now, j, j.order)
		}
		return !isWaiting[j.priority]
	})
}

func (t *Transfer) serveOrder(now time.Duration, j *job, order *cachedOrder) {
	if !j.Form.IsBody() {
		j.sendEnvelope(Offer{Prefix: j.Prefix, Age: t.recent.getAge(now, j.Prefix)}, order.envelope, j.countCopies())
		t.chargeEnvelope(now, j, dataHeaderSize+len(order.envelope), j.inlinePayloadSize)
		return
	}
	for _, index := range t.listIndexes(j) {
		if order.commitment == nil || j.sentCount == j.Count || !t.hasRoom(now, j) {
			return
		}
		if data := t.loadPiece(now, order, j.Form, index); data != nil {
			t.sendPiece(now, j, index, data)
		}
	}
}

// serveIncomplete answers a request for an order whose body this peer is still receiving.
func (t *Transfer) serveIncomplete(now time.Duration, j *job, it *item) {
	if !j.Form.IsBody() {
		if t.config.OrderSet.Chain().ContainsSigners(it.order) {
			j.sendEnvelope(Offer{Prefix: it.prefix, Age: it.getAge(now), IsPartial: true}, it.order.Encode(), j.countCopies())
			t.chargeJob(now, j, len(it.order.Encode()))
		}
		return
	}
	jobCount := 0
	it.jobs = slices.DeleteFunc(it.jobs, func(other *job) bool { return other.isFinished(now) && !other.isPush() })
	for _, other := range it.jobs {
		if other.neighbor != j.neighbor {
			continue
		}
		if jobCount++; other.isPush() { // The request may have crossed the pushed pieces.
			j.Indexes.retainAll(&other.Indexes)
		}
	}
	if jobCount >= maxCutThroughJobs || !it.isLive {
		return
	}
	it.jobs = append(it.jobs, j)
	for _, index := range t.listIndexes(j) {
		t.forwardPieceTo(now, j, it.body, index)
	}
}

func (j *job) countCopies() int {
	if j.IsRepeated {
		return 1
	}
	return 0
}

func (j *job) isPush() bool { return j.tag == 0 }

func (j *job) isFinished(now time.Duration) bool { return j.sentCount == j.Count || now > j.expiresAt }

// forwardPiece passes on a piece that has just been verified.
func (t *Transfer) forwardPiece(now time.Duration, it *item, index int) {
	receivers := make([]*neighbor, 0, 32)
	for _, j := range it.jobs {
		switch {
		case !j.Indexes.contains(index) || j.isFinished(now):
		case slices.Contains(receivers, j.neighbor):
			j.Indexes.remove(index) // finishJobs would send it again.
		default:
			receivers = append(receivers, j.neighbor)
			t.forwardPieceTo(now, j, it.body, index)
		}
	}
}

func (t *Transfer) forwardPieceTo(now time.Duration, j *job, body *partialBody, index int) {
	isProven := body != nil && body.form == FormProvenShards && body.held.contains(index)
	if !isProven || j.Form == FormCompactShards || j.isFinished(now) || !t.hasRoom(now, j) {
		return
	}
	data := body.pieces[index]
	if j.Form == FormShards {
		data = data[:body.shardLength]
	}
	t.sendPiece(now, j, index, data)
}

// finishJobs sends the rest of what jobs have asked for, now that the body is complete.
func (t *Transfer) finishJobs(now time.Duration, jobs []*job, write orderset.Write) {
	for _, j := range jobs {
		if !j.isFinished(now) {
			t.serveOrder(now, j, t.server.cache.addWrite(now, write))
		}
	}
}

func (t *Transfer) sendPiece(now time.Duration, j *job, index int, data []byte) {
	if j.priority == link.PriorityBody {
		j.neighbor.link.SetBodyPublicationTime(now - t.recent.getAge(now, j.Prefix))
	}
	j.send(Piece{Prefix: j.Prefix, Tag: j.tag, Sequence: j.sentCount, Index: index, Data: data}.BuildMessage(), 0)
	j.sentCount++
	j.Indexes.remove(index)
	t.chargeJob(now, j, dataHeaderSize+len(data))
}

func (j *job) sendEnvelope(offer Offer, envelope []byte, copies int) {
	for _, part := range j.listParts(offer, envelope) {
		j.send(part.BuildMessage(), copies)
	}
}

// listParts returns the parts of envelope that the client of j lacks.
func (j *job) listParts(offer Offer, envelope []byte) (missing []EnvelopePart) {
	parts := [][]byte{envelope}
	if j.Form == FormEnvelopeParts && len(envelope)+dataHeaderSize+wrapperAllowance > j.neighbor.link.MaxUnfragmentedSize() {
		parts = SplitEnvelope(envelope)
	}
	for index, data := range parts {
		if len(parts) == 1 || j.HeldParts>>index&1 == 0 || j.HeldParts>>len(parts) != 0 {
			missing = append(missing, EnvelopePart{Offer: offer, Tag: j.tag, Index: index, LastIndex: len(parts) - 1, Data: data})
		}
	}
	return missing
}

func (j *job) send(message link.Message, copies int) {
	message.Priority, message.ExpiresAt, message.Unreliable, message.Copies = j.priority, j.expiresAt, true, copies
	message.Yields = j.isPush() // A requested order is older than a pushed one.
	j.neighbor.link.Send(message)
}
