package dashboard

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// maxRecheckCount limits the orders that a requested survey adds because they needed attention, since each costs every station bytes.
const maxRecheckCount = 50

// surveySelection holds whole batches, since a view needs one survey that contains all its orders.
type surveySelection struct {
	ids        []string
	isSelected map[string]bool
}

// addBatches adds each batch in which isNeeded selects an order, as far as they fit one survey and maxAddedCount.
func (s *surveySelection) addBatches(batches [][]orderView, maxAddedCount int, isNeeded func(orderView) bool) {
	maxCount := min(len(s.ids)+maxAddedCount, survey.MaxOrderCount)
	for _, batch := range batches {
		if !slices.ContainsFunc(batch, isNeeded) {
			continue
		}
		if added := slices.DeleteFunc(listIDs(batch), func(id string) bool { return s.isSelected[id] }); len(s.ids)+len(added) <= maxCount {
			for _, id := range added {
				s.ids, s.isSelected[id] = append(s.ids, id), true
			}
		}
	}
}

// findSuccessors returns the IDs of the setpoints and tombstones that may supersede a selected order.
// Of those with the same targets, the highest suffices.
func (s *surveySelection) findSuccessors(orders []orderView) map[string]bool {
	isSuccessor, laterOrders := map[string]bool{}, map[string][]*orderView{}
	for index := range orders {
		order := &orders[index]
		later := laterOrders[order.Subject]
		if s.isSelected[order.ID] {
			for _, successor := range later {
				isSuccessor[successor.ID] = true
			}
		}
		if !order.OneShot && !order.isAbandoned && !slices.ContainsFunc(later, func(other *orderView) bool { return slices.Equal(other.targetGroups, order.targetGroups) }) {
			laterOrders[order.Subject] = append(later, order)
		}
	}
	return isSuccessor
}

// addSuccessors adds the orders by which a superseded one is judged, with their batches.
func (s *surveySelection) addSuccessors(orders []orderView, batches [][]orderView) {
	for previousCount := 0; previousCount < len(s.ids); { // The other orders of a successor's batch have successors too.
		previousCount = len(s.ids)
		isSuccessor := s.findSuccessors(orders)
		s.addBatches(batches, survey.MaxOrderCount, func(order orderView) bool { return isSuccessor[order.ID] })
	}
}

// selectWithSuccessors returns ids and their successors.
func selectWithSuccessors(orders []orderView, ids []string) []string {
	selection := surveySelection{ids: slices.Clone(ids), isSelected: map[string]bool{}}
	for _, id := range ids {
		selection.isSelected[id] = true
	}
	selection.addSuccessors(orders, splitBatches(orders))
	return selection.ids
}

// selectSurveyedIDs returns the orders that have a demand or that isOpen selects, and their successors. A requested survey
// adds those that needed attention. The followed orders count as one batch.
func selectSurveyedIDs(orders []orderView, isOpen func(orderView) bool) []string {
	selection, batches := surveySelection{isSelected: map[string]bool{}}, slices.Insert(splitBatches(orders), 0, selectFollowed(orders))
	selection.addBatches(batches, survey.MaxOrderCount, hasDemand)
	selection.addBatches(batches, survey.MaxOrderCount, isOpen)
	if slices.ContainsFunc(orders, func(order orderView) bool { return order.demand == demandRequested }) {
		selection.addBatches(batches, maxRecheckCount, func(order orderView) bool { return order.needsAttention })
	}
	selection.addSuccessors(orders, batches)
	return selection.ids
}

func hasDemand(order orderView) bool { return order.demand != demandNone }
