package cluster

import (
	"cmp"
	"context"
	"os"
	"slices"
	"syscall"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/procstat"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
)

const (
	// loadWindowSeconds is the period over which a peer's peak CPU load is taken. A process also reports its usage
	// that often, in case it crashes.
	loadWindowSeconds = 10
	// stopReportLead is how long before a planned stop a process reports its usage, since a kill gives no notice.
	stopReportLead = 50 * time.Millisecond
	// A start's evidence is polled every startPollInterval, which is therefore the error of its times.
	startPollInterval = 250 * time.Millisecond
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// sampleUsage measures the process's CPU time every second from time 0, and reports its usage.
func (p *peerProcess) sampleUsage() {
	for _, interval := range p.plan.Peers[p.config.PeerIndex].Running {
		if delay := interval.End - stopReportLead - p.clock.now(); interval.End != scenario.Forever && delay > 0 {
			time.AfterFunc(delay, func() { p.reportUsage(nil) })
		}
	}
	// A process that starts after time 0 counts the daemon's start. The phase keeps the peers from waking together.
	totals := []time.Duration{time.Duration(p.cpuBaseline.Load())}
	if p.clock.now() < 0 {
		p.clock.sleepUntil(context.Background(), 0)
		totals[0] = readCPUTime()
	}
	p.cpuBaseline.Store(int64(totals[0]))
	time.Sleep(time.Second * time.Duration(p.config.PeerIndex) / time.Duration(len(p.plan.Peers)))
	p.fileSystem.takeSyncTimes()
	for second, ticks := 1, time.Tick(time.Second); ; second++ {
		<-ticks
		totals = append(totals[max(0, len(totals)-loadWindowSeconds):], readCPUTime())
		percent := 100 * (totals[len(totals)-1] - totals[0]).Seconds() / loadWindowSeconds
		p.mutex.Lock()
		p.usage.MaxCPUPercent = max(p.usage.MaxCPUPercent, percent)
		p.mutex.Unlock()
		if second%loadWindowSeconds == 0 {
			p.reportUsage(nil)
		}
	}
}

// measureStart returns once the start is complete. It omits a start in the warm-up.
func (p *peerProcess) measureStart() {
	for isComplete := p.socket.startedAt < 0; !isComplete; time.Sleep(startPollInterval) {
		var evidence decision.Evidence
		p.daemon.Call(func(now time.Duration, core *peer.Peer) { evidence = core.GetEvidence(now) })
		p.mutex.Lock()
		p.startMeter.RecordEvidence(evidence)
		p.startedAt, isComplete = cmp.Or(p.startedAt, p.clock.now()-evidence.Now), p.startMeter.IsComplete()
		p.mutex.Unlock()
	}
}

// reportUsage sends the process's usage since time 0, after addStatus, if not nil, has completed it.
func (p *peerProcess) reportUsage(addStatus func(*processUsage)) {
	if p.clock.now() < 0 || p.daemon == nil {
		return
	}
	p.mutex.Lock()
	p.usage.SyncTimes.merge(p.fileSystem.takeSyncTimes())
	usage := p.usage
	if p.startedAt != 0 {
		p.startMeter.FillUsage(p.clock.now()-p.startedAt, &usage.Usage)
	}
	usage.SyncTimes = slices.Clone(usage.SyncTimes)
	p.mutex.Unlock()

	p.socket.measure(&usage)
	usage.SocketDropCount += p.gateway.countDrops()
	usage.SignatureCheckCount, usage.CertificateCheckCount = p.signatureCheckCount.Load(), p.certificateCheckCount.Load()
	usage.HonestBanCount = int(p.honestBanCount.Load())
	usage.CPUTime = readCPUTime() - time.Duration(p.cpuBaseline.Load())
	usage.MaxResidentBytes = procstat.ReadMaxResidentBytes(os.Getpid())
	chain := p.daemon.GetChain()
	usage.Generation, usage.HeadHash = chain.Generation(), chain.HeadHash()
	if addStatus != nil {
		addStatus(&usage)
	}
	p.sendEvent(event{At: p.clock.now(), Usage: &usage})
}

// measureHostLoad returns the share of the machine's CPU time that was not idle, in its busiest second and on
// average, from time 0 until ctx ends.
func measureHostLoad(ctx context.Context, clock clock) (maxPercent, meanPercent float64) {
	if !clock.sleepUntil(ctx, 0) {
		return 0, 0
	}
	first := procstat.ReadHostTimes()
	for previous := first; clock.sleepUntil(ctx, clock.now()+time.Second); {
		times := procstat.ReadHostTimes()
		maxPercent, meanPercent, previous = max(maxPercent, times.ComputeBusyPercent(previous)), times.ComputeBusyPercent(first), times
	}
	return maxPercent, meanPercent
}
