package promises

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// checkTimeline runs timeline without random faults, on the witnesses and stationCount further peers, and checks its history.
func checkTimeline(t *testing.T, stationCount int, timeline func(*run, *rand.Rand)) {
	t.Parallel()
	checkRun(t, &run{executable: prepareExecutable(t), peerCount: witnessCount + stationCount}, *firstSeed, func(r *run, random *rand.Rand) {
		r.startNetwork()
		timeline(r, random)
		r.recordFinalState()
	})
}

// actuateOrder publishes a new order, and waits until the default consumer of each of stations has acknowledged it.
func (r *run) actuateOrder(random *rand.Rand, override func(*entry), stations ...*peer) order {
	issued := r.issueOrder(random, override)
	r.waitUntil("the control room confirms order "+issued.ID, catchUpDeadline, func() bool { return r.offerOrder(r.peers[controlRoomIndex], issued) })
	r.waitForActuation(issued.ID, stations...)
	return issued
}

// waitForActuation must precede a wipe that records no kindOffline, since the order's deadline then applies to the old disk.
func (r *run) waitForActuation(id string, stations ...*peer) {
	for _, station := range stations {
		r.waitUntil(getDeviceName(station.index)+" has applied order "+id, catchUpDeadline, func() bool {
			return slices.ContainsFunc(r.history.getEvents(), func(e event) bool {
				// A command whose acknowledgement the consumer omits never returns.
				return (e.Kind == kindAcknowledged || e.Kind == kindOmitted && e.Entry.OneShot) && e.Peer == station.index && e.Detail == actuatorConsumer && e.Entry.ID == id
			})
		})
	}
}

func (r *run) waitForOrder(id string) {
	r.waitForPeers("every peer has order "+id, func(p *peer) bool { return slices.Contains(p.getFollowedIDs(), id) })
}

func checkOnlyEntryIsRecovered(t *testing.T, station *peer) {
	if log := station.readLog(); len(log) != 1 || !log[0].Recovered {
		t.Errorf("peer %d: log %+v, expected one entry with recovered set", station.index, log)
	}
}

// The slow peers lose their disks and fetch a backlog, while new orders are published.
// With -slow-peers, the backlog takes a minute or more, and a missed deadline fails the test.
func TestRecoveringSlowPeersGetNewCommands(t *testing.T) {
	if *slowPeerCount > 0 {
		checkSeeds(t, func(r *run, random *rand.Rand) { r.recoverSlowPeers(random, 80, liveDeadline, *orderInterval) })
		return
	}
	t.Parallel()
	slowRun := &run{executable: prepareExecutable(t), peerCount: witnessCount + 2, slowPeerCount: 2, duration: 12 * time.Second}
	slowRun.filterVerdict = func(result *verdict) {
		knownbug.AllowFailure(t, "K50", result.extractLateOrders(witnessCount))
	}
	checkRun(t, slowRun, *firstSeed, func(r *run, random *rand.Rand) {
		r.recoverSlowPeers(random, 10, 5*time.Second, 3*time.Second, makeNewCommand)
	})
}

// recoverSlowPeers applies overrides to the orders that it publishes during the recovery, one in each interval.
func (r *run) recoverSlowPeers(random *rand.Rand, backlogOrderCount int, backlogAge, interval time.Duration, overrides ...func(*entry)) {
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
	sleepFor(r.ctx, backlogAge)
	for _, station := range stations {
		station.startProcess()
		station.recordEvent(event{Kind: kindOnline})
	}
	r.repeatAction(random, interval, func(random *rand.Rand) { r.publishOrder(random, r.issueOrder(random, overrides...)) })
	r.recordFinalState()
}

// A station delivers an order that misses a seal, loses its disk, and synchronizes before the supplement
// exists. The adopted order must be flagged as recovered, also after a restart, or a one-shot command is repeated.
func TestOrderAdoptedAfterRecoveryIsRecoveredBacklog(t *testing.T) {
	checkTimeline(t, 0, func(r *run, random *rand.Rand) {
		outgoing, controlRoom, station := r.authority, r.peers[controlRoomIndex], r.peers[1]
		incoming, flags := r.generateKeys(2)
		waitForSynchronization := func() {
			r.waitForPeers("every peer is synchronized at generation 2", func(p *peer) bool {
				status, _ := p.getStatus(r.ctx)
				return status.Generation == incoming.number && status.Synchronized
			})
		}
		r.runCommand(append([]string{"rotation", "create", "--chain", outgoing.chainPath, "--data", controlRoom.directory, "--out", "rotation"}, flags...)...)
		issued := r.issueOrder(random, makeNewCommand)
		r.publishOrder(random, issued)
		r.waitForOrder(issued.ID)
		r.waitForActuation(issued.ID, station)
		r.history.append(event{Kind: kindRotating, Status: peerStatus{Generation: incoming.number}})
		r.signRecord("rotation", outgoing.chainPath, slices.Concat(incoming.keyPaths[:threshold], outgoing.keyPaths[:threshold]))
		r.publishRecords("rotation")
		r.runCommand("chain", "export", "--data", controlRoom.directory, "--out", incoming.chainPath)
		r.authority = incoming
		waitForSynchronization()
		station.wipePeer()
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
	checkTimeline(t, 0, func(r *run, random *rand.Rand) {
		issued, stations := r.issueOrder(random, makeNewCommand), r.peers[1:]
		r.publishOrder(random, issued)
		r.waitForOrder(issued.ID)
		r.waitForActuation(issued.ID, stations...)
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

// A station loses its disk and reaches only a witness and a station that have "open" but missed "close" and a command.
// Its consumer must not go back to "open" in that partition, nor repeat the command after it.
func TestRecoveryInStalePartitionRevertsAndRepeatsNothing(t *testing.T) {
	checkTimeline(t, 2, func(r *run, random *rand.Rand) {
		station, stalePeers := r.peers[4], r.peers[2:4]
		r.actuateOrder(random, makeNewSetpoint, r.peers...)
		stalePeers[0].partitionPeer(0, false, false, func() {
			stalePeers[1].partitionPeer(0, false, false, func() {
				for _, p := range r.peers[2:] {
					p.recordEvent(event{Kind: kindOffline, Detail: "stale partition"})
				}
				r.actuateOrder(random, makeNewSetpoint, station)
				r.actuateOrder(random, makeNewCommand, station)
				station.partitionPeer(12*time.Second, false, false, station.wipePeer)
			})
		})
		for _, p := range r.peers[2:] {
			p.recordEvent(event{Kind: kindOnline})
		}
		r.actuateOrder(random, makeNewCommand, station)
	})
}
