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
		if !order.OneShot && !slices.ContainsFunc(later, func(other *orderView) bool { return slices.Equal(other.targetGroups, order.targetGroups) }) {
			laterOrders[order.Subject] = append(later, order)
		}
	}
	return isSuccessor
}

// selectSurveyedIDs returns the orders that have a demand or are in replaced, which may be nil. A requested survey adds those that
// needed attention. Their successors follow, by which a superseded order is judged. The followed orders count as one batch.
func selectSurveyedIDs(orders []orderView, replaced *surveyRun) []string {
	selection, batches := surveySelection{isSelected: map[string]bool{}}, slices.Insert(splitBatches(orders), 0, selectFollowed(orders))
	selection.addBatches(batches, survey.MaxOrderCount, func(order orderView) bool {
		return order.demand != demandNone || replaced != nil && replaced.survey.ContainsOrder(order.ID)
	})
	if slices.ContainsFunc(orders, func(order orderView) bool { return order.demand == demandRequested }) {
		selection.addBatches(batches, maxRecheckCount, func(order orderView) bool { return order.needsAttention })
	}
	for previousCount := 0; previousCount < len(selection.ids); { // The other orders of a successor's batch have successors too.
		previousCount = len(selection.ids)
		isSuccessor := selection.findSuccessors(orders)
		selection.addBatches(batches, survey.MaxOrderCount, func(order orderView) bool { return isSuccessor[order.ID] })
	}
	return selection.ids
}
