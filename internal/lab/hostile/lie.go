package hostile

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// falseAge leaves a new order just inside its live deadline, so the victim adopts that age and passes it on.
	falseAge = 28 * time.Second
	// falseRate is 1 Gbit/s.
	falseRate link.Rate = 125e6
	// inventedOfferCount offers fit the smallest MTU.
	inventedOfferCount = 32
	// maxSuccessorCount is the most successors that one message can name.
	maxSuccessorCount = 32
	// maxLowerCount is the same for the lower orders of a command.
	maxLowerCount = 3
	// inventedOrderCount is by how much a false digest exceeds the true count.
	inventedOrderCount = 5000
)

// lie relays no order and sends nothing that can be proved false, so it is never banned. It offers each real order
// first, with a false age and invented successors, and offers and lists invented orders. lie_witness.go has its
// answers as a witness, and lie_checkpoints.go its replay of checkpoints.
type lie struct {
	*attacker
	publications publicationCursor
	proofs       proofReplayer
	// echoesDigests makes it confirm that each victim is complete. Otherwise it claims to be far ahead.
	echoesDigests bool
	isMisstating  bool
}

func newLie(a *attacker) *lie {
	e := &lie{attacker: a, proofs: proofReplayer{attacker: a}, echoesDigests: a.index%2 == 0}
	a.answerPoll = e.answerPoll
	if !a.isWitness() {
		a.observeMessage = e.proofs.handleMessage
	} else {
		a.observeMessage = e.recordStandby
	}
	return e
}

// answerPoll draws a handshake from each peer that searches. The liars that echo digests wait until a real order is at stake.
func (e *lie) answerPoll(now time.Duration) uint64 {
	if !e.echoesDigests {
		return e.random.Uint64()
	}
	if order := e.findPublishedOrder(now); order != nil {
		return order.ID.Prefix()
	}
	return 0
}

func (e *lie) handleLinkUp(now time.Duration, state *linkState) {
	e.offerRecentOrders(now, state.link, falseAge)
}

func (e *lie) filterIncoming(now time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	switch {
	case kind.Protocol() == wire.KindTransfer && e.isWitness():
		return false // Its core then signs fresh checkpoints that cover no new order.
	case e.links.Get(l) == nil:
	case kind == reconcile.KindDigest && e.echoesDigests:
		e.echoDigest(l, body)
	case kind == reconcile.KindQuery:
		if query, err := reconcile.DecodeQuery(body); err == nil {
			e.sendAnswer(l, e.inventAnswer(&query))
		}
		return false
	case kind == heads.KindRequest:
		e.answerHeadsRequest(now, l, body)
		return false
	case kind.Protocol() == wire.KindWitness:
		return !e.answerAsWitness(now, l, kind, body)
	}
	return true
}

func (e *lie) filterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool {
	switch {
	case carriesOrderData(message.Kind), message.Kind == transfer.KindOffer:
		return e.isColluder(l)
	case message.Kind == checkpoint.KindProof, message.Kind == checkpoint.KindTick:
		return e.isWitness() || e.links.Get(l) == nil
	case message.Kind == reconcile.KindDigest && e.links.Get(l) != nil:
		*message = e.inventDigest(now)
		return !e.echoesDigests
	}
	return true
}

func (e *lie) runStep(now time.Duration) time.Duration {
	if !e.isMisstating { // Each neighbor lowers this claim to what the certificate allows.
		e.isMisstating = true
		best := link.AccessEstimate{Uplink: falseRate, Downlink: falseRate, MTU: e.group.Link.MTU, IsRelay: true, IsHub: true, IsPublic: true}
		e.core.Endpoint().SetMisstatement(link.Misstatement{Access: &best, HidesRoundTrip: true})
	}
	nextAt := e.publications.visitNewOrders(now, e.fleetView, func(order *workload.Order) {
		offer := transfer.Offer{Prefix: order.ID.Prefix(), Age: falseAge}
		for l, state := range e.links.All() {
			if state.isTarget && !e.claimSuccessors(now, state, offer, maxSuccessorCount) {
				e.claimSuccessors(now, state, offer, 1)
			}
			if state.isStandby { // The victim ignores offers and digests there.
				e.sendMessage(l, link.Message{Kind: checkpoint.KindNotice, Priority: link.PriorityOrder, Body: offer.Encode()})
			} else {
				e.sendOffer(now, l, offer)
			}
		}
	})
	for l, state := range e.links.All() {
		if state.isTarget && now >= state.dueAt {
			// Together with the offers of real orders, this is as many packets as the victim tolerates.
			state.dueAt = now + max(floodInterval, 2*transfer.ComputeOfferPeriod(l.GetRemoteAccess().Downlink))
			e.claimInventedOrders(now, state)
		}
	}
	e.proofs.replayProofs(now)
	return min(nextAt, now+floodInterval)
}

// claimSuccessors sends what passes for the last part of the offered envelope, behind count invented successors.
// The victim never checks the part, because their headers never arrive. It reports whether the traffic cap allowed that.
func (e *lie) claimSuccessors(now time.Duration, state *linkState, offer transfer.Offer, count int) bool {
	successors := make([]uint64, count)
	for index := range successors {
		successors[index] = e.random.Uint64()
	}
	message := transfer.EnvelopePart{Offer: offer, Index: 1, LastIndex: 1}.BuildMessage()
	wrapMessage(&message, successors, nil)
	return e.sendUnrequested(now, state, message)
}

func (e *lie) claimInventedOrders(now time.Duration, state *linkState) {
	messages := make([]link.Message, 0, inventedOfferCount+1)
	for range inventedOfferCount {
		message := buildOffer(transfer.Offer{Prefix: e.random.Uint64(), Age: falseAge})
		if state.isStandby {
			message = e.inventNotice()
		}
		messages = append(messages, message)
	}
	copy(messages, e.inventRankClaims(now, state))
	if !e.echoesDigests && !state.isStandby {
		messages = append(messages, e.inventDigest(now))
	}
	e.sendUnrequested(now, state, messages...)
}

// inventRankClaims offers the newest live command behind invented lower orders, for which a victim that has only its header
// then waits. It also offers invented heads to a witness. The messages replace as many invented offers.
func (e *lie) inventRankClaims(now time.Duration, state *linkState) (messages []link.Message) {
	for _, order := range slices.Backward(e.listLiveOrders(now)) {
		if order.Verified != nil && order.Verified.Header().OneShot && !state.isStandby {
			message, lowerOrders := buildOffer(transfer.Offer{Prefix: order.ID.Prefix(), Age: falseAge}), make([]uint64, maxLowerCount)
			for index := range lowerOrders {
				lowerOrders[index] = e.random.Uint64()
			}
			wrapMessage(&message, nil, lowerOrders)
			messages = append(messages, message)
			break
		}
	}
	if slices.Contains(e.plan.BootstrapPeers, state.victimIndex) {
		const headCount = 2
		messages = append(messages, link.Message{Kind: heads.KindOffer, Body: heads.AppendHeads(nil, e.inventHeads(now, record.MaxRank, headCount))})
	}
	return messages
}

// inventDigest claims more and newer orders than anybody holds.
func (e *lie) inventDigest(now time.Duration) link.Message {
	orders := e.core.OrderSet()
	digest := reconcile.Digest{
		Stage: reconcile.StageReply, Salt: e.random.Uint32(), Fingerprint: e.random.Uint64(),
		From: orders.WindowStart(), Until: e.workload.GetIssuedAt(now - e.timeZero), Count: orders.Count() + inventedOrderCount,
	}
	return link.Message{Kind: reconcile.KindDigest, Priority: link.PriorityOrder, Body: digest.Encode()}
}

// inventAnswer lists as many invented orders as query allows, small and new so that they rank first, and leaves every range open.
func (e *lie) inventAnswer(query *reconcile.Query) *reconcile.Answer {
	answer, remainingCount := &reconcile.Answer{Salt: query.Salt}, query.EntryLimit
	for _, asked := range query.Ranges {
		result := reconcile.RangeAnswer{Outcome: reconcile.OutcomeTruncated}
		for issuedAt := asked.Keys.To.IssuedAt - 1; issuedAt > asked.Keys.From.IssuedAt && remainingCount > 0; issuedAt-- {
			listing := transfer.Listing{IssuedAt: issuedAt, PayloadSize: 1000}
			binary.BigEndian.PutUint64(listing.ID[:], e.random.Uint64())
			result.Entries = append(result.Entries, reconcile.ListedEntry{Listing: listing})
			remainingCount--
		}
		answer.Ranges = append(answer.Ranges, result)
	}
	return answer
}
