package promises

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

// The random run rarely has two unread orders of one subject, since its consumers are fast.
func TestOrdersOfASubjectKeepTheirSequenceAgainstTheLog(t *testing.T) {
	checkTimeline(t, 2, func(r *run, random *rand.Rand) {
		r.actuateOrder(random, makeNewCommand, r.peers...)
		sleepFor(r.ctx, startMargin+4*time.Second) // No order is then dated before a first start.
		station, origin := r.peers[3], time.Now().UTC().Truncate(time.Millisecond)
		publishOrder := func(subject string, isOneShot bool, issueOffset time.Duration) order {
			issued := r.actuateOrder(random, func(drafted *entry) {
				makeNewSetpoint(drafted)
				drafted.Subject, drafted.OneShot, drafted.IssuedAt, drafted.PayloadSize = subject, isOneShot, origin.Add(issueOffset), 16
			})
			r.waitUntil("the archive has order "+issued.ID, liveDeadline, func() bool {
				return slices.ContainsFunc(r.history.getEvents(), func(e event) bool {
					return e.Kind == kindAcknowledged && e.Peer == station.index && e.Detail == archiveConsumer && e.Entry.ID == issued.ID
				})
			})
			return issued
		}
		station.isHandlerSlow.Store(true)
		running := publishOrder("pump", false, -4*time.Second)
		r.waitForRunningHandler(station)
		station.isHandlerSlow.Store(false)
		stop := publishOrder("pump", true, -time.Second)
		publishOrder("pump", false, -2*time.Second)
		publishOrder("pump", true, -3*time.Second)
		sleepFor(r.ctx, overtakingMargin)
		r.waitUntil("the handler's result is stored", liveDeadline, func() bool { return station.acknowledgeOrder(r.ctx, actuatorConsumer, running.ID, "applied") })
		r.waitForActuation(stop.ID, station)

		r.waitForActuation(publishOrder("gate", true, -time.Second).ID, station)
		publishOrder("gate", false, -2*time.Second)
		wiped := r.peers[4] // The checker judges skips on a peer's last disk.
		wiped.recordEvent(event{Kind: kindOffline, Detail: "wipe"})
		wiped.restartProcess(syscall.SIGKILL, startMargin, wiped.removeStore)
		wiped.recordEvent(event{Kind: kindOnline})
	})
}
