package promises

import (
	"math/rand/v2"
	"syscall"
	"testing"
)

func makeLargest(drafted *entry) { drafted.PayloadSize = maxPayloadSize }

func TestConfirmedOrderOfAnySizeSurvivesItsEntryPeer(t *testing.T) {
	checkTimeline(t, 2, func(r *run, random *rand.Rand) {
		for index, size := range []int{16, 1025, maxPayloadSize, maxPayloadSize} {
			entryPeer := r.peers[1+index]
			issued := r.issueOrder(random, makeNewSetpoint, func(drafted *entry) { drafted.PayloadSize = size })
			r.waitUntil("order "+issued.ID+" is confirmed", liveDeadline, func() bool { return r.offerOrder(entryPeer, issued) })
			entryPeer.recordEvent(event{Kind: kindOffline, Detail: "empty disk after a confirmation"})
			entryPeer.wipePeer()
			entryPeer.recordEvent(event{Kind: kindOnline})
		}
	})
}

// The order is never published again.
func TestOrderAtIsolatedPeerIsNotConfirmedAndSpreadsAfterARestart(t *testing.T) {
	checkTimeline(t, 2, func(r *run, random *rand.Rand) {
		station, issued := r.peers[4], r.issueOrder(random, makeNewCommand, makeLargest)
		station.recordEvent(event{Kind: kindOffline, Detail: "partition"})
		station.partitionPeer(0, false, false, func() {
			if _, err := r.tryCommand("publish", "--data", station.directory, issued.path); getExitStatus(err) != exitStatusLocal {
				t.Errorf("error %v, expected exit status %d", err, exitStatusLocal)
			}
			station.restartProcess(syscall.SIGKILL, 0, func() {})
		})
		station.recordEvent(event{Kind: kindOnline})
		r.waitForOrder(issued.ID)
	})
}
