package transfer

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// minChainSourceCount sources are asked at once for chain data, at any load.
const minChainSourceCount = 2

// ChainStore holds the rotations and seal pages that live orders wait for. They are fetched like envelopes, so that
// they share the credit and the ranking of sources. A key is a hash, which no neighbor can make an order's ID prefix.
type ChainStore interface {
	// FindData returns the data with the given key, or nil.
	FindData(key uint64) []byte
	// AcceptData takes unverified data. The error wraps wire.ErrMisbehavior if data is provably false.
	AcceptData(now time.Duration, l *link.Link, key uint64, data []byte) (isAccepted bool, err error)
}

func (it *item) isChainData() bool { return it.chainDataSize > 0 }

// AddChainOffer records that l holds chain data of about size bytes, which this peer needs. Repeating it has no effect.
func (t *Transfer) AddChainOffer(now time.Duration, l *link.Link, key uint64, size int) {
	n, it := t.byLink.Get(l), t.missing.byPrefix[key]
	if n == nil || it != nil && it.order != nil {
		return
	}
	if it != nil && !it.isChainData() { // A neighbor has passed it off as an order.
		t.removeItem(it)
		it = nil
	}
	if it == nil {
		it = t.addItem(now, &item{prefix: key, chainDataSize: size, isLive: true, readyAt: now})
		it.publishedAt, it.neededSince = now, now-headerDeadline
		t.requeueItem(it)
	}
	it.addHolder(n, claimOffer)
	t.wakeAt(now)
}

// serveChainItems needs no credit, since the envelopes that hold it are useless without the chain.
func (p *pass) serveChainItems() {
	for _, it := range p.missing.queues[stageLiveHeader] {
		if !it.isChainData() || !p.isCredible(p.now, it) {
			continue
		}
		for range minChainSourceCount - it.countDueRequests() {
			if xCS && it.countDueRequests() > 0 && p.now < p.window.backlogUntil {
				break
			}
			p.addHeaderRequest(it)
		}
	}
}

func (t *Transfer) handleChainPart(now time.Duration, n *neighbor, message []byte) error {
	part, err := DecodeEnvelopePart(message)
	if err != nil {
		return err
	}
	defer t.timeLateResponse(now, n, part.Tag)
	it := t.missing.byPrefix[part.Prefix]
	switch {
	case it == nil || !it.isChainData() || it.findHolder(n) == nil || !it.findHolder(n).wasRequested:
		n.chargeRefusal(now, len(message))
		return nil
	case part.LastIndex == 0:
		return t.acceptChainData(now, it, delivery{sender: n, tag: part.Tag, envelope: part.Data})
	}
	return t.addPart(now, it, n, part)
}

// acceptChainData returns an error only if the data proves its sender dishonest.
func (t *Transfer) acceptChainData(now time.Duration, it *item, d delivery) error {
	isAccepted, err := t.config.Chain.AcceptData(now, d.sender.link, it.prefix, d.envelope)
	switch {
	case t.missing.byPrefix[it.prefix] != it: // HandleChainChanged has removed it.
	case isAccepted:
		t.removeItem(it)
	case d.isMixed:
		t.disputeParts(now, it)
		return nil
	default:
		t.withdrawClaim(now, it, d.sender)
	}
	t.wakeAt(now)
	return err
}

// removeHeldChainData ends the fetch of what has arrived in another way.
func (t *Transfer) removeHeldChainData() {
	for _, it := range slices.Clone(t.missing.queues[stageLiveHeader]) {
		if it.isChainData() && t.config.Chain.FindData(it.prefix) != nil {
			t.removeItem(it)
		}
	}
}

// serveChainData reports whether j asks for chain data, within the limits of its client.
func (t *Transfer) serveChainData(now time.Duration, j *job) bool {
	data := t.config.Chain.FindData(j.Prefix)
	if data == nil || len(data) > maxPartCount*compactSize || j.Form.IsBody() ||
		!t.admitJob(now, j, t.config.OrderSet.NewestIssuedAt()) {
		return false
	}
	for _, part := range j.listParts(Offer{Prefix: j.Prefix}, data) {
		message := part.BuildMessage()
		message.Kind, message.OrderPrefix = KindChainPart, 0
		j.send(message, j.countCopies())
	}
	t.chargeJob(now, j, dataHeaderSize+len(data))
	return true
}
