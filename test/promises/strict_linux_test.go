package promises

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// These timelines have the cases that the default random run leaves out.

// extractLateOrders removes the violations for orders that took at most catchUpDeadline to a peer from firstPeer on,
// and returns them as an error.
func (v *verdict) extractLateOrders(firstPeer int) (err error) {
	v.violations = slices.DeleteFunc(v.violations, func(found violation) bool {
		isMatch := found.peer >= firstPeer && 0 < found.delay && found.delay <= catchUpDeadline
		if isMatch {
			err = errors.Join(err, fmt.Errorf("%s: %s", found.rule, found.message))
		}
		return isMatch
	})
	return err
}

// makeGateSetpoint uses a subject that no random order has.
func makeGateSetpoint(drafted *entry) {
	makeNewSetpoint(drafted)
	drafted.Subject = "gate"
}

// returnBesideAttacker lets station miss a setpoint and a rotation. For attackerLead after its return, it reaches only the
// attacker's device, which has a later order of that subject, signed by the removed keys.
func (r *run) returnBesideAttacker(random *rand.Rand, station *peer) {
	const attackerLead = 3 * time.Second
	r.actuateOrder(random, makeNewCommand, r.peers...)
	station.recordEvent(event{Kind: kindOffline, Detail: "kill"})
	station.stopProcess(syscall.SIGKILL)
	r.actuateOrder(random, makeGateSetpoint, r.peers[:witnessCount]...)
	r.relay.updatePorts(func() { r.attacker.port.minRemoteGeneration = math.MaxInt })
	r.storeAtAttacker(r.readFile(r.rotateKeys(random, func(drafted *entry) { makeGateSetpoint(drafted); drafted.PayloadSize = 16 }).path))
	r.waitUntil("every running device has the rotation", catchUpDeadline, func() bool {
		return !slices.ContainsFunc(r.devices[:r.attacker.index], func(p *peer) bool {
			status, _ := p.getStatus(r.ctx)
			return p != station && status.Generation != r.authority.number
		})
	})
	station.pinNeighbor(r.attacker)
	r.attacker.partitionPeer(0, false, false, func() {
		r.relay.updatePorts(func() { r.attacker.port.minRemoteGeneration = 0 })
		station.partitionPeer(attackerLead, false, false, station.startProcess)
	})
	station.recordEvent(event{Kind: kindOnline})
}

func TestStaleStationRefusesRemovedKeysAndGetsTheSealedOrder(t *testing.T) {
	t.Parallel()
	staleRun := &run{executable: prepareExecutable(t), peerCount: witnessCount + 1}
	checkRun(t, staleRun, *firstSeed, func(r *run, random *rand.Rand) {
		r.startNetwork()
		r.returnBesideAttacker(random, r.peers[3])
		r.recordFinalState()
	})
}

// An NB-IoT and a UHF peer publish their largest orders, restart, and get new orders at once.
func TestSlowPeersPublishAndReturnWithinTheDeadlines(t *testing.T) {
	t.Parallel()
	slowRun := &run{executable: prepareExecutable(t), peerCount: witnessCount + 2, slowPeerCount: 2}
	slowRun.filterVerdict = func(result *verdict) {
		knownbug.AllowFailure(t, "K50", result.extractLateOrders(witnessCount))
		knownbug.AllowFailure(t, "K51", result.extractLateOrders(0))
	}
	checkRun(t, slowRun, *firstSeed, func(r *run, random *rand.Rand) {
		r.startNetwork()
		for _, station := range r.peers[witnessCount:] {
			stationRandom := forkRandom(random)
			r.actors.Go(func() {
				// With one subject, the commands of one station could overtake those of the other.
				makeOwnCommand := func(drafted *entry) { makeNewCommand(drafted); drafted.Subject = getDeviceName(station.index) }
				issued := r.issueOrder(stationRandom, makeOwnCommand, func(drafted *entry) { drafted.PayloadSize = slices.Max(slowPayloadSizes) })
				r.runCommand("publish", "--local", "--data", station.directory, issued.path)
				r.waitForActuation(issued.ID, append(r.peers[:witnessCount:witnessCount], station)...)
				station.recordEvent(event{Kind: kindOffline, Detail: "kill"})
				station.restartProcess(syscall.SIGKILL, 0, func() {})
				station.recordEvent(event{Kind: kindOnline})
				r.actuateOrder(stationRandom, makeOwnCommand, station)
			})
		}
		r.actors.Wait()
		r.recordFinalState()
	})
}
