package survey

import (
	"encoding/binary"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxReasonSize is the length to which a reason is cut. The distinct reasons of one receipt take at most
	// maxTotalReasonSize bytes with their lengths; further ones are omitted.
	maxReasonSize      = 120
	maxTotalReasonSize = 250
	// maxRunSize is the most that one order adds to a receipt, besides its reason.
	maxRunSize    = 2
	stateBitCount = 3
)

// State is what a device states about one order.
type State uint8

// The values are part of the wire format. Every state but StateMissing implies that the order is on disk.
const (
	StateMissing State = iota
	// StateStored means that no consumer has reported a result, and that none has yet to acknowledge the order.
	StateStored
	StateApplied
	StateFailed
	// StateSkipped means that the order targets the device, which has certainly not acted on it, and will not.
	StateSkipped
	// StateHeld means that the peer does not hand out the order yet.
	StateHeld
	// StatePending means that a consumer has yet to acknowledge the order.
	StatePending
	// StateUntargeted means that the device's certificate is not among the order's targets.
	StateUntargeted
	// StateUncertain means that the device will not act on the order, but has or may have done so.
	// It is encoded as StateSkipped with a reason of FormatUncertainReason, which earlier releases show as text.
	StateUncertain
)

func (s State) getWireState() State {
	if s == StateUncertain {
		return StateSkipped
	}
	return s
}

func (s State) hasReason() bool {
	return s == StateStored || s == StateUncertain || s >= StateFailed && s <= StatePending
}

// isSettled reports whether the device waits for nothing that would change the state.
func (s State) isSettled() bool { return s != StateMissing && s != StateHeld && s != StatePending }

// Result is the state of Count consecutive orders of a survey, in ascending order of ID.
type Result struct {
	Count int
	State State
	// Reason is empty for StateMissing and StateUntargeted, and if the receipt had no room for it. That of StateApplied is a fault.
	Reason string
}

// Results covers every order of a survey.
type Results []Result

func (r *Results) addOrder(state State, reason string) {
	if !state.hasReason() && state != StateApplied {
		reason = ""
	}
	if last := len(*r) - 1; last >= 0 && (*r)[last].State == state && (*r)[last].Reason == reason {
		(*r)[last].Count++
	} else {
		*r = append(*r, Result{1, state, reason})
	}
}

// Contains reports whether any order has state.
func (r Results) Contains(state State) bool {
	return slices.ContainsFunc(r, func(result Result) bool { return result.State == state })
}

func (r Results) isSettled() bool {
	return !slices.ContainsFunc(r, func(result Result) bool { return !result.State.isSettled() })
}

func truncateText(text string, maxSize int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxSize)], "")
}

const retryRemark = "; will be retried"

// FormatRetryReason returns the reason of StateFailed for an order that is due again. It cuts reason to leave room for that remark.
func FormatRetryReason(reason string) string {
	return truncateText(reason, maxReasonSize-len(retryRemark)) + retryRemark
}

// IsRetryReason reports whether reason is a result of FormatRetryReason.
func IsRetryReason(reason string) bool { return strings.HasSuffix(reason, retryRemark) }

// selectReasons returns the distinct reasons that fit maxTotalReasonSize. Those that decide whether an order passes go first:
// that of StateStored, and then those of certain skips. The others follow in the sequence of the orders.
func (r Results) selectReasons() (selected []string) {
	size := 0
	addReasons := func(isIncluded func(State) bool) {
		for _, result := range r {
			reason := truncateText(result.Reason, maxReasonSize)
			if isIncluded(result.State) && reason != "" && size+1+len(reason) <= maxTotalReasonSize && !slices.Contains(selected, reason) {
				selected, size = append(selected, reason), size+1+len(reason)
			}
		}
	}
	addReasons(func(state State) bool { return state == StateStored })
	addReasons(func(state State) bool { return state == StateSkipped })
	addReasons(State.hasReason)
	return selected
}

// append writes a reason at its first use, and its index afterwards. Index 0 is the empty reason.
func (r Results) append(encoded []byte) []byte {
	written, selected := []string{""}, r.selectReasons()
	for _, result := range r {
		encoded = binary.AppendUvarint(encoded, uint64(result.Count-1)<<stateBitCount|uint64(result.State.getWireState()))
		if !result.State.hasReason() {
			continue
		}
		reason := truncateText(result.Reason, maxReasonSize)
		if index := slices.Index(written, reason); index >= 0 || !slices.Contains(selected, reason) {
			encoded = append(encoded, byte(max(index, 0)))
			continue
		}
		encoded = wire.AppendLengthPrefixed(append(encoded, byte(len(written))), []byte(reason))
		written = append(written, reason)
	}
	return encoded
}

// readResults reads the results of exactly orderCount orders.
func readResults(reader *wire.Reader, orderCount int) (results Results) {
	reasons := []string{""}
	for orderCount > 0 && reader.Err() == nil {
		run := reader.Count(orderCount<<stateBitCount - 1)
		result := Result{Count: run>>stateBitCount + 1, State: State(run & (1<<stateBitCount - 1))}
		if result.State.hasReason() {
			index := reader.Count(len(reasons))
			if index == len(reasons) {
				reasons = append(reasons, string(reader.LengthPrefixed()))
			}
			result.Reason = reasons[index]
		}
		results, orderCount = append(results, result), orderCount-result.Count
	}
	return results
}
