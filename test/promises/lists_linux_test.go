package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// maxCandidateCount allows a list that has none of the first witnesses, and a change of one witness in it.
const maxCandidateCount = 2*witnessCount + 1

// listWitnessCandidates returns the first witnesses, and the stations that can replace them: those with UDP, and without NAT or a disk cap.
func (r *run) listWitnessCandidates() []*peer {
	candidates := slices.Clone(r.peers[:witnessCount])
	for _, station := range r.peers[witnessCount:] {
		if r.deployment.isMigrating && len(candidates) < maxCandidateCount && !station.port.isBehindNAT && !r.isTunneled(station) && station.index%cappedStride != 0 {
			candidates = append(candidates, station)
		}
	}
	return candidates
}

func (r *run) getWitnesses() []*peer {
	if witnesses := r.witnesses.Load(); witnesses != nil {
		return *witnesses
	}
	return r.peers[:witnessCount]
}

// replaceWitnesses follows docs/system-orders.md three times, whatever faults affect the fleet. With maxCandidateCount, it replaces
// all witnesses, then one, and then two. The old ones are retired unless the next list is due before that is allowed.
func (r *run) replaceWitnesses(random *rand.Rand) {
	candidates, start := r.listWitnessCandidates(), time.Now()
	firstOffset := min(witnessCount, len(candidates)-witnessCount)
	var retirements sync.WaitGroup
	defer retirements.Wait()
	for count, offset := range []int{firstOffset, firstOffset + 1, len(candidates) - 1} {
		dueAt := start.Add(r.duration * time.Duration(1+3*count) / 10)
		sleepFor(r.ctx, time.Until(dueAt))
		outgoing, incoming := r.getWitnesses(), slices.Concat(candidates, candidates)[offset:][:witnessCount]
		var issued order
		r.waitUntil("the chain file has the latest rotation", r.duration+catchUpDeadline, func() (isIssued bool) {
			issued, isIssued = r.issueWitnessList(incoming)
			return isIssued
		})
		r.publishOrder(random, issued)
		isApplied := r.waitForAppliedList(issued.ID, outgoing, dueAt.Add(3*r.duration/10))
		for _, retired := range outgoing {
			if isApplied && retired.index != controlRoomIndex && !slices.Contains(incoming, retired) {
				retirements.Go(func() { retired.retireWitness(r.duration / 5) })
			}
		}
	}
}

func (r *run) issueWitnessList(witnesses []*peer) (issued order, isIssued bool) {
	r.rosterMutex.Lock()
	defer r.rosterMutex.Unlock()
	r.authorityMutex.RLock()
	defer r.authorityMutex.RUnlock()
	var payload strings.Builder
	signed := event{Kind: kindListSigned}
	for _, witness := range witnesses {
		fmt.Fprintf(&payload, "%s@%s\n", getDeviceName(witness.index), witness.port.socket.LocalAddr())
		signed.Witnesses = append(signed.Witnesses, witness.index)
	}
	if issued, isIssued = r.issueSystemOrder(fmt.Sprintf("orders/%d", r.fileCount.Add(1)), witnessesSubject, payload.String()); isIssued {
		signed.Entry.ID = issued.ID
		r.history.append(signed)
		r.witnesses.Store(&witnesses)
	}
	return issued, isIssued
}

// waitForAppliedList surveys the list id until each of required, and each other peer without a fault, has reported it as applied.
// It returns false at deadline.
func (r *run) waitForAppliedList(id string, required []*peer, deadline time.Time) bool {
	hasApplied := map[*peer]bool{}
	for sleepFor(r.ctx, statusInterval) {
		pending := slices.DeleteFunc(slices.Clone(r.peers), func(p *peer) bool {
			return hasApplied[p] || !slices.Contains(required, p) && !r.history.isOnline(p.index)
		})
		if len(pending) == 0 || time.Now().After(deadline) {
			return len(pending) == 0
		}
		requestedAt := time.Since(r.history.origin)
		report, _, _ := r.tryCoverage(r.peers[secondDeskIndex], []string{id}, pending) // The loop repeats a failed survey.
		for _, p := range pending {
			if state, _ := report.findState(p.index, id); state == resultApplied {
				hasApplied[p] = true
				p.recordEvent(event{Kind: kindListApplied, Entry: entry{ID: id}, RequestedAt: requestedAt})
			}
		}
	}
	return false
}

// retireWitness stops a former witness for downtime. It returns as a station with an empty disk, so its tokens and heads are gone.
func (p *peer) retireWitness(downtime time.Duration) {
	p.busyMutex.Lock()
	defer p.busyMutex.Unlock()
	p.recordEvent(event{Kind: kindOffline, Detail: "retired witness"})
	p.restartProcess(syscall.SIGTERM, downtime, p.removeStore)
	p.recordEvent(event{Kind: kindOnline})
}

func (r *run) waitForLastList() {
	if !r.deployment.isMigrating {
		return
	}
	expected := r.getWitnesses()
	r.waitForPeers("every peer has the last list of witnesses", func(p *peer) bool {
		status, _ := p.getStatus(r.ctx)
		return !slices.ContainsFunc(expected, func(witness *peer) bool {
			return witness != p && !slices.ContainsFunc(status.Witnesses, func(shown witnessStatus) bool { return shown.getIndex() == witness.index })
		})
	})
}
