package hostile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// CensusInterval is how often a runner updates a Census.
const CensusInterval = time.Second

// rotationStride is a prime that moves the first attacker of each update, so that scarce credit goes to each in turn.
const rotationStride = 7919

// Census keeps one token bucket for each victim, so that colluders together use its whole traffic cap and no more.
// A runner that cannot pause all peers at once has none.
type Census struct {
	plan *scenario.Plan
	// attackers and victims are indexed like Plan.Peers.
	attackers  []*attacker
	victims    []victimAccount
	firstIndex int
}

// victimAccount is in bytes.
type victimAccount struct {
	// credit grows by refill in each update, scaled to the current downlink, and saves up one further packet.
	// Dials and new links spend without asking, so it can be negative.
	credit, refill float64
	// unallocated is the credit that the update has yet to divide among linkCount links.
	unallocated float64
	linkCount   int
}

// expense is unrequested traffic that the census has not yet seen.
type expense struct {
	victimIndex int
	byteCount   float64
}

// NewCensus returns an empty census of the peers of plan.
func NewCensus(plan *scenario.Plan) *Census {
	c := &Census{plan: plan, attackers: make([]*attacker, len(plan.Peers)), victims: make([]victimAccount, len(plan.Peers))}
	view := fleetView{plan: plan}
	for groupIndex := range plan.Scenario.Groups {
		group := &plan.Scenario.Groups[groupIndex]
		refill := view.computeEnrolledRate(group) * CensusInterval.Seconds()
		for index, end := plan.GetPeerRange(groupIndex); index < end; index++ {
			c.victims[index] = victimAccount{refill: refill}
		}
	}
	return c
}

// Update debits what attackers have sent, and divides each victim's credit among the links that have something
// to send. What a link does not use stays in the credit. No peer may run during the call.
func (c *Census) Update(scenarioTime time.Duration, isRunning func(peerIndex int) bool) {
	var senders []*linkState
	c.firstIndex = (c.firstIndex + rotationStride) % len(c.attackers)
	for offset := range c.attackers {
		a := c.attackers[(c.firstIndex+offset)%len(c.attackers)]
		if a == nil {
			continue
		}
		for _, e := range a.expenses {
			c.victims[e.victimIndex].credit -= e.byteCount
		}
		a.expenses = a.expenses[:0]
		for _, state := range a.links.All() {
			if state.isCounted = state.largestSize > 0 && isRunning(a.index); state.isCounted {
				senders = append(senders, state)
				c.victims[state.victimIndex].linkCount++
			}
		}
	}
	for index := range c.victims {
		victim := &c.victims[index]
		refill := victim.refill * computeDownlinkRatio(c.plan, index, scenarioTime)
		victim.credit = min(victim.credit, float64(c.plan.GetGroup(index).Link.MTU)) + refill
		victim.unallocated = victim.credit
	}
	for _, state := range senders {
		victim := &c.victims[state.victimIndex]
		// An equal share of a slow link's cap is less than one packet, so whole packets are handed out.
		if state.allowance = max(victim.unallocated/float64(victim.linkCount), state.largestSize); state.allowance > victim.unallocated {
			state.allowance = 0
		}
		victim.unallocated -= state.allowance
		victim.linkCount--
	}
}

// recordExpense notes unrequested bytes for the next update.
func (a *attacker) recordExpense(now time.Duration, victimIndex int, byteCount float64) {
	if a.census != nil && now >= a.timeZero {
		a.expenses = append(a.expenses, expense{victimIndex, byteCount})
	}
}

// computeDialProbability lets the dials that are expected before the next update spend the victim's credit.
func (a *attacker) computeDialProbability(now time.Duration, victimIndex int) float64 {
	group := a.plan.GetGroup(victimIndex)
	if a.census == nil || now < a.timeZero {
		probability, _ := a.divideCap(group)
		return probability * computeDownlinkRatio(a.plan, victimIndex, now-a.timeZero)
	}
	return a.census.victims[victimIndex].credit / max(a.estimateExposure(group).dialRate*CensusInterval.Seconds()*dialCost, 1)
}

// takeAllowance reports whether the link of state may send size unrequested bytes, and takes them if so.
func (a *attacker) takeAllowance(now time.Duration, state *linkState, size float64) bool {
	state.largestSize = min(max(state.largestSize, size), float64(state.link.Certificate().Link.MTU))
	switch {
	case state.isCounted && state.allowance >= size:
		state.allowance -= size
	case state.isCounted || !a.takeBudget(now, &state.budget, state.victimIndex, size):
		return false
	}
	a.recordExpense(now, state.victimIndex, size)
	return true
}
