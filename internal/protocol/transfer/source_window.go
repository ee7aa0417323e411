package transfer

import (
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

// While a new body spreads, the uplinks of its sources are the limit, and a client cannot know its share of each.
// So each source of a live body has a congestion window. journal/busy-sources.md has the measurements.
const (
	// initialSourceWindow pieces may be requested from a source before it has sent any.
	initialSourceWindow = 2 * maxLivePieceCount
	// minSourceRoom keeps a nearly full window from causing a request for each piece that arrives.
	minSourceRoom = maxLivePieceCount / 2
	// A request stays open for 1/fetchTimeDivisor of the time that its body has taken so far, up to maxRequestBackoff.
	fetchTimeDivisor  = 2
	maxRequestBackoff = time.Second
)

// sourceWindow limits the open pieces of one live body at one source.
type sourceWindow struct {
	// promptCount is the number of pieces that have arrived in time since the last late request.
	promptCount int16
	// wasLate is set once a request has timed out with most of its pieces open.
	wasLate bool
}

func (w *sourceWindow) recordPromptPiece() { w.promptCount = min(w.promptCount+1, maxShardCount) }

// recordTimeout follows the timeout of r. Neither loss nor a source that is still receiving indicates a busy uplink.
func (w *sourceWindow) recordTimeout(r *request) {
	if !r.isCutThrough && !r.isLost && 2*r.settledCount < r.count {
		*w = sourceWindow{wasLate: true}
	}
}

// computeSourceRoom returns the number of further pieces of it that the neighbor of h may be asked for.
// A slow downlink has a smaller window of its own, and sources serve a hub first.
func (t *Transfer) computeSourceRoom(it *item, h *holder) int {
	if it.stage != stageLiveBody || it.body == nil || t.getAccess().IsSlow() || t.getAccess().HasHubRate() {
		return math.MaxInt
	}
	room := maxLivePieceCount
	if !h.window.wasLate { // Few sources must cover the body in one round trip.
		room = max(initialSourceWindow, 2*it.body.dataCount/max(len(t.ranking.candidates), 1))
	}
	for _, r := range it.requests {
		if r.source == h.neighbor && !r.isCutThrough {
			room -= r.getOpenCount()
		}
	}
	return room + int(h.window.promptCount)
}

// computeRequestBackoff returns the least time for which r stays open. Others are asked at its timeout,
// but repeating it at a busy source would only replace the pieces that wait there.
func (t *Transfer) computeRequestBackoff(now time.Duration, r *request) time.Duration {
	if r.getPriority() != link.PriorityBody || t.getAccess().IsSlow() {
		return 0
	}
	return min((now-r.item.addedAt)/fetchTimeDivisor, maxRequestBackoff)
}
