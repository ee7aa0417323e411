package successor

import "time"

// No neighbor can supply a predecessor during an outage, so that time must not count toward the wait for it.
// An idle link is as silent as a failed one, so a gap without progress probes the links.

const (
	// MaxOutageWait limits how long an outage prolongs the wait for a predecessor.
	MaxOutageWait = 2 * time.Minute
	// The links are probed after probeDelay without progress. Silence for a further probeTimeout is an outage.
	probeDelay   = 4 * time.Second
	probeTimeout = 2 * time.Second
	// outagePollInterval is the most that the end of an outage takes from the wait.
	outagePollInterval = time.Second
)

// outageCheck tests once, after the last progress of a gap, whether any neighbor is in reach.
type outageCheck struct {
	startedAt        time.Duration
	isProbed, isDone bool
}

// newOutageCheck needs no check at a peer without links, whose orders come from a courier. It also omits the links of a
// radio cell, since the probes of all its stations would delay the batch.
func (t *Tracker) newOutageCheck(now time.Duration) outageCheck {
	for l := range t.config.Endpoint.Links() {
		if !l.IsOnSharedChannel() {
			return outageCheck{startedAt: now}
		}
	}
	return outageCheck{isDone: true}
}

// checkOutages restarts the wait of each gap while no link has answered its probe.
func (t *Tracker) checkOutages(now time.Duration) {
	if len(t.gaps) == 0 {
		return
	}
	lastHeardAt, needsProbe := time.Duration(0), false
	for l := range t.config.Endpoint.Links() {
		lastHeardAt = max(lastHeardAt, l.LastHeard())
	}
	for _, gaps := range t.gaps {
		for index := range gaps {
			check := &gaps[index].outage
			probeAt := check.startedAt + probeDelay
			switch {
			case check.isDone:
			case now < probeAt:
				t.wakeAt(probeAt)
			case lastHeardAt >= probeAt || now >= check.startedAt+MaxOutageWait:
				check.isDone = true
			case now < probeAt+probeTimeout:
				needsProbe, check.isProbed = needsProbe || !check.isProbed, true
				t.wakeAt(probeAt + probeTimeout)
			default:
				needsProbe, check.isProbed = needsProbe || !check.isProbed, true
				gaps[index].progressAt, t.progress = now, nil
				t.wakeAt(now + outagePollInterval)
			}
		}
	}
	if needsProbe {
		for l := range t.config.Endpoint.Links() {
			if !l.IsOnSharedChannel() {
				l.Probe()
			}
		}
	}
}
