package promises

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

var (
	loadNames         = flag.String("loads", "harsh", "comma-separated loads of TestDeployment: flood, staggered, ordinary, harsh, migration, radio")
	oldExecutablePath = flag.String("old-executable", "", "absolute path of an earlier release, which TestDeployment adds to the fleet")
	hasPowerLoss      = flag.Bool("power-loss", false, "give the peers of TestDeployment loop devices that lose unsynced writes; needs root")
)

const (
	// secondDeskIndex is the operator's peer at which half of the orders of a deployment are drafted.
	secondDeskIndex                          = witnessCount
	deploymentSubjectCount, busySubjectCount = 60, 2
	// deviceOrderIntervalFactor is a multiple of -order-interval.
	deviceOrderIntervalFactor = 5
	// Of the stations, every cappedStride-th has a disk cap, and there is a device of the old release for every oldDeviceStride peers.
	cappedStride, oldDeviceStride = 5, 4
	// Every tunneledStride-th peer has no UDP.
	tunneledStride              = 7
	ordinaryFaultIntervalFactor = 3
	maxOrdinaryFaultDuration    = 30 * time.Second
	maxStaggerDelay             = 3 * time.Second
	// The load "flood" has its own intervals between faults.
	minFloodFaultDelay, maxFloodFaultDelay = 5 * time.Second, 15 * time.Second
	floodSlowPeerCount                     = 3
)

var agedOrderAges = []time.Duration{100 * day, 37 * day}

func listDeploymentSubjects() (subjects []string) {
	for prefix, count := range map[string]int{"intake": deploymentSubjectCount, "aged": len(agedOrderAges), "zone": zoneSubjectCount} {
		for index := range count {
			subjects = append(subjects, fmt.Sprintf("%s/%d", prefix, index))
		}
	}
	return subjects
}

// deployment turns a run into a fleet with bridges, disk caps, tunnels, named witnesses, two desks, a console,
// changes of groups, uneven traffic and an aged history.
type deployment struct {
	// With isHarsh, every fault can hit the second desk too, drafting clocks are wrong, and keys are rotated.
	// Otherwise the clocks are right, faults are rarer, shorter and affect one peer, and both desks publish at their own peers.
	isHarsh bool
	// With isStaggered, the second of two rival orders is drafted up to maxStaggerDelay after the first is handed to its peer.
	// Otherwise both are signed, and then published at once.
	isStaggered bool
	// With isFlood, there are only plain and rival orders, the second desk has faults, and some stations have floodLink.
	isFlood bool
	// With isMigrating, system orders replace the witnesses, and two orders in three are compressed.
	isMigrating bool
	// With hasCell, two bases serve some stations by broadcast.
	hasCell     bool
	bridgeKinds []bridgeKind
}

var loads = map[string]deployment{
	"flood":     {isStaggered: true, isFlood: true},
	"staggered": {isStaggered: true},
	"ordinary":  {},
	"harsh":     {isHarsh: true},
	"migration": {isHarsh: true, isMigrating: true},
	"radio":     {isHarsh: true, hasCell: true},
}

// floodLink is the link of the last floodSlowPeerCount stations under the load "flood".
var floodLink = slowLink{uplinkKbit: 200, downlinkKbit: 200, delay: 50 * time.Millisecond, maxJitter: 50 * time.Millisecond, maxQueueDelay: 2 * time.Second, mtu: 1500}

func TestDeploymentKeepsThePromises(t *testing.T) {
	t.Parallel()
	executable := prepareExecutable(t)
	kinds := slices.DeleteFunc(slices.Clone(bridgeKinds), func(kind bridgeKind) bool {
		return slices.ContainsFunc(kind.programs, func(program string) bool {
			_, err := exec.LookPath(program)
			if err != nil {
				t.Logf("no station has the %s bridge: %v", kind.name, err)
			}
			return err != nil
		})
	})
	for loadName := range strings.SplitSeq(*loadNames, ",") {
		load, isKnown := loads[loadName]
		if load.bridgeKinds = kinds; !isKnown {
			t.Fatalf("-loads has %q, expected one of %q", loadName, slices.Sorted(maps.Keys(loads)))
		}
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", loadName, seed), func(t *testing.T) {
				t.Parallel()
				r := &run{executable: executable, peerCount: *peerCount, duration: *duration, faultInterval: *faultInterval, deployment: &load}
				if r.isOrdinary() {
					r.faultInterval *= ordinaryFaultIntervalFactor
				}
				if load.isFlood {
					r.slowPeerCount = floodSlowPeerCount
				}
				checkRun(t, r, seed, (*run).executeDeployment)
			})
		}
	}
}

func (r *run) isOrdinary() bool { return r.deployment != nil && !r.deployment.isHarsh }

func (r *run) isFlood() bool { return r.deployment != nil && r.deployment.isFlood }

func (r *run) isSecondDeskSpared() bool { return r.isOrdinary() && !r.isFlood() }

func (r *run) chooseFaultDelay(random *rand.Rand) time.Duration {
	if r.isFlood() {
		return minFloodFaultDelay + time.Duration(random.Int64N(int64(maxFloodFaultDelay-minFloodFaultDelay)))
	}
	return r.faultInterval
}

func (r *run) executeDeployment(random *rand.Rand) {
	r.createNetwork()
	if r.deployment.hasCell {
		r.createCell()
	}
	r.equipStations()
	r.enrollOldDevices()
	for _, p := range r.peers {
		p.syncVolume()
	}
	r.startDevices()
	r.waitForCell()
	if !r.isFlood() {
		r.startConsole()
	}
	for index, age := range agedOrderAges {
		r.actuateOrder(random, func(drafted *entry) {
			backdateOrder(makeNewSetpoint, age)(drafted)
			drafted.Subject = fmt.Sprintf("aged/%d", index)
		})
		r.waitForEqualLogs()
	}
	repeat := func(interval time.Duration, action func(*rand.Rand)) func(*rand.Rand) {
		return func(random *rand.Rand) { r.repeatAction(random, interval, action) }
	}
	actors := append(r.listOrderActors(), r.injectFaults, repeat(r.faultInterval*oldDeviceStride, r.restartOldDevice),
		repeat(r.faultInterval*consoleFaultIntervalFactor, r.console.restartProcess), repeat(*orderInterval*withheldIntervalFactor, r.console.withholdSignature),
		repeat(r.faultInterval*groupChangeIntervalFactor, r.changeGroups), repeat(*orderInterval*zoneOrderIntervalFactor, r.publishZoneOrder))
	if r.isFlood() {
		actors = append(actors[:2], r.injectFaults) // Those of plain and rival orders.
	}
	if r.deployment.isHarsh {
		actors = append(actors, r.runCeremonies)
	}
	if r.deployment.isMigrating {
		actors = append(actors, r.replaceWitnesses)
	}
	if !r.isFlood() {
		actors = append(actors, repeat(r.faultInterval*consolePollIntervalFactor, r.console.pollAnswers),
			repeat(*orderInterval*deviceOrderIntervalFactor, r.publishDeviceOrder))
	}
	r.runActors(random, actors)
	if r.deployment.isHarsh {
		r.finishTimeline(random)
	} else {
		r.recordFinalState()
	}
}

func (r *run) isTunneled(station *peer) bool {
	return (station.index+1)%tunneledStride == 0 && !r.isFlood()
}

func (r *run) equipStations() {
	for _, station := range r.peers[secondDeskIndex+1:] {
		// The second term gives each kind stations of both groups, with and without NAT.
		if kindIndex := (station.index + station.index/4) % (len(r.deployment.bridgeKinds) + 1); kindIndex > 0 {
			station.startBridge(r.deployment.bridgeKinds[kindIndex-1])
		}
		if r.isTunneled(station) {
			station.blockUDP()
		}
		if station.isCapBelowHeads = station.index%cappedStride == 0; station.isCapBelowHeads {
			station.changeSetting("max_mib", "1")
			station.recordEvent(event{Kind: kindDiskCap, Detail: capBelowHeads})
		}
	}
}

// enrollOldDevices adds relays of the old release, and pins a station to each. Only their logs are checked.
func (r *run) enrollOldDevices() {
	for count := 0; *oldExecutablePath != "" && count < r.peerCount/oldDeviceStride; count++ {
		device := r.addDevice(false, nil)
		device.executable = *oldExecutablePath
		arguments := []string{"device", "enroll", "--chain", r.authority.chainPath, "--enrollment-key", "enroll", "--roster", "old-roster.csv",
			"--data", device.directory, "--name", getDeviceName(device.index), "--serial", strconv.Itoa(device.index)}
		for _, witness := range r.peers[:witnessCount] {
			arguments = append(arguments, "--bootstrap", witness.port.socket.LocalAddr().String())
		}
		_, err := r.tryProgram(device.executable, arguments...)
		r.requireSuccess(err)
		r.peers[r.peerCount-1-count].pinNeighbor(device)
		r.oldDevices = append(r.oldDevices, device)
	}
}

func (r *run) restartOldDevice(random *rand.Rand) {
	if len(r.oldDevices) == 0 {
		return
	}
	if device := r.oldDevices[random.IntN(len(r.oldDevices))]; device.busyMutex.TryLock() {
		defer device.busyMutex.Unlock()
		device.restartProcess(syscall.SIGKILL, time.Duration(random.Int64N(int64(r.faultInterval))), func() {})
	}
}

// recordOldLogs gives the devices of the old release catchUpDeadline to get the orders that they can read.
func (r *run) recordOldLogs() {
	expected := slices.DeleteFunc(r.peers[controlRoomIndex].readLog(), func(held entry) bool { return !isReadableByOldRelease(held, time.Now()) })
	deadline := time.Now().Add(catchUpDeadline)
	for _, device := range r.oldDevices {
		isMissing := func(held entry) bool { return !slices.Contains(device.getFollowedIDs(), held.ID) }
		for slices.ContainsFunc(expected, isMissing) && time.Now().Before(deadline) && sleepFor(r.ctx, pollInterval) {
			continue
		}
		r.history.append(event{Kind: kindOldLog, Peer: device.index, OrderIDs: device.getFollowedIDs()})
	}
}

// recordOrdersInForce records what current says at each peer, and what state says about it at one of the desks.
func (r *run) recordOrdersInForce() {
	for _, p := range r.peers {
		desk := r.peers[[]int{controlRoomIndex, secondDeskIndex}[p.index/2%2]]
		for _, arguments := range [][]string{
			{"current", "--json", "--data", p.directory},
			{"state", "--json", "--all", "--data", desk.directory, "--roster", "roster.csv", "--device", getDeviceName(p.index)},
		} {
			p.recordEvent(event{Kind: kindInForce, Detail: arguments[0], Log: r.parseEntries(r.runCommand(arguments...))})
		}
	}
}

// chooseSubject gives two subjects of a deployment a third of the orders.
func (r *run) chooseSubject(random *rand.Rand) string {
	count := subjectCount
	if r.deployment != nil {
		count = []int{busySubjectCount, deploymentSubjectCount, deploymentSubjectCount}[random.IntN(3)]
	}
	return fmt.Sprintf("intake/%d", random.IntN(count))
}

// adaptOrder changes the random choices of draftOrder to those of a deployment.
func (d *deployment) adaptOrder(random *rand.Rand, drafted *entry, now time.Time) {
	drafted.OneShot, drafted.TargetGroups = random.IntN(100) < 35, nil
	if random.IntN(100) < 45 {
		drafted.TargetGroups = []string{getDeviceGroup(random.IntN(2))}
	}
	drafted.DeskIndex = []int{controlRoomIndex, secondDeskIndex}[random.IntN(2)]
	if !d.isHarsh {
		drafted.IssuedAt, drafted.IsInformed = now, true
	}
	if d.isFlood {
		if drafted.ExpiresAt = (time.Time{}); random.IntN(5) == 0 {
			drafted.ExpiresAt = now.Add(time.Duration(10+random.IntN(81)) * time.Second)
		}
	}
}

// encodeNumber makes payload a number, by which a PLC's register identifies the order, followed by random white space.
func encodeNumber(payload []byte, number int64) {
	for index, value := range payload {
		payload[index] = " \t\n\r"[value%4]
	}
	copy(payload, strconv.FormatInt(number, 10))
}

// createVolume gives a peer a file system on a loop device, and returns the directory at which it is mounted.
func (p *peer) createVolume() string {
	p.volumePath = p.getArtifactPath(".volume")
	p.run.requireSuccess(os.Mkdir(p.volumePath, 0o700))
	p.run.runTool("mkfs.ext4", "-q", p.volumePath+".img", "512M")
	p.run.runTool("mount", "-o", "loop", p.volumePath+".img", p.volumePath)
	return p.volumePath
}

// syncVolume keeps a power loss from undoing what the test has written.
func (p *peer) syncVolume() {
	if p.volumePath != "" {
		p.run.runTool("sync", "--file-system", p.volumePath)
	}
}

// cutPower discards the writes that the peer has not synced, and restarts it.
func (p *peer) cutPower(downtime time.Duration) {
	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH stops the file system without writing its journal or data.
	const shutdownRequest, withoutFlush = 0x8004587d, 2
	volume, err := os.Open(p.volumePath)
	p.run.requireSuccess(err)
	p.run.requireSuccess(p.process.Signal(syscall.SIGSTOP))
	p.run.requireSuccess(errors.Join(unix.IoctlSetPointerInt(int(volume.Fd()), shutdownRequest, withoutFlush), volume.Close()))
	p.restartProcess(syscall.SIGKILL, downtime, func() {
		p.run.runTool("umount", p.volumePath)
		p.run.runTool("mount", "-o", "loop", p.volumePath+".img", p.volumePath)
	})
}

func (r *run) runTool(name string, arguments ...string) {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		r.requireSuccess(fmt.Errorf("%s %q: %w: %s", name, arguments, err, bytes.TrimSpace(output)))
	}
}

// listFaults returns the faults of a run. Those of a deployment include the kinds that need a bridge or a volume.
func (r *run) listFaults() []fault {
	if r.deployment == nil {
		return faults
	}
	listed := slices.Clone(faults)
	if r.isOrdinary() {
		listed = slices.DeleteFunc(listed, func(f fault) bool {
			return !slices.Contains([]string{"kill", "stop", faultPause, "partition", "empty disk", "old disk", "disk image"}, f.name)
		})
	}
	serviceFault := fault{name: "restart of a bridge or broker", isShared: true, inject: (*peer).restartService,
		isApplicable: func(p *peer) bool { return p.bridge != nil }}
	powerFault := fault{name: "power loss", isShared: true, isApplicable: func(p *peer) bool { return p.volumePath != "" },
		inject: func(p *peer, random *rand.Rand, duration time.Duration) {
			// An order is being stored and handed out at about the time of the loss.
			issued, publisherRandom := r.issueOrder(random), forkRandom(random)
			r.actors.Go(func() { r.publishOrder(publisherRandom, issued) })
			sleepFor(r.ctx, time.Duration(random.Int64N(int64(300*time.Millisecond))))
			p.cutPower(duration)
		}}
	for _, extra := range []fault{serviceFault, powerFault} {
		if slices.ContainsFunc(r.peers, extra.isApplicable) {
			listed = append(listed, extra, extra)
		}
	}
	return listed
}
