package link

import "time"

const (
	// A route has become longer if longerRouteSampleCount round trips in a row, over longerRouteDuration, exceed
	// longerRouteRatio times the least one, plus the time of longerRoutePacketCount packets.
	longerRouteSampleCount = 3
	longerRouteDuration    = 2 * time.Second
	longerRouteRatio       = 3
	longerRoutePacketCount = 4
	// minRouteIncrease is above the scheduling delays of a busy host.
	minRouteIncrease = 100 * time.Millisecond
)

// longerRoute is the current run of round trips far above the least one.
type longerRoute struct {
	startedAt, minRoundTrip time.Duration
	sampleCount             int
}

// followLongerRoute raises minRoundTrip after a change of the route or the radio technology. Timeouts and windows
// would otherwise stay those of the old route for the life of the link. If the cause was a queue, the first sample
// after it has drained restores the minimum.
func (p *path) followLongerRoute(now, sample time.Duration) {
	r := &p.longerRoute
	if sample < longerRouteRatio*p.minRoundTrip+max(longerRoutePacketCount*p.packetTime, minRouteIncrease) {
		r.sampleCount = 0
		return
	}
	if r.sampleCount == 0 {
		r.startedAt, r.minRoundTrip = now, sample
	}
	r.minRoundTrip = min(r.minRoundTrip, sample)
	if r.sampleCount++; r.sampleCount >= longerRouteSampleCount && now-r.startedAt >= longerRouteDuration {
		p.minRoundTrip, r.sampleCount = r.minRoundTrip, 0
		p.smoothedRoundTrip = max(p.smoothedRoundTrip, p.minRoundTrip)
		p.window = p.getMaxWindow()
	}
}
