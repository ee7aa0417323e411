package overlay

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

const (
	// minCloneReportCount neighbors, or one configured peer, raise the alarm, which lasts for cloneAlarmDuration.
	minCloneReportCount = 2
	maxCloneReportCount = 4
	cloneAlarmDuration  = 24 * time.Hour
	// A report reaches only the unit that loses its link, and can be lost. So a unit takes a link back retakeCount times
	// at once, which gives the other as many reports.
	retakeCount = 3
	// A link that the clone has taken more often is dialed again after contestedRetryDelay.
	// A peer with fewer than two neighbors takes one back sooner, so two clones end with different neighbors, and both get orders.
	contestedRetryDelay         = 6 * time.Hour
	urgentContestedRetryDelay   = 10 * time.Minute
	isolatedContestedRetryDelay = 10 * time.Second
)

// cloneDetector collects the reports that another device has dialed with this peer's key.
type cloneDetector struct {
	reports []cloneReport // oldest first; one for each reporter
	// contestedAt is the time of the last report, or of the last attempt to take a link back.
	contestedAt time.Duration
}

type cloneReport struct {
	reporter     *record.Certificate
	receivedAt   time.Duration
	isConfigured bool
}

// ListCloneReporters returns the names of the peers that have lately seen another device with this peer's key.
// It returns nil unless they are enough for an alarm.
func (o *Overlay) ListCloneReporters(now time.Duration) []string {
	var names []string
	hasConfigured := false
	for _, report := range o.clones.reports {
		if now-report.receivedAt < cloneAlarmDuration {
			names, hasConfigured = append(names, report.reporter.Name), hasConfigured || report.isConfigured
		}
	}
	if len(names) < minCloneReportCount && !hasConfigured {
		return nil
	}
	return names
}

// recordCloneReport reports whether the link is to be taken back at once.
func (o *Overlay) recordCloneReport(now time.Duration, l *link.Link, c *candidate) (isRetaken bool) {
	d, wasAlarmed := &o.clones, o.ListCloneReporters(now) != nil
	d.reports = slices.DeleteFunc(d.reports, func(report cloneReport) bool { return report.reporter.Serial == l.Certificate().Serial })
	d.reports = append(d.reports[max(len(d.reports)+1-maxCloneReportCount, 0):], cloneReport{l.Certificate(), now, o.isConfigured(l.Address())})
	if now-c.cloneReportedAt >= cloneAlarmDuration {
		c.retakenCount = 0
	}
	if c.isContested = c.retakenCount == retakeCount; !c.isContested {
		c.retakenCount++
	}
	d.contestedAt, c.cloneReportedAt = now, now
	if names := o.ListCloneReporters(now); names != nil && !wasAlarmed {
		o.config.Logger.Error("another device runs with this device's key; enroll one of the two again", "reported_by", names)
	}
	return !c.isContested
}

// isHeldByClone reports whether c must not be dialed yet, because that would only take its link from a clone.
func (o *Overlay) isHeldByClone(now time.Duration, c *candidate) bool {
	if !c.isContested {
		return false
	}
	switch o.neighborCount {
	case 0:
		return !o.isDue(now, o.clones.contestedAt+isolatedContestedRetryDelay)
	case 1:
		return !o.isDue(now, o.clones.contestedAt+urgentContestedRetryDelay)
	}
	return !o.isDue(now, c.failedAt+contestedRetryDelay)
}

// isConfigured reports whether address is a bootstrap or pinned address.
func (o *Overlay) isConfigured(address netip.AddrPort) bool {
	hasAddress := func(c *candidate) bool { return c.address == address }
	return slices.ContainsFunc(o.discovery.bootstrap, hasAddress) || slices.ContainsFunc(o.pinned, hasAddress)
}
