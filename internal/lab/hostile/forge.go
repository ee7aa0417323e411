package hostile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// minForgeInterval makes high rates come in small batches.
	minForgeInterval = 10 * time.Millisecond
	// inFlightTime is the age up to which a victim probably lacks a published order.
	inFlightTime = 2 * time.Second
)

// The ways in which a leaf gets false pieces.
const (
	leafModeUnsolicited = iota // the requested ones, and others up to the traffic cap
	leafModeTrueProofs         // only those that it requests without proofs
	leafModeRequested          // all that it requests
	leafModeCount
)

// forgeDialing has one link to keep and one to be banned on.
var forgeDialing = dialPolicy{linkLimit: 2, acceptsVisits: true}

// forgeryPacer turns a group's rate of forgeries into batches of one peer, and supplies their models.
type forgeryPacer struct {
	interval time.Duration
	budget   wire.Budget
	fallback *record.VerifiedOrder
}

func newForgeryPacer(v *fleetView) forgeryPacer {
	rate := v.group.ForgedPerSecond / float64(v.group.Count)
	if rate <= 0 {
		return forgeryPacer{interval: wire.Never / 2}
	}
	interval := max(time.Duration(float64(time.Second)/rate), minForgeInterval)
	return forgeryPacer{interval: interval, budget: wire.NewBudget(rate, 1+2*rate*interval.Seconds())}
}

// selectModel returns the newest public order.
func (p *forgeryPacer) selectModel(now time.Duration, v *fleetView) *record.VerifiedOrder {
	if order := v.findPublishedOrder(now); order != nil {
		return order.Verified
	}
	if p.fallback == nil {
		p.fallback = v.newModelOrder()
	}
	return p.fallback
}

// forge attacks in three ways at once. On one link it sends only forgeries that prove nothing, so its rate is
// sustained. With a leaf that has chosen it as a neighbor, it saves its ban for a false piece. On all other
// links it sends provable forgeries, is banned and dials the next victim, which costs the victims a handshake and
// signature checks each time.
type forge struct {
	*attacker
	// tamperedLinks have had a false part of tamperedOrder, the newest order, which was published at tamperedAt.
	tamperedOrder *workload.Order
	tamperedAt    time.Duration
	tamperedLinks []*linkState
	pacer         forgeryPacer
	kept          *linkState
	publications  publicationCursor
	// largeOrder is the newest public order that has pieces. It was published at largeOrderAt.
	largeOrder   *record.VerifiedOrder
	largeOrderAt time.Duration
}

// tamperingPeriod is how long a false part waits for a link or for the traffic cap, which the flood keeps exhausted.
const tamperingPeriod = time.Second

func newForge(a *attacker) *forge {
	a.dialer = dialer{dialPolicy: forgeDialing, isVictim: a.isReachableTarget}
	return &forge{attacker: a, pacer: newForgeryPacer(a.fleetView)}
}

// handleLinkUp sends a forgery in the first packet, before the victim can refuse the link.
func (f *forge) handleLinkUp(now time.Duration, state *linkState) {
	if state.isTarget && f.pacer.budget.Available(now) > 0 && f.sendForgery(now, state) {
		f.pacer.budget.Charge(now, 1)
	}
}

func isChosenByLeaf(l *link.Link) bool { return !l.IsInitiator() && !l.GetRemoteAccess().IsRelay }

// filterOutgoing corrupts the pieces that a victim requests. It spares the kept link, unless a leaf has chosen it:
// a piece without a proof spoils the whole body.
func (f *forge) filterOutgoing(_ time.Duration, l *link.Link, message *link.Message) bool {
	state := f.links.Get(l)
	switch {
	case message.Kind != transfer.KindPiece || state == nil || !state.isTarget:
	case isChosenByLeaf(l) && f.selectMode(state, leafModeCount) == leafModeTrueProofs && f.hasProof(message):
	case isChosenByLeaf(l) || state != f.kept:
		message.Tail = make([]byte, len(message.Tail))
	}
	return true
}

func (f *forge) runStep(now time.Duration) time.Duration {
	nextAt := f.publications.visitNewOrders(now, f.fleetView, func(order *workload.Order) {
		f.tamperedOrder, f.tamperedAt, f.tamperedLinks = order, now, nil
		if order.Verified.Header().Body != nil {
			f.largeOrder, f.largeOrderAt = order.Verified, now
		}
	})
	if f.tamperedOrder != nil && now < f.tamperedAt+tamperingPeriod {
		f.sendTamperedParts(now, f.tamperedOrder)
	}
	// Links that end in a ban go first, with one forgery each. The kept link takes the rest of the rate.
	for _, state := range f.links.All() {
		if state.isTarget && state != f.kept && f.pacer.budget.Available(now) >= 1 && f.sendForgery(now, state) {
			f.pacer.budget.Charge(now, 1)
		}
	}
	for f.kept != nil && f.pacer.budget.Available(now) >= 1 && f.sendForgery(now, f.kept) {
		f.pacer.budget.Charge(now, 1)
	}
	return min(nextAt, now+f.pacer.interval)
}

// sendTamperedParts sends a false first part of the envelope of order, which also offers the order. Joined with
// the true parts from another neighbor, it spoils them and proves nothing.
func (f *forge) sendTamperedParts(now time.Duration, order *workload.Order) {
	part := transfer.EnvelopePart{Offer: transfer.Offer{Prefix: order.ID.Prefix()}, Data: []byte{0}}
	part.LastIndex = max(len(transfer.SplitEnvelope(order.Envelope))-1, 1)
	for _, state := range f.links.All() {
		if state.isTarget && f.group.ForgedPerSecond > 0 && !slices.Contains(f.tamperedLinks, state) && f.sendUnrequested(now, state, part.BuildMessage()) {
			f.tamperedLinks = append(f.tamperedLinks, state)
		}
	}
}

func (f *forge) sendForgery(now time.Duration, state *linkState) bool {
	if f.kept == nil || !f.kept.link.IsOpen() {
		f.kept = state
	}
	if f.largeOrder != nil && f.choosePiece(now, state) {
		return f.sendUnrequested(now, state, f.buildForgedPiece(f.largeOrder, state.link))
	}
	if state != f.kept && isChosenByLeaf(state.link) {
		return false
	}
	model := f.pacer.selectModel(now, f.fleetView)
	age := time.Duration(f.workload.GetIssuedAt(now-f.timeZero)-model.Header().IssuedAt) * time.Millisecond
	kind := ForgeryFutureGeneration
	switch {
	case state == f.kept:
	case age < inFlightTime:
		kind = Forgery(f.random.IntN(ProvableForgeryCount))
	default: // A copy of an order that the victim holds would cost it nothing.
		kind = Forgery(f.random.IntN(int(ForgeryTampered) + 1))
	}
	push := f.buildPush(ForgeEnvelope(kind, model, f.random))
	if len(push.Body) > state.link.MaxUnfragmentedSize() {
		push = f.buildPush(ForgeEnvelope(ForgeryInvented, model, f.random))
	}
	return f.sendUnrequested(now, state, push)
}

// choosePiece decides whether the next forgery on a link is an unsolicited piece instead of an envelope.
func (f *forge) choosePiece(now time.Duration, state *linkState) bool {
	if isChosenByLeaf(state.link) {
		return f.selectMode(state, leafModeCount) == leafModeUnsolicited
	}
	return state != f.kept && now < f.largeOrderAt+inFlightTime && f.random.IntN(2) == 0
}

// hasProof reports whether the core's piece in message can be checked alone.
func (f *forge) hasProof(message *link.Message) bool {
	for _, order := range slices.Backward(f.workload.Orders) {
		if order.Verified != nil && order.ID.Prefix() == message.Key {
			body := order.Verified.Header().Body
			return len(message.Tail) == body.ShardLength()+body.ProofLength()
		}
	}
	return false
}

// buildForgedPiece returns a piece of zeros for a random shard of order, in the largest form that fits a packet of l.
func (f *forge) buildForgedPiece(order *record.VerifiedOrder, l *link.Link) link.Message {
	body := order.Header().Body
	piece := transfer.Piece{Prefix: order.ID().Prefix(), Index: f.random.IntN(body.ShardCount())}
	message := piece.BuildMessage()
	for _, length := range []int{body.ShardLength() + body.ProofLength(), body.ShardLength()} {
		if len(message.Body)+length <= l.MaxUnfragmentedSize() {
			message.Tail = make([]byte, length)
			return message
		}
	}
	message.Tail = transfer.SplitEnvelope(make([]byte, body.Size))[0] // Parts and compact shards have the same length.
	return message
}
