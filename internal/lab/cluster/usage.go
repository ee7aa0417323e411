package cluster

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// loadWindowSeconds is the period over which a peer's peak CPU load is taken. A process also reports its usage
	// that often, in case it crashes.
	loadWindowSeconds = 10
	// stopReportLead is how long before a planned stop a process reports its usage, since a kill gives no notice.
	stopReportLead = 50 * time.Millisecond
)

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readProcFields returns the numbers on the line of a Linux /proc file that starts with label, or nil.
func readProcFields(path, label string) (numbers []int64) {
	contents, _ := os.ReadFile(path) // Other systems have no such file.
	for line := range strings.Lines(string(contents)) {
		if fields := strings.Fields(line); len(fields) > 0 && fields[0] == label {
			for _, field := range fields[1:] {
				if number, err := strconv.ParseInt(field, 10, 64); err == nil {
					numbers = append(numbers, number)
				}
			}
		}
	}
	return numbers
}

// sampleUsage measures the process's CPU time every second from time 0, and reports its usage.
func (p *peerProcess) sampleUsage() {
	for _, interval := range p.plan.Peers[p.config.PeerIndex].Running {
		if delay := interval.End - stopReportLead - p.clock.now(); interval.End != scenario.Forever && delay > 0 {
			time.AfterFunc(delay, func() { p.reportUsage(nil) })
		}
	}
	// A process that starts after time 0 counts its start. The phase keeps the peers from waking together.
	totals := []time.Duration{0}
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

// reportUsage sends the process's usage since time 0, after addStatus, if not nil, has completed it.
func (p *peerProcess) reportUsage(addStatus func(*processUsage)) {
	if p.clock.now() < 0 || p.daemon == nil {
		return
	}
	p.mutex.Lock()
	p.usage.SyncTimes.merge(p.fileSystem.takeSyncTimes())
	usage := p.usage
	usage.SyncTimes = slices.Clone(usage.SyncTimes)
	p.mutex.Unlock()

	p.socket.measure(&usage)
	usage.SignatureCheckCount, usage.CertificateCheckCount = p.signatureCheckCount.Load(), p.certificateCheckCount.Load()
	usage.HonestBanCount = int(p.honestBanCount.Load())
	usage.CPUTime = readCPUTime() - time.Duration(p.cpuBaseline.Load())
	// The peak of getrusage would include the runner's memory, which exec inherits.
	if kibibytes := readProcFields("/proc/self/status", "VmHWM:"); len(kibibytes) > 0 {
		usage.MaxResidentBytes = kibibytes[0] << 10
	}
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
	const idleColumn, waitColumn, columnCount = 3, 4, 8 // Later columns repeat parts of these.
	var busyTicks, totalTicks []int64
	findPercent := func(first int) float64 {
		last := len(busyTicks) - 1
		return 100 * float64(busyTicks[last]-busyTicks[first]) / float64(max(totalTicks[last]-totalTicks[first], 1))
	}
	for at := time.Duration(0); clock.sleepUntil(ctx, at); at = clock.now() + time.Second {
		columns := readProcFields("/proc/stat", "cpu")
		if len(columns) < columnCount {
			break
		}
		var total int64
		for _, ticks := range columns[:columnCount] {
			total += ticks
		}
		busyTicks, totalTicks = append(busyTicks, total-columns[idleColumn]-columns[waitColumn]), append(totalTicks, total)
		maxPercent, meanPercent = max(maxPercent, findPercent(max(len(busyTicks)-2, 0))), findPercent(0)
	}
	return maxPercent, meanPercent
}
