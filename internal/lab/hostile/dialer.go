package hostile

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/session"
)

const (
	// dialerToken is above the overlay's tokens, which have 32 bits.
	dialerToken = 1 << 40
	// dialInterval also spaces the retransmissions of a dial: the format allows one handshake packet a second for each victim.
	dialInterval = time.Second
	dialTimeout  = 3 * dialInterval
)

// dialPolicy says how many links a behavior opens on top of those of its core.
type dialPolicy struct {
	linkLimit int
	// lifetime, if not 0, is the age at which a link is closed, which resets the victim's budgets for it.
	lifetime time.Duration
	// acceptsVisits makes the dial after a refusal ask only for a visit, which needs no neighbor slot.
	acceptsVisits bool
}

// estimateDialRate returns the dials a second. With a lifetime, each link takes a refused dial and a successful one.
func (p dialPolicy) estimateDialRate() float64 {
	if p.lifetime > 0 {
		return 2 * float64(p.linkLimit) / p.lifetime.Seconds()
	}
	return 1 / dialInterval.Seconds()
}

// dialer opens links to victims.
type dialer struct {
	dialPolicy
	// isVictim selects the groups to dial.
	isVictim   func(*scenario.Group) bool
	dialAt     time.Duration
	wasRefused bool
	// recentVictims holds the peers whose dials may still be in progress.
	recentVictims [dialTimeout / dialInterval]int
}

func isDialerLink(l *link.Link) bool { return l.Token() == dialerToken }

// runDialer starts at most one dial.
func (a *attacker) runDialer(now time.Duration) {
	d := &a.dialer
	d.dialAt = now + dialInterval
	for l, state := range a.links.All() {
		if state.isDialed && d.lifetime > 0 && now-l.OpenedAt() >= d.lifetime {
			l.Close(link.ReasonFinished)
		}
		if state.isTarget && l.Certificate().Link.NAT {
			a.recruitColluder(now, state)
		}
	}
	victim, found := a.drawPeer(d.isVictim)
	for _, recent := range d.recentVictims {
		found = found && recent != victim+1
	}
	copy(d.recentVictims[1:], d.recentVictims[:])
	if d.recentVictims[0] = 0; found {
		d.recentVictims[0] = victim + 1
		a.dialVictim(now, victim, a.getAddress(now, victim), d.linkLimit)
	}
}

func (a *attacker) dialVictim(now time.Duration, victim int, address netip.AddrPort, linkLimit int) {
	dialedCount := 0
	for _, state := range a.links.All() {
		if state.isDialed {
			dialedCount++
		}
	}
	if dialedCount >= linkLimit || a.core.Endpoint().FindLink(workload.GetSerial(victim)) != nil {
		return
	}
	if a.isTarget(a.plan.GetGroup(victim)) && a.random.Float64() >= a.computeDialProbability(now, victim) {
		return
	}
	a.recordExpense(now, victim, dialCost)
	purpose := overlay.PurposeNeighbor | overlay.PurposeUrgent
	if a.dialer.wasRefused && a.dialer.acceptsVisits {
		purpose = 0
	}
	// The only error is the limit on concurrent dials, and the next step dials again.
	_ = a.core.Endpoint().Dial(now, session.DialRequest{
		Address: address, Purpose: purpose, Token: dialerToken, Timeout: dialTimeout, ExpectedRoundTrip: dialInterval,
	})
}

// recruitColluder acts as a rendezvous peer for a target behind NAT: it makes the target open its NAT for another attacker.
func (a *attacker) recruitColluder(now time.Duration, state *linkState) {
	if a.group.Target == "" {
		return // Attackers without a target have enough public victims.
	}
	colluder, found := a.drawPeer(func(group *scenario.Group) bool { return group == a.group && !group.NAT })
	if found && colluder != a.index {
		a.sendUnrequested(now, state, buildPunch(workload.GetSerial(colluder), a.getAddress(now, colluder)))
	}
}

// handleRecruitedPong dials a target that has answered recruitColluder, and reports whether payload was such an answer.
func (a *attacker) handleRecruitedPong(now time.Duration, from netip.AddrPort, payload []byte) bool {
	isRecruited, hasSlot := parseRecruitedPong(payload)
	if victim, found := netmodel.FindPeer(a.plan, from); found && isRecruited && hasSlot && a.hasStarted(now) {
		a.dialVictim(now, victim, from, 2*a.dialer.linkLimit) // Targets have precedence over other victims.
	}
	return isRecruited
}
