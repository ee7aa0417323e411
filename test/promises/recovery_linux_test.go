package promises

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

// checkTimeline runs timeline on three peers without random faults, and checks its history.
func checkTimeline(t *testing.T, timeline func(*run, *rand.Rand)) {
	t.Parallel()
	checkRun(t, &run{executable: prepareExecutable(t), peerCount: bootstrapCount}, 1, func(r *run, random *rand.Rand) {
		r.startNetwork()
		timeline(r, random)
	})
}

func (r *run) waitForOrder(id string) {
	r.waitForPeers("every peer has order "+id, func(p *peer) bool { return slices.Contains(p.getFollowedIDs(), id) })
}

func checkOnlyEntryIsRecovered(t *testing.T, station *peer) {
	if log := station.readLog(); len(log) != 1 || !log[0].Recovered {
		t.Errorf("peer %d: log %+v, expected one entry with recovered set", station.index, log)
	}
}

// The slow peers lose their disks and need a minute or more for the backlog, while new orders are published.
// No other peer fails, so the rule for new commands has no exception for unreliable neighbors.
func TestRecoveringSlowPeersGetNewCommands(t *testing.T) {
	if *slowPeerCount == 0 {
		t.Skip("-slow-peers is not set")
	}
	const backlogOrderCount = 80
	checkSeeds(t, func(r *run, random *rand.Rand) {
		r.startNetwork()
		stations := r.peers[r.peerCount-r.slowPeerCount:]
		for _, station := range stations {
			station.recordEvent(event{Kind: kindOffline, Detail: "empty disk"})
			station.stopProcess(syscall.SIGKILL)
			station.removeStore()
		}
		for range backlogOrderCount {
			r.publishOrder(random, r.issueOrder(random))
		}
		sleepFor(r.ctx, liveDeadline)
		for _, station := range stations {
			station.startProcess()
			station.recordEvent(event{Kind: kindOnline})
		}
		r.repeatAction(random, *orderInterval, func(random *rand.Rand) { r.publishOrder(random, r.issueOrder(random)) })
		r.waitForEqualLogs()
		sleepFor(r.ctx, pollDuration)
		for _, p := range r.peers {
			p.stopProcess(syscall.SIGKILL)
			p.recordEvent(event{Kind: kindFinalLog, Log: p.readLog()})
		}
	})
}

// A station delivers an order that misses a seal, loses its disk, and synchronizes before the supplement
// exists. The adopted order must be flagged as recovered, also after a restart, or a one-shot command is repeated.
func TestOrderAdoptedAfterRecoveryIsRecoveredBacklog(t *testing.T) {
	checkTimeline(t, func(r *run, random *rand.Rand) {
		outgoing, controlRoom, station := r.authority, r.peers[controlRoomIndex], r.peers[1]
		incoming, flags := r.generateKeys(2)
		waitForSynchronization := func() {
			r.waitForPeers("every peer is synchronized at generation 2", func(p *peer) bool {
				status, _ := p.getStatus(r.ctx)
				return status.Generation == incoming.number && status.Synchronized
			})
		}
		r.runCommand(append([]string{"rotation", "create", "--chain", outgoing.chainPath, "--data", controlRoom.directory, "--out", "rotation"}, flags...)...)
		issued := r.issueOrder(random)
		r.publishOrder(random, issued)
		r.waitForOrder(issued.ID)
		r.history.append(event{Kind: kindRotating, Status: peerStatus{Generation: incoming.number}})
		r.publishRecord("rotation", outgoing.chainPath, slices.Concat(incoming.keyPaths[:threshold], outgoing.keyPaths[:threshold]))
		r.runCommand("chain", "export", "--data", controlRoom.directory, "--out", incoming.chainPath)
		r.authority = incoming
		waitForSynchronization()
		station.restartProcess(syscall.SIGKILL, 0, station.removeStore)
		waitForSynchronization()
		station.restartProcess(syscall.SIGKILL, 0, func() {})
		r.adoptUnsealedOrders(outgoing.number, "rotation")
		r.waitForOrder(issued.ID)
		checkOnlyEntryIsRecovered(t, station)
	})
}

// Two stations lose their disks and reach only each other for 15 s. Their equal, empty logs must not end
// recovery, or the backlog arrives as new after the partition and its one-shot commands are repeated.
func TestTwoEmptyPeersDoNotEndEachOthersRecovery(t *testing.T) {
	checkTimeline(t, func(r *run, random *rand.Rand) {
		issued, stations := r.issueOrder(random), r.peers[1:]
		r.publishOrder(random, issued)
		r.waitForOrder(issued.ID)
		for _, station := range stations {
			station.stopProcess(syscall.SIGKILL)
			station.removeStore()
			r.relay.updatePorts(func() { station.port.partition = 1 })
		}
		for _, station := range stations {
			station.startProcess()
		}
		sleepFor(r.ctx, 15*time.Second)
		for _, station := range stations {
			r.relay.updatePorts(func() { station.port.partition = 0 })
		}
		r.waitForOrder(issued.ID)
		for _, station := range stations {
			checkOnlyEntryIsRecovered(t, station)
		}
	})
}
