package simulator

import "time"

// The cost of symmetric work, as a fraction of one public-key operation (verify_ms). At the default of
// 70 µs, a wake-up or a datagram costs 3.5 µs, encrypting or hashing a byte 2 ns, and multiplying a byte
// of a Reed-Solomon shard 0.1 ns.
const (
	eventsPerOperation      = 20
	hashedBytesPerOperation = 35_000
	codedBytesPerOperation  = 700_000
)

// The kernel's and the Go runtime's work around a sleep and a sync, fitted to real processes on one-core virtual
// machines (journal/cluster-drill.md). It counts as CPU time but delays nothing, because it shrinks as a process
// gets busy: a sleep shorter than fullSleepDuration costs in proportion.
const (
	sleepCost         = 125 * time.Microsecond
	fullSleepDuration = time.Millisecond
	orderSyncCost     = 2 * time.Millisecond
)

// A busy witness spends 23 to 25 µs, apart from public-key work, on each datagram that it handles or sends. That includes the
// kernel, the garbage collector and the timers of its links (journal/saturated-witnesses.md).
const witnessPacketsPerOperation = 3

// processor is a peer's single core.
type processor struct {
	operationCost time.Duration
	// idleAt is when the work that has been charged ends.
	idleAt time.Duration

	// total and peak count from time 0, the latter in nanoseconds.
	total time.Duration
	peak  peakMeter
}

// beginWork charges a wake-up at now, or after earlier work, and returns when it began.
func (p *processor) beginWork(now time.Duration) time.Duration {
	begin := max(now, p.idleAt)
	wakeCost, sleepDuration := p.operationCost/eventsPerOperation, min(begin-p.idleAt, fullSleepDuration)
	p.idleAt = begin
	// On a slow processor, wakeCost already exceeds sleepCost.
	p.countTime(begin, max(wakeCost, sleepCost*sleepDuration/fullSleepDuration))
	p.idleAt += wakeCost
	return begin
}

func (p *processor) countOrderSync() { p.countTime(p.idleAt, orderSyncCost) }

func (p *processor) chargeOperation() { p.charge(p.operationCost) }

func (p *processor) chargePacket(size int) {
	p.charge(p.operationCost/eventsPerOperation + p.operationCost*time.Duration(size)/hashedBytesPerOperation)
}

// chargeWitnessPacket adds what a datagram costs a witness beyond chargePacket.
func (p *processor) chargeWitnessPacket() {
	p.charge(p.operationCost/witnessPacketsPerOperation - p.operationCost/eventsPerOperation)
}

func (p *processor) chargeCoding(hashedBytes, codedBytes int) {
	p.charge(time.Duration(float64(p.operationCost) * (float64(hashedBytes)/hashedBytesPerOperation + float64(codedBytes)/codedBytesPerOperation)))
}

func (p *processor) charge(cost time.Duration) {
	p.countTime(p.idleAt, cost)
	p.idleAt += cost
}

// countTime adds work that starts at begin to the totals.
func (p *processor) countTime(begin, cost time.Duration) {
	if begin < 0 {
		return
	}
	p.total += cost
	p.peak.addAmount(begin, int64(cost))
}

func (p *processor) getMaxLoadPercent() float64 {
	return min(100*p.peak.getPeakRate()/float64(time.Second), 100)
}
