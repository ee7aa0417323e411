package link

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// The first train of a peer that knows nothing has minTrainBytes, which is a second at minRate.
	// Each further one is at most trainGrowth times as long.
	minTrainBytes         = 1200
	maxFirstTrainBytes    = 6 << 10
	trainGrowth           = 8
	maxTrainBytes         = 48 << 10
	maxDownlinkTrainBytes = 32 << 10
	maxMeteredTrainBytes  = 12 << 10
	minTrainPacketCount   = 10
	maxTrainPacketCount   = 96
	// A train should last one and a half round trips, since jitter grows with the delay, within these limits.
	minTrainDuration = 100 * time.Millisecond
	maxTrainDuration = 3 * time.Second
	// The first and last edgeEchoCount packets of an uplink train ask for an echo, and innerEchoCount between them.
	edgeEchoCount  = 2
	innerEchoCount = 8
	// minObservationCount packets or echoes make a sample.
	minObservationCount = 3
	// maxEchoSpeedup bounds the factor by which false echoes can raise a sample.
	maxEchoSpeedup = 8

	// A train delays other packets by at most maxTrainDebt, since a short modem queue drops the rest of it.
	maxTrainDebt = 3 * time.Second

	// Trains that neighbors request take at most trainShare of the uplink, and trainBurst of it at once.
	trainShare = 0.1
	trainBurst = 500 * time.Millisecond
	// One link gets linkTrainBurst bytes of them, and then linkTrainRate a second.
	linkTrainBurst = 4 * maxTrainBytes
	linkTrainRate  = 100
	// A metered peer spends meteredTrainBurst bytes on all trains, and then meteredTrainRate a second: 2.6 MB a month.
	meteredTrainBurst = 256 << 10
	meteredTrainRate  = 1
)

// train is a run of packets that are sent back to back. The slowest link on the path spreads them out, so the times of
// their arrival show its rate, whatever random loss removes and however long a queue precedes them.
type train struct {
	link                    *Link
	id                      byte
	packetCount, packetSize int
	expectedCount           int  // observations, without loss
	isLongest               bool // no longer train is allowed
	isTruncated             bool // the partner can afford no longer train
	startedAt, deadline     time.Duration
	duration                time.Duration // the time that the train should last
	jitter                  time.Duration // of the path, before the train
	// packetGap, unless it is 0, spaces an uplink train at the unverified rate. A short queue then drops it only if that
	// rate is too high. Such a train gives no sample.
	packetGap time.Duration
	// fallbackRate is what a shorter train has shown, in case a short queue drops most of this one.
	fallbackRate Rate
	// tokens holds, for each packet of an uplink train that has been sent, the random value that its echo must repeat, or 0.
	tokens       []uint32
	observations []trainObservation
}

// trainObservation says that byteCount bytes had passed the link at arrival. Only differences have a meaning.
type trainObservation struct {
	byteCount int64
	arrival   uint32        // the receiver's clock in microseconds, modulo 2^32
	elapsed   time.Duration // since the start of the train, by this peer's clock
}

func newTrainBudget(uplink Rate) wire.Budget {
	return wire.NewBudget(trainShare*float64(uplink), float64(max(uplink.ComputeBytesIn(trainBurst), 2*minTrainBytes)))
}

func (t *train) getBytes() int { return t.packetCount * t.packetSize }

func (l *Link) getTrainDuration() time.Duration {
	roundTrip := l.path.minRoundTrip
	for other := range l.endpoint.Links() { // the least round trip of a link that opened behind a queue is too long
		if other.isRepresentative() {
			roundTrip = min(roundTrip, 2*other.path.minRoundTrip+minTrainDuration)
		}
	}
	return min(max(roundTrip*3/2, minTrainDuration), maxTrainDuration)
}

// startTrain sends or requests a train of about byteCount bytes, unless a metered peer cannot afford it.
func (e *Endpoint) startTrain(now time.Duration, m *rateMeter, l *Link, byteCount int) bool {
	a, maxBytes := &e.access, maxTrainBytes
	if m.direction == directionDown {
		maxBytes = maxDownlinkTrainBytes
	}
	if a.estimate.IsMetered || l.claims.remote.IsMetered {
		maxBytes = maxMeteredTrainBytes
	}
	// A train takes seconds of a slow partner's link, and shows little if that is slower than this one.
	isPartnerSlower := l.claims.remote.IsSlow() && m.getPartnerRate(l) < m.rate
	if isPartnerSlower {
		maxBytes = minTrainBytes
	}
	if byteCount = max(byteCount, minTrainBytes); byteCount > maxBytes*3/4 {
		byteCount = maxBytes
	}
	if a.estimate.IsMetered && !a.meteredBudget.Take(now, float64(byteCount)) {
		return false
	}
	// Packets of baseMTU pass any path, so a train says nothing false while the path MTU is unknown.
	packetSize := min(byteCount/minTrainPacketCount, baseMTU)
	t := &train{
		link: l, id: byte(e.config.Session.Random.Uint32()), packetCount: byteCount / packetSize, packetSize: packetSize,
		isLongest: byteCount == maxBytes, startedAt: now, duration: l.getTrainDuration(),
		isTruncated: isPartnerSlower, jitter: l.path.getJitter(),
	}
	t.deadline = now + 4*(l.RetransmitTimeout()+t.duration+e.GetFadeDelay())
	m.train = t
	a.wakeAt(t.deadline)
	if m.direction == directionUp {
		if m.isVerifying() && m.droppedTrainCount > 0 && !m.hasOverloadEvidence {
			t.packetGap = m.rate.ComputeTransmitTime(packetSize)
		}
		l.sendUplinkTrain(now, t)
	} else {
		l.sendLinkMessage(kindTrainRequest, binary.AppendUvarint([]byte{t.id, byte(t.packetCount)}, uint64(packetSize)))
	}
	return true
}

// sendUplinkTrain sends the packets of t that are due.
func (l *Link) sendUplinkTrain(now time.Duration, t *train) {
	a := &l.endpoint.access
	for index := len(t.tokens); index < t.packetCount && a.isDue(now, t.startedAt+time.Duration(index)*t.packetGap); index++ {
		t.tokens = append(t.tokens, 0)
		plaintext := l.endpoint.plaintext[:0]
		if index < edgeEchoCount || index >= t.packetCount-edgeEchoCount || index%(t.packetCount/innerEchoCount) == 0 {
			t.tokens[index] = l.endpoint.config.Session.Random.Uint32() | 1
			t.expectedCount++
			plaintext = binary.BigEndian.AppendUint32(append(plaintext, frameEchoRequest), t.tokens[index])
		}
		l.sendPadded(now, plaintext, t.packetSize)
	}
}

// handleEchoRequest answers at once, because the sender checks the reported times against its own clock.
func (l *Link) handleEchoRequest(now time.Duration, token uint32) {
	plaintext := binary.BigEndian.AppendUint32(append(l.endpoint.plaintext[:0], frameEcho), token)
	plaintext = binary.BigEndian.AppendUint32(plaintext, uint32(now/time.Microsecond))
	if size := len(plaintext) + l.getPacketOverhead(); l.takeTrainBudget(now, &l.endpoint.access.echoBudget, 1, size) == 1 {
		l.sendPadded(now, plaintext, size)
	}
}

// takeTrainBudget returns how many of packetCount packets the budgets allow for a neighbor's measurement, and charges them.
func (l *Link) takeTrainBudget(now time.Duration, shared *wire.Budget, packetCount, packetSize int) int {
	a := &l.endpoint.access
	budgets := []*wire.Budget{&l.trainBudget, shared, &a.meteredBudget}
	if !a.estimate.IsMetered {
		budgets = budgets[:2]
	}
	allowedCount := packetCount
	for _, budget := range budgets {
		allowedCount = min(allowedCount, int(budget.Available(now))/packetSize)
	}
	// Public peers become the relays, so a crowd behind NAT must not keep them from measuring against each other.
	if !l.claims.remote.IsPublic && len(l.endpoint.bySerial) >= manyLinkCount {
		fullBudget := newTrainBudget(a.estimate.Uplink)
		allowedCount = min(allowedCount, int(shared.Available(now)-fullBudget.Available(now)/2)/packetSize)
	}
	// A metered peer keeps half of its budget for its own measurements.
	isReserved := a.estimate.IsMetered && a.meteredBudget.Available(now) < meteredTrainBurst/2
	if allowedCount < min(packetCount, 2*minObservationCount) || isReserved || l.isRestricted {
		return 0
	}
	for _, budget := range budgets {
		budget.Charge(now, float64(allowedCount*packetSize))
	}
	return allowedCount
}

// handleTrainRequest sends as much of the train as the budgets allow. A train of 0 packets is a refusal.
func (l *Link) handleTrainRequest(now time.Duration, body []byte) error {
	reader := wire.NewReader(body)
	id, packetCount, packetSize := reader.Byte(), reader.Count(maxTrainPacketCount), reader.Count(baseMTU)
	if packetSize < minTrainBytes/minTrainPacketCount {
		reader.Fail()
	}
	if err := reader.Err(); err != nil {
		return err
	}
	// A train behind another one could overflow the modem's queue.
	if l.endpoint.pacer.Available(now) < -maxTrainBytes {
		packetCount = 0
	}
	packetCount = l.takeTrainBudget(now, &l.endpoint.access.trainBudget, packetCount, packetSize)
	if packetCount == 0 && l.trainBudget.Take(now, baseMTU) {
		l.sendPadded(now, append(l.endpoint.plaintext[:0], frameTrain, id, 0, 0), 0)
	}
	for index := range packetCount {
		l.sendPadded(now, append(l.endpoint.plaintext[:0], frameTrain, id, byte(index), byte(packetCount)), packetSize)
	}
	return nil
}

// findTrain returns the train of m that is in progress on l, or nil.
func (l *Link) findTrain(m *rateMeter) *train {
	if m.train == nil || m.train.link != l {
		return nil
	}
	return m.train
}

func (l *Link) handleTrainPacket(now time.Duration, id byte, index, packetCount int) {
	t := l.findTrain(&l.endpoint.access.downlink)
	if t == nil || t.id != id || len(t.observations) >= maxTrainPacketCount {
		return
	}
	if packetCount < t.packetCount {
		t.packetCount, t.isLongest, t.isTruncated = packetCount, true, true
	}
	t.expectedCount = t.packetCount
	// The packets of other neighbors pass the same downlink, so they count too.
	t.addObservation(now, l.endpoint.CountReceivedBytes(), uint32(now/time.Microsecond), index+1 >= packetCount)
}

func (l *Link) handleEcho(now time.Duration, token, arrival uint32) {
	t := l.findTrain(&l.endpoint.access.uplink)
	if t == nil || token == 0 {
		return
	}
	if index := slices.Index(t.tokens, token); index >= 0 {
		t.tokens[index] = 0
		// Packets that were lost on the way have passed the uplink too.
		t.addObservation(now, int64((index+1)*t.packetSize), arrival, index+1 == t.packetCount)
	}
}

func (t *train) addObservation(now time.Duration, byteCount int64, arrival uint32, isLast bool) {
	t.observations = append(t.observations, trainObservation{byteCount, arrival, now - t.startedAt})
	isReordered := len(t.observations) < t.expectedCount/2
	if t.deadline = now; !isLast || isReordered {
		// The next few observations may be lost. At first only minRate bounds their distance.
		gap := minRate.ComputeTransmitTime(t.packetSize)
		if count := len(t.observations); count >= minObservationCount {
			gap = (now - t.startedAt - t.observations[0].elapsed) / time.Duration(count-1)
		}
		t.deadline += 4*gap + t.duration
	}
	t.link.endpoint.access.wakeAt(t.deadline)
}

// computeRate returns the rate that the train has shown and the time that its observations span, or 0 if they are too few.
func (t *train) computeRate() (rate Rate, spread time.Duration) {
	count := len(t.observations)
	if count < minObservationCount {
		return 0, 0
	}
	byteCount, spread := computeSpread(t.observations)
	// Jitter and loss leave gaps in which the downlink is idle, so the densest half is the more exact.
	rate = computeRate(byteCount, spread)
	for start, length := 0, max(count/2+1, minObservationCount); t.tokens == nil && start+length <= count; start++ {
		rate = max(rate, computeRate(computeSpread(t.observations[start:start+length])))
	}
	return rate, spread
}

// addJitterAllowance returns the highest uplink rate at which the path's jitter could have spread the train to the reported one.
func (t *train) addJitterAllowance(reported Rate) Rate {
	if t.tokens == nil {
		return reported
	}
	return computeRate(t.getBytes(), reported.ComputeTransmitTime(t.getBytes())-t.jitter)
}

// computeProvenRate returns the highest rate that this peer's own clock allows for. The receiver of an uplink train
// reports the times, but cannot echo a token before its packet has left. Half of the time is granted to the way back.
func (t *train) computeProvenRate() Rate {
	if t.tokens == nil || len(t.observations) == 0 {
		return math.MaxFloat32
	}
	last := slices.MaxFunc(t.observations, func(a, b trainObservation) int { return cmp.Compare(a.byteCount, b.byteCount) })
	minSendTime := max((last.elapsed-t.link.path.minRoundTrip)/2, last.elapsed/maxEchoSpeedup)
	return computeRate(int(last.byteCount), minSendTime)
}

// computeSpread returns the ranges of the byte counts and of the times, which tolerate reordering.
func computeSpread(observations []trainObservation) (int, time.Duration) {
	var minBytes, maxBytes int64
	var minTime, maxTime time.Duration
	for _, o := range observations {
		byteCount := o.byteCount - observations[0].byteCount
		arrival := time.Duration(int32(o.arrival-observations[0].arrival)) * time.Microsecond
		minBytes, maxBytes = min(minBytes, byteCount), max(maxBytes, byteCount)
		minTime, maxTime = min(minTime, arrival), max(maxTime, arrival)
	}
	return int(maxBytes - minBytes), maxTime - minTime
}
