package promises

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// fault affects one peer, and returns once it has ended.
type fault struct {
	name   string
	inject func(p *peer, random *rand.Rand, duration time.Duration)
	// isShared applies the fault to several peers at once.
	isShared bool
	// includesWitnesses also applies it to each witness that no other fault affects, except the control room.
	includesWitnesses bool
	// isApplicable, if set, selects the peers that can have the fault.
	isApplicable func(*peer) bool
}

var faults = []fault{
	{name: "kill after a confirmation", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.killAfterPublication(random, duration, func() {})
	}},
	{name: "empty disk after a confirmation", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.killAfterPublication(random, duration, p.removeStore)
	}},
	{name: "kill", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, duration, func() {})
	}},
	{name: "stop", inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGTERM, duration, func() {})
	}},
	{name: faultPause, inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.pauseProcess(duration) }},
	{name: "partition", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.partitionPeer(duration, false, false) }},
	{name: "inbound partition", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.partitionPeer(duration, true, false) }},
	{name: "outbound partition", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.partitionPeer(duration, false, true) }},
	{name: "empty disk", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, duration, p.removeStore)
	}},
	{name: "empty disks at witnesses", includesWitnesses: true, inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, time.Duration(random.Float64()*float64(duration)), p.removeStore)
	}},
	{name: "empty disk in a partition", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.partitionPeer(duration, false, false, p.wipePeer)
	}},
	{name: "kill during recovery", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.wipePeer()
		sleepFor(p.run.ctx, time.Duration(random.Int64N(int64(time.Second))))
		p.restartProcess(syscall.SIGKILL, duration, func() {})
	}},
	{name: "old disk", inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restoreBackup(func() { sleepFor(p.run.ctx, duration) }, false, func() {})
	}},
	{name: "disk image", inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restoreImage(func() { sleepFor(p.run.ctx, duration) })
	}},
	{name: "backup over existing files", inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restoreBackup(func() { sleepFor(p.run.ctx, duration) }, true, func() {})
	}},
	{name: "truncated backup", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.restoreBackup(func() { sleepFor(p.run.ctx, duration) }, random.IntN(2) == 0, func() { p.destroyLogEnd(random) })
	}},
	{name: "truncated log", isShared: true, inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, duration, func() {
			p.beginDisk(diskTruncated)
			p.destroyLogEnd(random)
		})
	}},
	{name: faultFullDisk, inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.fillDisk(random, duration)
		p.limitFileSize(unix.RLIM_INFINITY)
	}},
	{name: "kill with a full disk", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.fillDisk(random, duration)
		p.restartProcess(syscall.SIGKILL, 0, func() {})
	}},
	{name: "damaged log", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, duration, func() { p.damageLog(random) })
	}},
}

func (p *peer) restartProcess(signal syscall.Signal, downtime time.Duration, changeDisk func()) {
	p.stopProcess(signal)
	disk := p.disk.Load()
	if changeDisk(); p.disk.Load() != disk {
		p.syncVolume()
	}
	sleepFor(p.run.ctx, downtime)
	p.startProcess()
	// The next fault may use the files, and replays use the follower's view.
	p.waitForFollower()
}

func (p *peer) waitForFollower() {
	p.run.waitUntil(getDeviceName(p.index)+" answers after its start", liveDeadline, func() bool { return p.hasResumed.Load() })
}

func (p *peer) pauseProcess(duration time.Duration) {
	p.run.requireSuccess(p.process.Signal(syscall.SIGSTOP))
	sleepFor(p.run.ctx, duration)
	p.run.requireSuccess(p.process.Signal(syscall.SIGCONT))
}

// partitionPeer cuts the peer off, calls each of actions, and heals the partition after a further duration.
func (p *peer) partitionPeer(duration time.Duration, canSend, canReceive bool, actions ...func()) {
	p.run.relay.updatePorts(func() { p.port.partition, p.port.canSendAcross, p.port.canReceiveAcross = 1, canSend, canReceive })
	for _, action := range actions {
		action()
	}
	sleepFor(p.run.ctx, duration)
	p.run.relay.updatePorts(func() { p.port.partition, p.port.canSendAcross, p.port.canReceiveAcross = 0, false, false })
}

func (p *peer) wipePeer() { p.restartProcess(syscall.SIGKILL, 0, p.removeStore) }

// killAfterPublication publishes a new order at p, and kills it at once. Only an unconfirmed order is published again.
func (p *peer) killAfterPublication(random *rand.Rand, downtime time.Duration, changeDisk func()) {
	issued := p.run.issueOrder(random)
	isConfirmed := p.run.offerOrder(p, issued)
	p.restartProcess(syscall.SIGKILL, downtime, changeDisk)
	if !isConfirmed {
		p.run.actors.Go(func() { p.run.publishOrder(random, issued) })
	}
}

// injectFaults goes through every fault in a seeded order, at least once, on up to half of the peers at a time.
func (r *run) injectFaults(random *rand.Rand) {
	var active sync.WaitGroup
	defer active.Wait()
	slots := make(chan struct{}, r.peerCount/2)
	var permutation []int
	faults := r.listFaults()
	end := time.Now().Add(r.duration)
	for count := 0; (count < len(faults) || time.Now().Before(end)) && sleepFor(r.ctx, r.chooseFaultDelay(random)); count++ {
		if count%len(faults) == 0 {
			permutation = random.Perm(len(faults))
		}
		chosen, victimCount := faults[permutation[count%len(faults)]], 1
		if chosen.isShared && !r.isOrdinary() {
			victimCount += random.IntN(r.peerCount / 4)
		}
		// Most faults are short, and a few outlast the link timeouts and a ceremony.
		maxDuration := r.duration / 3
		if r.isOrdinary() {
			maxDuration = min(maxDuration, maxOrdinaryFaultDuration)
		}
		duration := time.Duration(float64(maxDuration) * random.Float64() * random.Float64())
		tryFault := func(faultyPeer *peer) bool {
			slots <- struct{}{}
			isSpared := r.isSecondDeskSpared() && faultyPeer.index == secondDeskIndex || chosen.isApplicable != nil && !chosen.isApplicable(faultyPeer)
			if isSpared || faultyPeer.index == controlRoomIndex || faultyPeer.port.link != nil && !*failSlowPeers || !faultyPeer.busyMutex.TryLock() {
				<-slots
				return false
			}
			faultRandom := forkRandom(random)
			faultyPeer.recordEvent(event{Kind: kindOffline, Detail: chosen.name})
			active.Go(func() {
				defer func() { faultyPeer.busyMutex.Unlock(); <-slots }()
				chosen.inject(faultyPeer, faultRandom, duration)
				faultyPeer.recordEvent(event{Kind: kindOnline})
			})
			return true
		}
		for victimCount > 0 && r.ctx.Err() == nil {
			if tryFault(r.choosePeer(random)) {
				victimCount--
			}
		}
		if chosen.includesWitnesses {
			for _, witness := range r.getWitnesses() {
				tryFault(witness)
			}
		}
	}
}
