package overlay

import "time"

// HandleBootstrapReplaced registers this peer at its new bootstrap peers, whose samples would otherwise lack it until the next refresh.
func (o *Overlay) HandleBootstrapReplaced(now time.Duration) {
	o.discovery.missingAnswerCount = 0
	o.startRound(o.getJoinAnswerCount())
	o.wakeAt(now)
}
