package dashboard

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// maxBatchGap is the largest difference between consecutive issue times in a batch file. A log has no other trace of the file.
const maxBatchGap = time.Millisecond

// maxIssueTimeLead is the time by which an issue time may exceed the arrival. Beyond it, later orders would not displace the batch.
const maxIssueTimeLead = time.Minute

// splitBatches returns the batches by descending issue time, since a raised version would part an order from its batch. Each fits one survey.
func splitBatches(orders []orderView) (batches [][]orderView) {
	orders = slices.Clone(orders)
	slices.SortStableFunc(orders, func(a, b orderView) int { return b.IssuedAt.Compare(a.IssuedAt.Time) })
	start := 0
	for end := 1; end <= len(orders); end++ {
		if end == len(orders) || end-start == survey.MaxOrderCount || orders[end-1].IssuedAt.Sub(orders[end].IssuedAt.Time).Abs() > maxBatchGap {
			batches, start = append(batches, orders[start:end]), end
		}
	}
	return batches
}

// findBatch returns the batch that holds the order with id, or nil.
func findBatch(orders []orderView, id string) []orderView {
	for _, batch := range splitBatches(orders) {
		if slices.ContainsFunc(batch, func(order orderView) bool { return order.ID == id }) {
			return batch
		}
	}
	return nil
}

// findLatestArrival returns the lowest sequence number of the orders that arrived last, each within arrivalDelay of the next.
// The files of one publish command arrive like that.
func findLatestArrival(orders []orderView) (sequence uint64) {
	orders = slices.Clone(orders)
	slices.SortFunc(orders, func(a, b orderView) int { return cmp.Compare(b.sequence, a.sequence) })
	for index, order := range orders {
		if index > 0 && orders[index-1].deliveredAt.Sub(order.deliveredAt).Abs() >= arrivalDelay {
			break
		}
		sequence = order.sequence
	}
	return sequence
}

// findNewestBatch returns the index of the batch that was issued last, other than by a fast clock, or -1.
func findNewestBatch(batches [][]orderView) int {
	return slices.IndexFunc(batches, func(batch []orderView) bool {
		return batch[0].IssuedAt.Sub(batch[0].deliveredAt) < maxIssueTimeLead
	})
}

// selectFollowed returns the batches that arrived last and the newest one, as far as they fit one survey.
// They differ if a batch is published after one that was drafted later.
func selectFollowed(orders []orderView) (followed []orderView) {
	batches, firstSequence := splitBatches(orders), findLatestArrival(orders)
	newestIndex := findNewestBatch(batches)
	for index, batch := range batches {
		isFollowed := index == newestIndex || slices.ContainsFunc(batch, func(order orderView) bool { return order.sequence >= firstSequence })
		if isFollowed && len(followed)+len(batch) <= survey.MaxOrderCount {
			followed = append(followed, batch...)
		}
	}
	return followed
}

func listIDs(orders []orderView) []string {
	ids := make([]string, len(orders))
	for index := range orders {
		ids[index] = orders[index].ID
	}
	return ids
}
