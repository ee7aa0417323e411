package drafting

import "math/big"

// selectPredecessors returns for each draft the index of the row that it signs as its predecessor, or -1.
// Bit j of overlaps[i] means that row j precedes row i, has its subject, and may share a station with it. It modifies overlaps.
//
// An order has one predecessor, but a command must wait for all of those rows, which need not overlap each other.
// So the highest of them inherits the others, and the chain from the command passes each.
func selectPredecessors(drafts []Draft, overlaps []big.Int) []int {
	predecessorIndexes, isAwaited := make([]int, len(drafts)), make([]bool, len(drafts))
	for index := len(drafts) - 1; index >= 0; index-- {
		highest := overlaps[index].BitLen() - 1
		if predecessorIndexes[index] = highest; highest >= 0 && (drafts[index].IsOneShot || isAwaited[index]) {
			isAwaited[highest] = true
			overlaps[highest].Or(&overlaps[highest], overlaps[index].SetBit(&overlaps[index], highest, 0))
		}
	}
	return predecessorIndexes
}
