package hostile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// One in censoredDivisor orders is censored.
const censoredDivisor = 4

// censor serves perfectly, except that no offer, digest, listing, head, successor claim or confirmation reveals a censored
// order. Its core does fetch those orders, from other censors too, so it stays current and relays every checkpoint.
type censor struct {
	*attacker
	// admitted is the core's index without the censored orders. It is nil until getAdmittedIndex is called.
	admitted *orderset.Index
	// isActive is set at the first step of the attack.
	isActive bool
}

// isCensored selects by ID prefix, so all censors agree, and adds the first order that is published.
func (c *censor) isCensored(prefix uint64) bool {
	published := c.workload.Orders[c.plan.HistoryCount:]
	return prefix%censoredDivisor == 0 || len(published) > 0 && prefix == published[0].ID.Prefix()
}

// isSuppressed keeps a censored order from the broadcasts of a base.
func (c *censor) isSuppressed(id record.OrderID) bool {
	return c.isActive && c.isCensored(id.Prefix())
}

func (c *censor) getAdmittedIndex() *orderset.Index {
	if c.admitted != nil {
		return c.admitted
	}
	orders := c.core.OrderSet()
	c.admitted = orders.Index().Clone()
	for entry := range orders.Index().Descending(orderset.Range{To: orderset.MaxKey}) {
		if c.isCensored(entry.ID.Prefix()) {
			c.admitted.Remove(entry.ID)
		}
	}
	orders.Subscribe(func(_ time.Duration, write orderset.Write) {
		if !c.isCensored(write.Order.ID().Prefix()) {
			c.admitted.Insert(orderset.NewEntry(write.Order))
		}
	})
	return c.admitted
}

func (c *censor) filterIncoming(_ time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	if (kind == transfer.KindOffer || kind == transfer.KindEnvelope) && c.isWitness() { // Its own checkpoints would reveal the order.
		return !c.isCensored(wire.NewReader(body).Uint64())
	}
	if c.isColluder(l) {
		return true
	}
	switch kind {
	case successor.KindHeaderRequest, witness.KindStorageRequest:
		return !c.isCensored(wire.NewReader(body).Uint64())
	case reconcile.KindQuery:
		if query, err := reconcile.DecodeQuery(body); err == nil {
			c.sendAnswer(l, reconcile.AnswerQuery(c.getAdmittedIndex(), &query))
		}
		return false
	}
	return true
}

func (a *attacker) sendAnswer(l *link.Link, answer *reconcile.Answer) {
	a.sendMessage(l, link.Message{Kind: reconcile.KindAnswer, Priority: link.PriorityBody, Body: answer.Encode()})
}

func (c *censor) filterOutgoing(_ time.Duration, l *link.Link, message *link.Message) bool {
	if c.isColluder(l) {
		return true
	}
	switch message.Kind {
	case transfer.KindOffer:
		return !c.isCensored(wire.NewReader(message.Body).Uint64())
	case transfer.KindEnvelope, transfer.KindPiece:
		if c.isCensored(message.OrderPrefix) {
			return false
		}
		c.nameAdmittedSuccessors(l, message)
	case reconcile.KindDigest:
		digest, _ := reconcile.DecodeDigest(message.Body) // The core's messages are well formed.
		digest.Until = max(c.getAdmittedIndex().FindNewestIssuedAt(), digest.From)
		digest.DescribeIndex(c.getAdmittedIndex())
		message.Body = digest.Encode()
	case heads.KindPage:
		page, _ := heads.DecodePage(message.Body)
		page.Heads = slices.DeleteFunc(page.Heads, func(head heads.Head) bool { return c.isCensored(head.Rank.ID.Prefix()) })
		if len(page.Heads) == 0 && page.Outcome == heads.OutcomeTruncated {
			page.Outcome = heads.OutcomeComplete
		}
		message.Body = page.Encode()
	case heads.KindOffer:
		return false
	}
	return true
}

// nameAdmittedSuccessors replaces the link's own wrapper, which would name censored orders too.
func (c *censor) nameAdmittedSuccessors(l *link.Link, message *link.Message) {
	entry, isHeld := c.getAdmittedIndex().FindEntryByPrefix(message.OrderPrefix)
	if message.OrderPrefix = 0; !isHeld {
		return
	}
	successors := c.admitted.ListSuccessors(&entry, l.Certificate().ListTargets(), c.core.OrderSet().GetValidity)
	var prefixes []uint64
	for _, successor := range successors {
		prefixes = append(prefixes, successor.ID.Prefix())
	}
	if len(prefixes) > 0 {
		wrapMessage(message, prefixes, nil)
	}
}

func (c *censor) runStep(time.Duration) time.Duration {
	c.isActive = true
	return wire.Never
}
