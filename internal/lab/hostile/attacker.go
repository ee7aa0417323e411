package hostile

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// behavior is one way to misbehave. An attacker calls it only once the attack has started.
type behavior interface {
	// handleLinkUp is called for each new link to an honest peer.
	handleLinkUp(now time.Duration, state *linkState)
	// filterIncoming returns false to hide a message from the core.
	filterIncoming(now time.Duration, l *link.Link, kind wire.Kind, body []byte) bool
	// filterOutgoing may change a message of the core, or drop it by returning false.
	filterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool
	// runStep does the behavior's periodic work, and returns the time of its next step or wire.Never.
	runStep(now time.Duration) time.Duration
}

// linkState is an attacker's state for one link to an honest peer.
type linkState struct {
	link        *link.Link
	victimIndex int
	isTarget    bool
	// isDialed is set if the attacker's dialer opened the link, not its core.
	isDialed bool
	// isStandby is set once the victim has asked this peer, as its witness, for notices.
	isStandby bool
	// budget holds the link's expected share of unrequested bytes. Once isCounted is set, the census's allowance replaces it.
	budget    wire.Budget
	isCounted bool
	allowance float64
	// largestSize is that of the largest unrequested packet that the behavior has tried to send.
	largestSize float64
	// dueAt is when the behavior next sends one of its paced messages on the link.
	dueAt time.Duration
}

// attacker connects a behavior to a core. It is the core's peer.Interceptor.
type attacker struct {
	*fleetView
	behavior behavior
	census   *Census
	expenses []expense
	core     *peer.Peer
	links    link.Table[linkState]
	dialer   dialer
	// observeMessage, if set, sees each incoming message, also before the attack.
	observeMessage func(now time.Duration, l *link.Link, kind wire.Kind, body []byte)
	// answerPoll, if set, returns the ID prefix that the attacker names as that of its latest order.
	answerPoll func(now time.Duration) uint64
	// ownReceiptEntry is the encoded survey.Entry of this peer in the latest survey.
	ownReceiptEntry []byte

	startsEarly bool // the attack includes the warm-up
	isSending   bool // the outgoing message is the behavior's own
	stepAt      time.Duration
}

func (a *attacker) hasStarted(now time.Duration) bool {
	return a.startsEarly || now >= a.getAttackStart()
}

// Attach spreads the first steps of a group's peers over a second.
func (a *attacker) Attach(now time.Duration, core *peer.Peer) {
	if !a.startsEarly {
		now = max(now, a.getAttackStart())
	}
	a.core, a.stepAt = core, now+time.Duration(a.random.Int64N(int64(time.Second)))
	a.dialer.dialAt = wire.Never
	if a.dialer.linkLimit > 0 {
		a.dialer.dialAt = a.stepAt
	}
}

// ClaimLink keeps the dialer's links from the overlay. An eclipse attacker also takes all inbound links, so it is never full.
func (a *attacker) ClaimLink(_ time.Duration, l *link.Link) bool {
	return isDialerLink(l) || a.group.Behavior == scenario.BehaviorEclipse && !l.IsInitiator() && l.Purpose()&overlay.PurposeNeighbor != 0
}

func (a *attacker) HandleLinkUp(now time.Duration, l *link.Link) {
	remote := a.getRemoteGroup(l)
	if !remote.IsHonest() || !l.IsOpen() {
		return
	}
	state := a.links.Add(l)
	victimIndex, _ := a.workload.FindPeer(l.Certificate().Serial)
	*state = linkState{link: l, victimIndex: victimIndex, isTarget: a.isTarget(remote), isDialed: isDialerLink(l), budget: a.newVictimBudget(now, remote)}
	if a.hasStarted(now) {
		a.behavior.handleLinkUp(now, state)
	}
}

func (a *attacker) HandleLinkDown(_ time.Duration, l *link.Link, reason link.CloseReason) {
	if isDialerLink(l) {
		a.dialer.wasRefused = reason.Cause() == link.ReasonFull && l.Purpose()&overlay.PurposeNeighbor != 0
	}
	a.links.Delete(l)
}

func (a *attacker) FilterIncoming(now time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	if a.observeMessage != nil {
		a.observeMessage(now, l, kind, body)
	}
	if kind.Protocol() == wire.KindSurvey {
		return true
	}
	return !a.hasStarted(now) || a.behavior.filterIncoming(now, l, kind, body)
}

func (a *attacker) FilterOutgoing(now time.Duration, l *link.Link, message *link.Message) bool {
	if message.Kind.Protocol() == wire.KindSurvey && !a.isSending && a.hasStarted(now) {
		return a.filterSurveyMessage(now, l, message)
	}
	return a.isSending || !a.hasStarted(now) || a.behavior.filterOutgoing(now, l, message)
}

func (a *attacker) FilterSignal(now time.Duration, from netip.AddrPort, payload []byte) bool {
	if nonce, isPoll := parsePoll(payload); isPoll && a.answerPoll != nil && a.hasStarted(now) {
		a.core.Endpoint().SendSignal(from, buildPollAnswer(nonce, a.answerPoll(now)))
		return false
	}
	if liar, isLiar := a.behavior.(*lie); isLiar && liar.escalateStart(from, payload) {
		return false
	}
	return !a.handleRecruitedPong(now, from, payload)
}

func (a *attacker) HandleTimer(now time.Duration) {
	if now >= a.dialer.dialAt {
		a.runDialer(now)
	}
	if now >= a.stepAt {
		a.stepAt = a.behavior.runStep(now)
	}
}

func (a *attacker) NextDeadline() time.Duration { return min(a.stepAt, a.dialer.dialAt) }

// selectMode returns which of modeCount exclusive modes of a behavior a victim gets. All attackers agree on it,
// so that each mode has its full effect.
func (a *attacker) selectMode(state *linkState, modeCount uint64) uint64 {
	return (uint64(state.victimIndex) + uint64(a.plan.Scenario.Seed)) % modeCount
}

// sendMessage sends a message that bypasses behavior.filterOutgoing.
func (a *attacker) sendMessage(l *link.Link, message link.Message) {
	a.isSending = true
	l.Send(message)
	a.isSending = false
}

// sendUnrequested sends messages, which must fit one packet, if the victim's share of the traffic cap allows it,
// and reports whether it did. Retransmissions would exceed the cap, so the messages are unreliable.
func (a *attacker) sendUnrequested(now time.Duration, state *linkState, messages ...link.Message) bool {
	size := packetOverhead - frameOverhead
	for _, message := range messages {
		size += frameOverhead + len(message.Body) + len(message.Tail)
	}
	if !state.link.IsOpen() || !a.takeAllowance(now, state, float64(size)) {
		return false
	}
	for _, message := range messages {
		message.Unreliable, message.Priority = true, link.PriorityOrder
		a.sendMessage(state.link, message)
	}
	return true
}

// drawHeldOrder returns the best of a few random orders that the core holds, or nil. Scores are not negative.
func (a *attacker) drawHeldOrder(now time.Duration, computeScore func(*workload.Order) int) (best *workload.Order) {
	const drawCount = 8
	publishedCount, bestScore := a.countPublishedOrders(now), -1
	for range drawCount * min(publishedCount, 1) {
		order := &a.workload.Orders[a.random.IntN(publishedCount)]
		if order.Verified != nil && a.core.OrderSet().Contains(order.ID) {
			if score := computeScore(order); score > bestScore {
				best, bestScore = order, score
			}
		}
	}
	return best
}

// The next three methods are the defaults of a behavior, which embeds its attacker: they leave the core's own traffic alone.

func (*attacker) handleLinkUp(time.Duration, *linkState) {}

func (*attacker) filterIncoming(time.Duration, *link.Link, wire.Kind, []byte) bool { return true }

func (*attacker) filterOutgoing(time.Duration, *link.Link, *link.Message) bool { return true }
