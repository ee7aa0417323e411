package promises

import (
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"testing"
)

const problemFork = "fork"

func (p *peer) getChainHead() string {
	var status struct {
		ChainHead string `json:"chain_head"`
	}
	p.run.waitUntil(getDeviceName(p.index)+" gives its chain head", liveDeadline, func() bool { return p.getJSON(p.run.ctx, "status", &status) })
	return status.ChainHead
}

// createRotation returns the generation that the signed rotation at path starts.
func (r *run) createRotation(path string, keyNumber int) generation {
	incoming, flags := r.generateKeys(keyNumber)
	incoming.number = r.authority.number + 1
	r.draftRotation(append([]string{"rotation", "create", "--chain", r.authority.chainPath, "--data", r.peers[controlRoomIndex].directory, "--out", path}, flags...)...)
	r.signRecord(path, r.authority.chainPath, slices.Concat(incoming.keyPaths[:threshold], r.authority.keyPaths[:threshold]))
	return incoming
}

// A station saves another rotation than the fleet, in a partition. It must report the fork and stay on its branch,
// also after a restart. After a pin, it must get the orders that it missed, and repeat none.
func TestForkIsReportedAndEndsOnlyWithAPin(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		station, controlRoom := r.peers[3], r.peers[controlRoomIndex]
		r.actuateOrder(random, makeNewCommand, r.peers...)
		incoming := r.createRotation("rotation", 2)
		for _, keyPath := range r.authority.keyPaths[:threshold] { // The administrators take the first one for discarded.
			r.runCommand("rotation", "abandon", "--yes", "--chain", r.authority.chainPath, "--key", keyPath, "rotation")
		}
		r.createRotation("other-rotation", 3)
		r.history.append(event{Kind: kindRotating, Status: peerStatus{Generation: incoming.number}})
		station.recordEvent(event{Kind: kindOffline, Detail: "fork"})
		var otherHead string
		station.partitionPeer(0, false, false, func() {
			r.relay.drainSockets(r.ctx)
			r.publishRecords("rotation")
			r.runCommand("chain", "export", "--data", controlRoom.directory, "--out", incoming.chainPath)
			r.authority = incoming
			r.waitUntil("every other device has the rotation", catchUpDeadline, func() bool {
				return !slices.ContainsFunc(r.devices[:r.forger.index], func(p *peer) bool {
					status, _ := p.getStatus(r.ctx)
					return p != station && status.Generation != incoming.number
				})
			})
			r.waitUntil("the station has the other rotation", catchUpDeadline, func() bool {
				code, _ := station.sendRequest(r.ctx, http.MethodPost, "records?wait=local", r.readFile("other-rotation"))
				return code == http.StatusOK
			})
			otherHead = station.getChainHead()
		})
		r.waitUntil("the station reports the fork", catchUpDeadline, func() bool {
			status, _ := station.getStatus(r.ctx)
			return slices.Contains(status.Problems, problem{problemFork})
		})
		for _, override := range []func(*entry){makeNewCommand, makeGateSetpoint} {
			r.actuateOrder(random, override, r.peers[:witnessCount]...)
		}
		station.partitionPeer(0, false, false, func() { // No neighbor can raise the alarm again.
			station.restartProcess(syscall.SIGKILL, 0, func() {})
			if status, _ := station.getStatus(r.ctx); station.getChainHead() != otherHead || !slices.Contains(status.Problems, problem{problemFork}) {
				t.Errorf("chain head %s with the problems %v after a restart, expected %s and %s", station.getChainHead(), status.Problems, otherHead, problemFork)
			}
		})
		for _, p := range r.devices[:r.forger.index] {
			r.runCommand("chain", "pin", "--yes", "--data", p.directory, incoming.chainPath)
		}
		station.recordEvent(event{Kind: kindOnline})
		r.actuateOrder(random, makeNewCommand, r.peers...)
	})
}
