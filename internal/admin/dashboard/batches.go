package dashboard

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// maxBatchGap is the largest difference between consecutive issue times in a batch file. A log has no other trace of the file.
const maxBatchGap = time.Millisecond

// splitBatches requires orders to be sorted by compareNewestFirst. Each batch fits one survey.
func splitBatches(orders []orderView) (batches [][]orderView) {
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

// selectFollowed returns the batch that was issued last, together with the one that arrived last.
// They differ if a batch is published after one that was drafted later.
func selectFollowed(orders []orderView) []orderView {
	if len(orders) == 0 {
		return nil
	}
	lastDelivered := slices.MaxFunc(orders, func(a, b orderView) int { return cmp.Compare(a.sequence, b.sequence) })
	issued, delivered := findBatch(orders, orders[0].ID), findBatch(orders, lastDelivered.ID)
	if issued[0].ID == delivered[0].ID || len(issued)+len(delivered) > survey.MaxOrderCount {
		return issued
	}
	return slices.Concat(issued, delivered)
}

func listIDs(orders []orderView) []string {
	ids := make([]string, len(orders))
	for index := range orders {
		ids[index] = orders[index].ID
	}
	return ids
}
