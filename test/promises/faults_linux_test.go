package promises

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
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
}

var faults = []fault{
	{name: "kill after a confirmation", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		issued := p.run.issueOrder(random)
		p.run.offerOrder(p, issued)
		p.restartProcess(syscall.SIGKILL, duration, func() {})
	}},
	{name: "kill", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, duration, func() {})
	}},
	{name: "stop", inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGTERM, duration, func() {})
	}},
	{name: "pause", inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.pauseProcess(duration) }},
	{name: "partition", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.partitionPeer(duration, false, false) }},
	{name: "inbound partition", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.partitionPeer(duration, true, false) }},
	{name: "outbound partition", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) { p.partitionPeer(duration, false, true) }},
	{name: "empty disk", isShared: true, inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, duration, p.removeStore)
	}},
	{name: "old disk", inject: func(p *peer, _ *rand.Rand, duration time.Duration) {
		backupPath := p.directory + ".backup"
		p.restartProcess(syscall.SIGKILL, 0, func() { p.run.requireSuccess(os.CopyFS(backupPath, os.DirFS(p.getStorePath()))) })
		sleepFor(p.run.ctx, duration)
		p.restartProcess(syscall.SIGKILL, 0, func() {
			p.removeStore()
			p.run.requireSuccess(os.CopyFS(p.getStorePath(), os.DirFS(backupPath)))
			p.run.requireSuccess(os.RemoveAll(backupPath))
		})
	}},
	{name: "full disk", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.fillDisk(random, duration)
		p.limitFileSize(unix.RLIM_INFINITY)
	}},
	{name: "kill with a full disk", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.fillDisk(random, duration)
		p.restartProcess(syscall.SIGKILL, 0, func() {})
	}},
	{name: "damaged log", inject: func(p *peer, random *rand.Rand, duration time.Duration) {
		p.restartProcess(syscall.SIGKILL, duration, func() { p.damageLog(random) })
		p.republishDestroyedOrders()
	}},
}

func (p *peer) getStorePath() string { return filepath.Join(p.directory, "store") }

func (p *peer) restartProcess(signal syscall.Signal, downtime time.Duration, changeDisk func()) {
	p.stopProcess(signal)
	changeDisk()
	sleepFor(p.run.ctx, downtime)
	p.startProcess()
	// The next fault may use the files, and replays use the follower's view.
	p.run.waitUntil(getDeviceName(p.index)+" answers after its start", liveDeadline, func() bool { return p.hasResumed.Load() })
}

func (p *peer) pauseProcess(duration time.Duration) {
	p.run.requireSuccess(p.process.Signal(syscall.SIGSTOP))
	sleepFor(p.run.ctx, duration)
	p.run.requireSuccess(p.process.Signal(syscall.SIGCONT))
}

func (p *peer) removeStore() {
	p.recordEvent(event{Kind: kindLog, Log: p.readLog()})
	p.mutex.Lock()
	p.disk.Add(1)
	p.mutex.Unlock()
	p.run.relay.updatePorts(func() { p.port.generation = 0 })
	p.run.requireSuccess(os.RemoveAll(p.getStorePath()))
}

func (p *peer) partitionPeer(duration time.Duration, canSend, canReceive bool) {
	p.run.relay.updatePorts(func() { p.port.partition, p.port.canSendAcross, p.port.canReceiveAcross = 1, canSend, canReceive })
	sleepFor(p.run.ctx, duration)
	p.run.relay.updatePorts(func() { p.port.partition, p.port.canSendAcross, p.port.canReceiveAcross = 0, false, false })
}

func (p *peer) limitFileSize(size uint64) {
	p.run.requireSuccess(unix.Prlimit(p.process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

// listDataFiles returns none for an empty disk on which the peer has not delivered or synchronized yet.
func (p *peer) listDataFiles() []string {
	paths, err := filepath.Glob(filepath.Join(p.getStorePath(), "log", "*.data"))
	p.run.requireSuccess(err)
	return paths
}

// fillDisk makes either every write fail, or the next append to the log fail after a part of its bytes.
func (p *peer) fillDisk(random *rand.Rand, duration time.Duration) {
	var limit uint64
	if paths := p.listDataFiles(); random.IntN(2) == 0 && len(paths) > 0 {
		info, err := os.Stat(paths[len(paths)-1])
		p.run.requireSuccess(err)
		limit = uint64(info.Size()) + random.Uint64N(400)
	}
	p.limitFileSize(limit)
	sleepFor(p.run.ctx, duration)
}

// damageLog inverts one byte of a data file, in place.
func (p *peer) damageLog(random *rand.Rand) {
	paths := p.listDataFiles()
	if len(paths) == 0 {
		return
	}
	path := paths[random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	p.run.requireSuccess(err)
	if len(content) > 0 {
		content[random.IntN(len(content))] ^= 0xff
	}
	p.run.requireSuccess(os.WriteFile(path, content, 0o600))
}

// republishDestroyedOrders does what the author must do if damage hits an order before it has spread: no peer
// can repair the only copy. An order that any other peer has is left to the peers, unless that peer loses its disk
// before the order has reached the control room.
func (p *peer) republishDestroyedOrders() {
	for _, held := range p.readLog() {
		issued, isSigned := p.run.orders.Load(held.ID)
		if !isSigned || held.Unavailable == "" {
			continue
		}
		isOtherHolder := func(other *peer) bool { return other != p && slices.Contains(other.getFollowedIDs(), held.ID) }
		p.run.waitUntil("a damaged order reaches the control room or is published again", catchUpDeadline, func() bool {
			return isOtherHolder(p.run.peers[controlRoomIndex]) ||
				!slices.ContainsFunc(p.run.peers, isOtherHolder) && p.run.offerOrder(p, issued.(order))
		})
	}
}

// injectFaults goes through every fault in a seeded order, again and again, on up to half of the peers at a time.
func (r *run) injectFaults(random *rand.Rand) {
	var active sync.WaitGroup
	defer active.Wait()
	slots := make(chan struct{}, r.peerCount/2)
	var pending []int
	for end := time.Now().Add(r.duration); time.Now().Before(end) && sleepFor(r.ctx, r.faultInterval); pending = pending[1:] {
		if len(pending) == 0 {
			pending = random.Perm(len(faults))
		}
		chosen, victimCount := faults[pending[0]], 1
		if chosen.isShared {
			victimCount += random.IntN(r.peerCount / 4)
		}
		// Most faults are short, and a few outlast the link timeouts and a ceremony.
		duration := time.Duration(float64(r.duration/3) * random.Float64() * random.Float64())
		for range victimCount {
			slots <- struct{}{}
			victim, faultRandom := r.choosePeer(random), forkRandom(random)
			for victim.index == controlRoomIndex || victim.port.link != nil && !*failSlowPeers || !victim.busyMutex.TryLock() {
				victim = r.choosePeer(random)
			}
			victim.recordEvent(event{Kind: kindOffline, Detail: chosen.name})
			active.Go(func() {
				defer func() { victim.busyMutex.Unlock(); <-slots }()
				chosen.inject(victim, faultRandom, duration)
				victim.recordEvent(event{Kind: kindOnline})
			})
		}
	}
}
