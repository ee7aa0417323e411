package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

// maxWarningCount limits the warnings of a report.
const maxWarningCount = 20

// publishOutcome is a publish or rotate action that did not succeed.
type publishOutcome struct {
	// action has the time of the outcome.
	action scenario.Action
	// refusal is nil if the entry peer stopped before it answered.
	refusal error
}

func getToken(action scenario.Action) uint64 { return uint64(action.Type)<<32 | uint64(action.Index) }

func (n *node) publishRecord(action scenario.Action, w *worker) {
	p, signed := n.process, n.simulation.workload
	now := n.cpu.beginWork(n.now) - p.startedAt
	p.publishing = append(p.publishing, action)
	if action.Type == scenario.ActionRotate {
		p.honestCore.PublishRotation(now, getToken(action), signed.Rotations[action.Index], chain.RotationOptions{AbandonsOrders: true})
	} else {
		p.honestCore.Publish(now, getToken(action), signed.Orders[action.Index].File)
	}
	n.flushCore(now, w)
}

func (n *node) finishPublish(result peer.PublishResult, w *worker) {
	p := n.process
	position := slices.IndexFunc(p.publishing, func(action scenario.Action) bool { return getToken(action) == result.Token })
	if position < 0 {
		return // The record was published elsewhere during a pause.
	}
	action := p.publishing[position]
	p.publishing = slices.Delete(p.publishing, position, position+1)
	if result.Err != nil {
		action.At = n.now
		w.outcomes = append(w.outcomes, publishOutcome{action, result.Err})
	}
}

// signRotation signs the next rotation over the log of its entry peer, and the orders that follow it.
func (s *Simulation) signRotation(entry *node) {
	s.workload.Rotate(entry.disk.containsOrder)
	s.registerOrders()
}

// registerOrders tells the checker and the cache about the orders of the newest generation.
func (s *Simulation) registerOrders() {
	for index := range s.workload.Orders {
		if order := &s.workload.Orders[index]; int(s.plan.Orders[index].Generation) == len(s.workload.Generations) {
			s.checker.RecordOrder(index, order.ID, order.PayloadHash)
			s.cache.addOrder(order)
		}
	}
}

// handleOutcomes records refusals, and publishes again what an entry peer left unanswered.
func (s *Simulation) handleOutcomes(outcomes []publishOutcome) {
	slices.SortFunc(outcomes, func(a, b publishOutcome) int {
		return cmp.Or(cmp.Compare(a.action.At, b.action.At), cmp.Compare(getToken(a.action), getToken(b.action)))
	})
	for _, outcome := range outcomes {
		action := outcome.action
		var name string
		var groupIndex int
		if action.Type == scenario.ActionRotate {
			name, groupIndex = "rotation", s.plan.Rotations[action.Index].FromGroup
		} else {
			name, groupIndex = "order", s.plan.Orders[action.Index].FromGroup
		}
		if outcome.refusal != nil {
			s.addWarning("peer %d refused %s %d at %v: %v", action.Peer, name, action.Index, action.At, outcome.refusal)
			if action.Type == scenario.ActionPublish {
				s.checker.RecordRefusal(action.Index)
			}
			continue
		}
		// The current window ends at most one windowLength after the stop.
		peerIndex, at, found := s.plan.FindEntryPeer(groupIndex, action.At+s.windowLength, action.Index)
		if !found {
			s.addWarning("%s %d was not published again: no peer of its group runs after %v", name, action.Index, action.At)
			continue
		}
		action.Peer, action.At = peerIndex, at
		position := sort.Search(len(s.actions), func(index int) bool { return s.actions[index].At > at })
		s.actions = slices.Insert(s.actions, position, action)
		s.checker.RecordEntry(action)
	}
}

func (s *Simulation) addWarning(format string, arguments ...any) {
	if len(s.warnings) < maxWarningCount {
		s.warnings = append(s.warnings, fmt.Sprintf(format, arguments...))
	}
}
