package promises

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// startupWait exceeds the 10 s for which a peer on a fast link waits for its witnesses after a start.
const startupWait = 15 * time.Second

const day = 24 * time.Hour

// changeSetting replaces the line of key, which may be a comment, in the settings of a stopped peer.
func (p *peer) changeSetting(key, value string) {
	path, pattern := filepath.Join(p.directory, "quorumcast.toml"), regexp.MustCompile(`(?m)^(# )?`+key+` = .*$`)
	content, err := os.ReadFile(path)
	p.run.requireSuccess(err)
	if !pattern.Match(content) {
		p.run.requireSuccess(fmt.Errorf("%s has no line for key %s", path, key))
	}
	p.run.requireSuccess(os.WriteFile(path, pattern.ReplaceAllLiteral(content, []byte(key+" = "+value)), 0o600))
}

func (p *peer) pinNeighbor(neighbor *peer) {
	p.changeSetting("pinned", fmt.Sprintf("[%q]", neighbor.port.socket.LocalAddr()))
}

// One station is cut off and another has a full disk for longer than liveDeadline, which the random faults do not last.
func TestStatusFollowsLongFaultsOnIntactDisks(t *testing.T) {
	checkTimeline(t, 2, func(r *run, random *rand.Rand) {
		full, isolated := r.peers[3], r.peers[4]
		isolated.restartProcess(syscall.SIGTERM, 0, func() { isolated.pinNeighbor(r.attacker) })
		r.actuateOrder(random, makeNewSetpoint, r.peers...)
		r.waitForEqualLogs()
		full.recordEvent(event{Kind: kindOffline, Detail: faultFullDisk})
		full.limitFileSize(0)
		// Nothing repeats this write, so no later success of it can end the problem.
		if code, _ := full.sendRequest(r.ctx, http.MethodPut, "consumers/display", []byte(`{}`)); code < http.StatusInternalServerError {
			t.Errorf("HTTP status %d for a new consumer on a full disk, expected a server error", code)
		}
		// With a second device in the partition, only the age of the checkpoint shows that the station is behind.
		isolated.recordEvent(event{Kind: kindOffline, Detail: "partition"})
		r.attacker.partitionPeer(0, false, false, func() {
			isolated.partitionPeer(liveDeadline+3*statusInterval, false, false, func() { r.actuateOrder(random, makeNewCommand, r.peers[:witnessCount]...) })
		})
		isolated.recordEvent(event{Kind: kindOnline})
		full.limitFileSize(unix.RLIM_INFINITY)
		full.recordEvent(event{Kind: kindOnline})
	})
}

// Two stations keep each other as neighbors while every witness is down for longer than notCurrentDelay.
func TestStationsWithoutWitnessesReportNotCurrent(t *testing.T) {
	checkTimeline(t, 2, func(r *run, _ *rand.Rand) {
		station, witnesses := r.peers[3], r.peers[:witnessCount]
		station.restartProcess(syscall.SIGTERM, 0, func() { station.pinNeighbor(r.peers[4]) })
		r.waitForEqualLogs()
		for _, witness := range witnesses {
			witness.recordEvent(event{Kind: kindOffline, Detail: "kill"})
			witness.stopProcess(syscall.SIGKILL)
		}
		sleepFor(r.ctx, notCurrentDelay+3*statusInterval)
		r.waitUntil("the station reports "+problemNotCurrent, liveDeadline, func() bool {
			status, _ := station.getStatus(r.ctx)
			return slices.Contains(status.Problems, problem{problemNotCurrent})
		})
		for _, witness := range witnesses {
			witness.startProcess()
			witness.recordEvent(event{Kind: kindOnline})
		}
	})
}

// A station returns behind one neighbor, whose copy of the current setpoint is damaged.
func TestNeighborWithDamagedSuccessorCausesNoStaleAction(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		gateway, station := r.peers[1], r.peers[3]
		station.recordEvent(event{Kind: kindOffline, Detail: "kill"})
		station.stopProcess(syscall.SIGKILL)
		var successor order
		for range 2 {
			successor = r.issueOrder(random, makeNewSetpoint, func(drafted *entry) { drafted.PayloadSize = 256 })
			r.waitUntil("order "+successor.ID+" is at every running device", catchUpDeadline, func() bool {
				return r.offerOrder(gateway, successor) && !slices.ContainsFunc(r.devices[:r.forger.index], func(p *peer) bool {
					return p != station && !slices.Contains(p.getFollowedIDs(), successor.ID)
				})
			})
		}
		gateway.recordEvent(event{Kind: kindOffline, Detail: "damaged log in a partition"})
		gateway.partitionPeer(0, false, false, func() {
			gateway.restartProcess(syscall.SIGKILL, 0, func() {
				path := gateway.listDataFiles()[0]
				content, err := os.ReadFile(path)
				r.requireSuccess(err)
				content[bytes.Index(content, successor.payload)] ^= 0xff
				r.requireSuccess(os.WriteFile(path, content, 0o600))
			})
			station.partitionPeer(startupWait, false, false, station.startProcess)
		})
		gateway.recordEvent(event{Kind: kindOnline})
		station.recordEvent(event{Kind: kindOnline})
	})
}

// The history spans more than the retention window, and the stations prune under a cap. A pruned order is then published again.
func TestAgedAndPrunedHistoryRepeatsNothingAndConfirmsOnlyWholeCopies(t *testing.T) {
	const largeOrderCount = 20
	checkTimeline(t, 2, func(r *run, random *rand.Rand) {
		stations := r.peers[witnessCount:]
		restartPeers := func(peers []*peer, changeDisk func(*peer)) {
			for _, p := range peers {
				p.recordEvent(event{Kind: kindOffline, Detail: "kill"})
				p.restartProcess(syscall.SIGKILL, 0, func() { changeDisk(p) })
				p.recordEvent(event{Kind: kindOnline})
			}
		}
		recordLogs := func() {
			for _, p := range r.peers {
				p.recordEvent(event{Kind: kindLog, Log: p.readLog()})
			}
		}
		restartPeers(stations, func(p *peer) {
			p.changeSetting("max_mib", "1")
			p.recordEvent(event{Kind: kindDiskCap})
		})
		for _, age := range []time.Duration{70 * day, 35 * day} {
			r.actuateOrder(random, backdateOrder(makeNewSetpoint, age), r.peers...)
			r.waitForOrder(r.actuateOrder(random, backdateOrder(makeNewCommand, age)).ID) // It is older than every first start.
			r.waitForEqualLogs()
		}
		r.actuateOrder(random, makeNewSetpoint, r.peers...)
		pruned := r.actuateOrder(random, makeNewCommand, r.peers...)
		for range largeOrderCount {
			r.actuateOrder(random, func(drafted *entry) { makeNewCommand(drafted); makeLargest(drafted) }, r.peers...)
		}
		r.waitForPeers("every station has pruned order "+pruned.ID, func(p *peer) bool {
			return p.index < witnessCount ||
				slices.ContainsFunc(p.readLog(), func(held entry) bool { return held.ID == pruned.ID && held.Unavailable == unavailablePruned })
		})
		restartPeers(r.peers, func(*peer) {})
		r.waitForEqualLogs()
		recordLogs()
		r.offerOrder(stations[0], pruned)
		recordLogs()
	})
}

func backdateOrder(override func(*entry), age time.Duration) func(*entry) {
	return func(drafted *entry) {
		override(drafted)
		drafted.IssuedAt = drafted.IssuedAt.Add(-age)
	}
}

// The setpoint in force is far older than the retention window when a rotation seals it, and when a station loses its disk.
func TestWipedStationGetsAnAgedSetpointAcrossARotation(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		station := r.peers[3]
		r.actuateOrder(random, backdateOrder(makeGateSetpoint, 70*day), r.peers...)
		r.waitForEqualLogs()
		r.actuateOrder(random, makeNewSetpoint, r.peers...)
		r.rotateKeys(random, useOwnSubject)
		station.recordEvent(event{Kind: kindOffline, Detail: "empty disk"})
		station.wipePeer()
		station.recordEvent(event{Kind: kindOnline})
	})
}

func (r *run) waitForRunningHandler(station *peer) {
	r.waitUntil("the handler is running", liveDeadline, func() bool {
		var consumers []struct {
			RunningCount int `json:"running_count"`
		}
		return station.getJSON(r.ctx, "consumers", &consumers) && len(consumers) == 2 && consumers[0].RunningCount+consumers[1].RunningCount == 1
	})
}

func TestBackupDuringSlowHandlerBlocksNoSubject(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		station := r.peers[3]
		r.actuateOrder(random, makeNewCommand, r.peers...)
		station.isHandlerSlow.Store(true)
		running := r.actuateOrder(random, makeNewSetpoint, r.peers[:witnessCount]...)
		r.waitForRunningHandler(station)
		station.isHandlerSlow.Store(false)
		station.keepsConsumersOpen.Store(true)
		station.recordEvent(event{Kind: kindOffline, Detail: "old disk"})
		station.restoreBackup(func() {
			r.waitUntil("the handler's result is stored", liveDeadline, func() bool { return station.acknowledgeOrder(r.ctx, actuatorConsumer, running.ID, "applied") })
		}, false, func() {})
		station.recordEvent(event{Kind: kindOnline})
		r.actuateOrder(random, makeNewSetpoint, station)
	})
}

// The checker assumes fixed groups, so the time outside the station's own group counts as a fault.
func TestStationThatJoinsAGroupGetsItsCurrentOrder(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		station := r.peers[3]
		changeGroup := func(group string) {
			r.runCommand("device", "enroll", "--chain", r.authority.chainPath, "--enrollment-key", "enroll", "--roster", "roster.csv",
				"--name", getDeviceName(station.index), "--serial", strconv.Itoa(station.index), "--group", group, "--out", group)
			station.restartProcess(syscall.SIGTERM, 0, func() { r.runCommand("device", "install", "--data", station.directory, group) })
		}
		station.recordEvent(event{Kind: kindOffline, Detail: faultOtherGroup})
		changeGroup("spares")
		r.actuateOrder(random, makeNewSetpoint, r.peers...)
		r.waitForOrder(r.actuateOrder(random, func(drafted *entry) {
			makeNewSetpoint(drafted)
			drafted.TargetGroups = []string{getDeviceGroup(station.index)}
		}).ID)
		// The consumer then has passed the group's order. A command of that subject would rightly keep it from being handed out.
		r.actuateOrder(random, func(drafted *entry) { makeNewCommand(drafted); drafted.Subject = "intake/1" }, station)
		changeGroup(getDeviceGroup(station.index))
		station.recordEvent(event{Kind: kindOnline})
	})
}

func TestRestoredImageRevertsAndRepeatsNothing(t *testing.T) {
	checkTimeline(t, 1, func(r *run, random *rand.Rand) {
		station := r.peers[3]
		r.actuateOrder(random, makeNewSetpoint, r.peers...)
		station.recordEvent(event{Kind: kindOffline, Detail: "disk image"})
		station.restoreImage(func() {
			for _, override := range []func(*entry){makeNewSetpoint, makeNewSetpoint, makeNewCommand} {
				r.actuateOrder(random, override, r.peers...)
			}
		})
		station.recordEvent(event{Kind: kindOnline})
	})
}

func TestDaemonsAreOutsideTheSessionOfTheShell(t *testing.T) {
	t.Parallel()
	checkRun(t, &run{executable: prepareExecutable(t), peerCount: witnessCount}, *firstSeed, func(r *run, _ *rand.Rand) {
		r.createNetwork()
		r.peers[0].startProcess()
		if sessionID, err := unix.Getsid(r.peers[0].process.Pid); err != nil || sessionID != r.peers[0].process.Pid {
			t.Errorf("session %d, error %v, expected the daemon's own session %d", sessionID, err, r.peers[0].process.Pid)
		}
	})
}
