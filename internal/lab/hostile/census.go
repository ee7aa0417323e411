package hostile

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// CensusInterval is how often a runner updates a Census.
const CensusInterval = time.Second

// Census tells colluders how many of them send unrequested messages to each victim, so that together they
// use its whole traffic cap and no more. A runner that cannot pause all peers at once has none.
// Both slices are indexed like Plan.Peers.
type Census struct {
	attackers    []*attacker
	senderCounts []int
}

// NewCensus returns an empty census of the peers of plan.
func NewCensus(plan *scenario.Plan) *Census {
	return &Census{make([]*attacker, len(plan.Peers)), make([]int, len(plan.Peers))}
}

// Update counts the links from running attackers to each victim. No peer may run during the call.
func (c *Census) Update(isRunning func(peerIndex int) bool) {
	clear(c.senderCounts)
	for index, a := range c.attackers {
		if a == nil || !isRunning(index) {
			continue
		}
		for _, state := range a.links.All() {
			if state.isCounted = state.isTarget; state.isCounted {
				c.senderCounts[state.victimIndex]++
			}
		}
	}
}

// register includes a in later updates if its behavior sends unrequested messages on its links.
func (c *Census) register(a *attacker) {
	switch a.group.Behavior {
	case scenario.BehaviorDrop, scenario.BehaviorStall, scenario.BehaviorEclipse:
	default:
		c.attackers[a.index] = a
	}
}

// countSenders returns the number of links to the victim of state, including that one.
func (c *Census) countSenders(state *linkState) int {
	if state.isCounted {
		return c.senderCounts[state.victimIndex]
	}
	return c.senderCounts[state.victimIndex] + 1
}
