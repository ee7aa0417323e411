package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

// maxWarningCount limits the warnings of a report.
const maxWarningCount = 20

// publication is a publish or rotate action that a process has not confirmed.
type publication struct {
	scenario.Action
	id       record.Hash
	isStored bool
}

// publishOutcome is the end of a publication. If it is neither confirmed nor refused, its entry peer has stopped.
type publishOutcome struct {
	// action has the time of the outcome.
	action      scenario.Action
	isConfirmed bool
	refusal     error
}

func getToken(action scenario.Action) uint64 { return uint64(action.Type)<<32 | uint64(action.Index) }

func (n *node) publishRecord(action scenario.Action, w *worker) {
	p, signed := n.process, n.simulation.workload
	now := n.cpu.beginWork(n.now) - p.startedAt
	var file *record.File
	if action.Type == scenario.ActionRotate {
		file = signed.Rotations[action.Index]
		p.honestCore.PublishRotation(now, getToken(action), file, chain.RotationOptions{AbandonsOrders: true})
	} else {
		file = signed.Orders[action.Index].File
		p.honestCore.Publish(now, getToken(action), file)
	}
	p.publishing = append(p.publishing, publication{Action: action, id: file.ID()})
	n.flushCore(now, w)
}

// advancePublication does what a publisher does with a result. It reports whether it has called the core.
func (n *node) advancePublication(now time.Duration, result peer.PublishResult, w *worker) bool {
	p := n.process
	position := slices.IndexFunc(p.publishing, func(open publication) bool { return getToken(open.Action) == result.Token })
	if position < 0 {
		return false // The record was published elsewhere during a pause.
	}
	switch open := &p.publishing[position]; {
	case !open.isStored && result.Err == nil:
		open.isStored = true
		p.honestCore.Confirm(now, result.Token, open.id)
		return true
	case !open.isStored || result.Confirmation.IsConfirmed:
		open.At = n.now
		w.outcomes = append(w.outcomes, publishOutcome{open.Action, result.Err == nil, result.Err})
		p.publishing = slices.Delete(p.publishing, position, position+1)
	}
	return false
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
			if index >= s.plan.HistoryCount {
				s.publishedByPrefix[order.ID.Prefix()] = index
			}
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
		if outcome.isConfirmed {
			s.checker.RecordConfirmation(action)
			continue
		}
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
