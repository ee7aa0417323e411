package promises

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func (p *peer) waitForProblem(code string) {
	p.run.waitUntil(getDeviceName(p.index)+" reports "+code, catchUpDeadline, func() bool {
		status, _ := p.getStatus(p.run.ctx)
		return slices.Contains(status.Problems, problem{code})
	})
}

// All witnesses are down, and another enrolled device has the address of one. One station has learned that witness's key and then
// lost its store. The other has never run, and its enrollment names the key.
func TestDeploymentCountsNoOtherDeviceAsAWitness(t *testing.T) {
	t.Parallel()
	checkRun(t, &run{executable: prepareExecutable(t), peerCount: witnessCount + 2, deployment: &deployment{}}, *firstSeed, func(r *run, random *rand.Rand) {
		r.createNetwork()
		witnesses, wiped, unused := r.peers[:witnessCount], r.peers[3], r.peers[4]
		startPeers := func(peers ...*peer) {
			for _, p := range peers {
				p.startProcess()
				p.recordEvent(event{Kind: kindOnline})
			}
		}
		startPeers(slices.Concat(witnesses, []*peer{wiped, r.stolenDevice})...)
		r.waitUntil("the station knows every witness", catchUpDeadline, func() bool {
			var status struct {
				Healthy   bool
				Witnesses []struct{ Name string }
			}
			return wiped.getJSON(r.ctx, "status", &status) && status.Healthy && len(status.Witnesses) == witnessCount &&
				!slices.ContainsFunc(status.Witnesses, func(witness struct{ Name string }) bool { return witness.Name == "" })
		})
		for _, p := range r.peers[:unused.index] {
			r.waitUntil(getDeviceName(p.index)+" is synchronized", catchUpDeadline, func() bool {
				status, _ := p.getStatus(r.ctx)
				return status.Synchronized
			})
		}
		for _, p := range r.peers[:unused.index] {
			p.recordEvent(event{Kind: kindOffline, Detail: "kill"})
			p.stopProcess(syscall.SIGKILL)
		}
		r.attacker.port = witnesses[1].port
		r.attacker.startProcess()
		wiped.wipePeer()
		unused.startProcess()
		for _, station := range []*peer{wiped, unused} {
			issued := r.issueOrder(random, makeNewSetpoint, func(drafted *entry) { drafted.Subject = getDeviceName(station.index) })
			r.actors.Go(func() {
				station.waitForProblem("witness_conflict")
				r.waitUntil("the wait of the start, which delays publications, has ended", catchUpDeadline, func() bool {
					status, ok := station.getStatus(r.ctx)
					return ok && !slices.Contains(status.Evidence.Awaited, "start")
				})
				_, err := r.tryCommand("publish", "--data", station.directory, issued.path)
				if status := getExitStatus(err); status != exitStatusLocal && status != exitStatusUnwitnessed {
					t.Errorf("peer %d: error %v, expected exit status %d or %d", station.index, err, exitStatusLocal, exitStatusUnwitnessed)
				}
			})
		}
		r.actors.Wait()
		r.attacker.stopProcess(syscall.SIGKILL)
		startPeers(witnesses...)
		wiped.recordEvent(event{Kind: kindOnline})
		unused.recordEvent(event{Kind: kindOnline})
		r.recordFinalState()
	})
}

// Every disk but the control room's is full while a rotation is published.
func TestDeploymentClaimsNoRotationThatItCouldNotSave(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		outgoing, controlRoom, fullPeers := r.authority, r.peers[controlRoomIndex], r.devices[1:r.forger.index]
		incoming, flags := r.generateKeys(2)
		r.draftRotation(append([]string{"rotation", "create", "--chain", outgoing.chainPath, "--data", controlRoom.directory, "--out", "rotation"}, flags...)...)
		r.signRecord("rotation", outgoing.chainPath, slices.Concat(incoming.keyPaths[:threshold], outgoing.keyPaths[:threshold]))
		for _, p := range fullPeers {
			p.recordEvent(event{Kind: kindOffline, Detail: faultFullDisk})
			p.limitFileSize(0)
		}
		r.history.append(event{Kind: kindRotating, Status: peerStatus{Generation: incoming.number}})
		if _, err := r.tryCommand("publish", "--data", controlRoom.directory, "rotation"); getExitStatus(err) != exitStatusLocal {
			t.Errorf("error %v, expected exit status %d", err, exitStatusLocal)
		}
		for _, p := range r.peers[1:] {
			p.waitForProblem(problemDiskWriteFailed)
			if _, err := r.tryCommand("rotation", "confirm", "--data", p.directory, "--out", getDeviceName(p.index)+".confirmation"); err == nil {
				t.Errorf("peer %d confirmed a rotation that it could not save", p.index)
			}
		}
		var status struct{ Neighbors []struct{ Generation int } }
		if !controlRoom.getJSON(r.ctx, "status", &status) || len(status.Neighbors) == 0 ||
			slices.ContainsFunc(status.Neighbors, func(neighbor struct{ Generation int }) bool { return neighbor.Generation != outgoing.number }) {
			t.Errorf("the control room's neighbors are %+v, expected generation %d at each", status.Neighbors, outgoing.number)
		}
		// The rule "chain" fails if the status of the killed peer has named the new generation.
		fullPeers[0].partitionPeer(statusInterval, false, false, func() { fullPeers[0].restartProcess(syscall.SIGKILL, 0, func() {}) })
		for _, p := range fullPeers {
			p.limitFileSize(unix.RLIM_INFINITY)
			p.recordEvent(event{Kind: kindOnline})
		}
		r.publishRecords("rotation")
		r.runCommand("chain", "export", "--data", controlRoom.directory, "--out", incoming.chainPath)
		r.authority = incoming
		r.actuateOrder(random, makeNewSetpoint, r.peers...)
	})
}
