package transfer

import "time"

const (
	// restartWindowBytes may be in flight to a downlink that has delivered nothing lately, as in RFC 7661. That is one
	// body of the largest size with a margin, and takes 16 s if the link has faded to 50 kbit/s.
	restartWindowBytes = 96 << 10
	// What the downlink carries in maxInFlightAttemptCount attempts may be in flight, which leaves room for silent sources.
	maxInFlightAttemptCount = 6
	// probeDelay after the oldest response was due, a peer without room asks its neighbors for a timestamp.
	probeDelay = 500 * time.Millisecond
	// maxInFlightAge bounds the effect of false timestamps.
	maxInFlightAge = liveDeadline / 2
)

// inFlightLog holds the requests for live bodies whose responses may still be in the queue of the downlink. The window
// follows the estimated rate, and a timeout returns its credit. In the seconds until the estimate follows a fade, that
// would request a body many times over, and small orders would wait behind it in a deep buffer.
type inFlightLog struct {
	entries   []inFlightEntry // oldest first; at most one for each request of the last timeout and maxInFlightAge
	byteCount int
	probedAt  time.Duration
}

type inFlightEntry struct {
	queuedAt      time.Duration
	byteCount     int
	receivedBytes int64 // link.Endpoint.CountReceivedBytes at the request
}

func (t *Transfer) recordInFlight(r *request) {
	log, byteCount := &t.window.inFlight, int(t.ranking.deliveryRate*float64(r.count*r.packetSize))
	log.entries = append(log.entries, inFlightEntry{r.queuedAt, byteCount, t.config.Endpoint.CountReceivedBytes()})
	log.byteCount += byteCount
}

func (t *Transfer) expireInFlight(now time.Duration) {
	log, endpoint := &t.window.inFlight, t.config.Endpoint
	drainedAt := max(min(endpoint.GetDownlinkDrainedAt(), endpoint.GetUplinkStalledAt()), now-maxInFlightAge)
	for len(log.entries) > 0 && log.entries[0].queuedAt <= drainedAt {
		log.byteCount -= log.entries[0].byteCount
		log.entries = log.entries[1:]
	}
	if len(log.entries) == 0 {
		log.entries = nil
	} else if oldestAt := log.entries[0].queuedAt; now > oldestAt+probeDelay && log.probedAt < oldestAt && !t.hasInFlightRoom() {
		// Silent sources must not block the others. Any acknowledgement shows that the queue has drained.
		log.probedAt = now
		for _, n := range t.ranking.candidates {
			n.link.Probe()
		}
	}
}

// hasInFlightRoom reports whether the responses that may be in the queue of the downlink leave room for a live body.
// Each byte that has arrived since the oldest request raises the limit, which so doubles with each round trip.
func (t *Transfer) hasInFlightRoom() bool {
	log := &t.window.inFlight
	if len(log.entries) == 0 {
		return true
	}
	arrivedBytes := int(t.config.Endpoint.CountReceivedBytes() - log.entries[0].receivedBytes)
	limit := t.getAccess().Downlink.ComputeBytesIn(maxInFlightAttemptCount * t.GetAttemptTime())
	return log.byteCount-arrivedBytes < min(restartWindowBytes+arrivedBytes, limit)
}
