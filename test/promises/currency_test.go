package promises

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

const (
	problemNotCurrent  = "not_current"
	problemNoNeighbors = "no_neighbors"
	// notCurrentDelay is the checkpoint age above which a peer reports problemNotCurrent.
	notCurrentDelay = time.Minute
)

// checkNotCurrent judges problemNotCurrent by the faults of the witnesses, and not by the age that the peer reports.
func (c *checker) checkNotCurrent(events []event) {
	// By peer, and for its current process: the first response, and the latest request that was answered with synchronized.
	firstAnsweredAt, synchronizedAt := map[int]time.Duration{}, map[int]time.Duration{}
	for _, observed := range events {
		index, status := observed.Peer, observed.Status
		if observed.Kind == kindStarted {
			delete(firstAnsweredAt, index)
			delete(synchronizedAt, index)
		}
		if observed.Kind != kindStatus || c.peers[index].isRevoked {
			continue
		}
		if firstAnsweredAt[index] = cmp.Or(firstAnsweredAt[index], observed.Time); status.Synchronized {
			synchronizedAt[index] = observed.RequestedAt
		}
		if !slices.Contains(status.Problems, problem{problemNotCurrent}) {
			start := observed.RequestedAt - notCurrentDelay
			if firstAnsweredAt[index] < start && !slices.ContainsFunc(c.countRunningWitnesses(index, start, observed.Time), witnessTally.hasMatch) &&
				!slices.Contains(status.Problems, problem{problemNoNeighbors}) {
				c.reportViolation(ruleHealthy, observed, "no witness has run for %s, but the problems are %v", notCurrentDelay, status.Problems)
			}
			continue
		}
		_, disk := c.getHistories(observed)
		start := observed.RequestedAt - catchUpDeadline
		isServed := !slices.ContainsFunc(c.countServingWitnesses(index, start, observed.Time), witnessTally.lacksMatch)
		// The checkpoint of a synchronized peer is less than liveDeadline old.
		if at, wasSynchronized := synchronizedAt[index]; wasSynchronized && observed.Time < at+notCurrentDelay-liveDeadline {
			c.reportViolation(ruleHealthy, observed, "reports %s %s after it was synchronized", problemNotCurrent, observed.Time-at)
		} else if isServed && disk.isOnline(start, observed.Time) {
			c.reportViolation(ruleHealthy, observed, "reports %s after %s without a fault here or at one of its witnesses", problemNotCurrent, catchUpDeadline)
		}
	}
}

// countRunningWitnesses counts the witnesses of a peer whose daemon may have run at some time from start to end.
func (c *checker) countRunningWitnesses(askingIndex int, start, end time.Duration) []witnessTally {
	return c.countWitnesses(askingIndex, start, end, func(witness *diskHistory) bool { return witness.hasRun(start, end) })
}

// The station is synchronized at 10 s. The stopped witnesses are down from 20 s.
func TestNotCurrentMustFollowTheWitnesses(t *testing.T) {
	const station = witnessCount
	for _, testCase := range []struct {
		name                  string
		stoppedCount, seconds int
		code                  string
		isValid               bool
	}{
		{"not yet due", 3, 79, "", true},
		{"missing", 3, 81, "", false},
		{"replaced by another problem", 3, 81, "command_skipped", false},
		{"without neighbors", 3, 81, problemNoNeighbors, true},
		{"absent with one witness", 2, 81, "", true},
		{"too early", 3, 39, problemNotCurrent, false},
		{"due", 3, 81, problemNotCurrent, true},
		{"lasting without witnesses", 3, 500, problemNotCurrent, true},
		{"during a catch-up", 2, 119, problemNotCurrent, true},
		{"lasting with one witness", 2, 121, problemNotCurrent, false},
	} {
		var events []event
		for index := range station + 1 {
			events = append(events, event{Kind: kindStarted, Peer: index}, event{Kind: kindOnline, Peer: index})
		}
		addStatus := func(at time.Duration, status peerStatus) {
			status.Generation, status.Healthy = 1, len(status.Problems) == 0
			events = append(events, event{Kind: kindStatus, Peer: station, Time: at, RequestedAt: at, Status: status})
		}
		addStatus(10*time.Second, peerStatus{Synchronized: true})
		for index := range testCase.stoppedCount {
			events = append(events, event{Kind: kindOffline, Peer: index, Time: 20 * time.Second}, event{Kind: kindStopped, Peer: index, Time: 20 * time.Second})
		}
		var status peerStatus
		if testCase.code != "" {
			status.Problems = []problem{{testCase.code}}
		}
		addStatus(time.Duration(testCase.seconds)*time.Second, status)
		if found := checkHistory(events).violations; (len(found) == 0) != testCase.isValid {
			t.Errorf("%s: violations %+v, expected none: %t", testCase.name, found, testCase.isValid)
		}
	}
}
