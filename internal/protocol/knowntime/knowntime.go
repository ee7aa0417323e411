// Package knowntime derives the known time from the clocks of a device and its witnesses, and dates starts by it.
//
// The known time is an interval. It contains the true time if most of the agreeing clocks are right, the monotonic
// clock drifts by at most 50 ppm, and every suspension advances the wall clock. Then an issue time that counts as passed is
// at most Margin ahead of the true time, and a start is dated over Margin after it. So no later start, on any disk, is dated at
// or before an order that has run.
//
// The package does no I/O and is not safe for concurrent use. Times of type int64 are milliseconds.
package knowntime

import (
	"math/rand/v2"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// Tolerance is the difference up to which two clocks agree, in addition to their round trips.
	Tolerance = 5 * time.Second
	// Margin moves from the test of an issue time to the date of a start. It must not shrink between two releases.
	Margin = 100 * time.Millisecond
	// MaxRoundTrip is that of the slowest answer that counts, so a witness cannot widen the interval at will.
	MaxRoundTrip = 20 * time.Second
	// disputeTimeout is how long the first round awaits a further witness while the clocks differ, since it may tie them.
	disputeTimeout = 10 * time.Second
	// maxSlew is the largest gain of the wall clock on the monotonic one that is no start. It only widens the interval.
	maxSlew = time.Second
	// maxOutage limits how far the device's clock may date a start ahead of the known time; see DateStart.
	maxOutage = 30 * 24 * time.Hour
	// catchUpTime after its start, a witness has the orders of its outage.
	catchUpTime = 2 * time.Minute
	// driftDivisor states the monotonic clock's error of 50 ppm.
	driftDivisor = 20_000
	// minPlausibleTime is 2020-01-01. An earlier clock was never set.
	minPlausibleTime = 1_577_836_800_000
	// maxWallTime keeps every sum of times from overflowing.
	maxWallTime = 1 << 48
	// The witnesses are asked again after about shortRefreshInterval, which keeps the drift near Margin.
	// A device with a synchronized clock or a costly link takes longRefreshInterval while it knows the time.
	shortRefreshInterval = time.Hour
	longRefreshInterval  = 24 * time.Hour
	// The kernel's state is read at most once in minPollInterval, and once in maxPollInterval while the time is unknown.
	minPollInterval = time.Second
	maxPollInterval = 10 * time.Second
)

// Sources are the time sources of a device, apart from the monotonic time.
type Sources struct {
	// WallClock returns the device's Unix time at the monotonic time now. It may be wrong. Nil is a clock that was never set.
	WallClock func(now time.Duration) int64
	// IsWallClockTrusted means that the operator vouches for WallClock.
	IsWallClockTrusted bool
	// IsWallClockSynchronized, unless it is nil, returns whether the kernel reports WallClock as synchronized.
	IsWallClockSynchronized func() bool
}

// Witnesses describes the peers whose clocks count.
type Witnesses struct {
	Count int
	// AreNeighbors means that none is configured. Anyone can become a neighbor, so they count only beside the device's clock.
	AreNeighbors bool
	// AreCostly means that the device's link is slow or metered.
	AreCostly bool
}

// WrongClock is a clock that disagrees with the known time, or with the device's clock while the time is unknown.
type WrongClock struct {
	// Name is that of a witness, or empty for the device's own clock.
	Name string
	// Offset is how far the clock is ahead of that time.
	Offset time.Duration
}

// Clock is what a device knows about the time.
type Clock struct {
	sources   Sources
	random    *rand.Rand
	witnesses Witnesses

	// ownOffset is the lowest difference between the wall clock and the monotonic one since the round began.
	// The latest one was higher by slew.
	ownOffset, slew int64
	isSynchronized  bool
	polledAt        time.Duration
	// missedTime is how far other clocks have shown both of the device's to be behind, until Observe reports it.
	missedTime int64
	// carried is the known time of a start that only a neighbor's clock has begun, until a witness answers.
	// CheckForMissedTime leaves it in nextCarried.
	carried, nextCarried estimate
	// isLeadDismissed is set by DismissLead, until the next start.
	isLeadDismissed bool

	// samples were requested at or after resetAt, the latest start.
	samples []sample
	resetAt time.Duration
	// lastKnown is the latest estimate since then that was known.
	estimate, lastKnown estimate
	// revision and correctionCount are the results of GetRevision.
	revision, correctionCount int

	// isAsking is true from roundAt until the samples since then suffice.
	// hasCompleteRound means that one has ended since resetAt.
	isAsking, hasCompleteRound bool
	// disputeUntil, unless it is 0, is disputeTimeout after the latest sample of that first round.
	roundAt, refreshAt, disputeUntil time.Duration
}

// New returns a Clock whose first round begins now.
func New(now time.Duration, sources Sources, random *rand.Rand) *Clock {
	c := &Clock{sources: sources, random: random, polledAt: wire.Past}
	c.pollKernel(now)
	c.reset(now)
	return c
}

// ReadWallClock returns the device's own clock, which is what a witness states.
func (c *Clock) ReadWallClock(now time.Duration) int64 {
	if c.sources.WallClock == nil {
		return 0
	}
	return min(max(c.sources.WallClock(now), 0), maxWallTime)
}

func (c *Clock) measureOffset(now time.Duration) int64 {
	if c.sources.WallClock == nil {
		return 0
	}
	return c.ReadWallClock(now) - now.Milliseconds()
}

// HasStepped reports whether the wall clock has stepped forward since the last Observe, as it does in a suspension.
func (c *Clock) HasStepped(now time.Duration) bool {
	return max(c.measureOffset(now)-c.ownOffset, c.missedTime) > maxSlew.Milliseconds()
}

// CheckForMissedTime takes the clock that any peer has read since sentAt. One that is ahead of the known time counts as a
// forward step. Either of the two may be right, so the time stays known as the interval that covers both, up to MaxRoundTrip.
func (c *Clock) CheckForMissedTime(now, sentAt time.Duration, wallTime uint64) {
	known, reading := c.GetTime(now), int64(min(wallTime, maxWallTime))
	if !known.IsKnown || reading-known.Latest <= Tolerance.Milliseconds() || c.HasStepped(now) {
		return
	}
	offsets := interval{known.Earliest - now.Milliseconds(), reading - sentAt.Milliseconds() + 1}
	c.missedTime = reading - known.Latest
	c.nextCarried = estimate{interval: offsets, at: now, isKnown: offsets.high-offsets.low <= MaxRoundTrip.Milliseconds()}
}

// RecordMissedTime takes milliseconds that the device's clocks have not counted. Above Tolerance, they are a forward step.
func (c *Clock) RecordMissedTime(lead int64) {
	if lead > Tolerance.Milliseconds() {
		c.missedTime, c.nextCarried = lead, estimate{}
	}
}

// Observe reads the device's clock. It returns the size of a forward step, which is a start, or else 0.
func (c *Clock) Observe(now time.Duration) (forwardStep time.Duration) {
	isChanged := c.pollKernel(now)
	step := c.measureOffset(now) - c.ownOffset
	if forward := max(step, c.missedTime); forward > maxSlew.Milliseconds() {
		if c.carried, c.nextCarried = c.nextCarried, (estimate{}); step > maxSlew.Milliseconds() {
			c.carried = estimate{}
		}
		c.reset(now)
		return convertMilliseconds(forward)
	}
	c.ownOffset, c.slew = c.ownOffset+min(step, 0), max(step, 0)
	if step < -maxSlew.Milliseconds() {
		c.BeginRound(now)
	} else if step < 0 || isChanged {
		c.updateEstimate(now)
	}
	return 0
}

func convertMilliseconds(count int64) time.Duration {
	const limit = int64(wire.Never / time.Millisecond)
	return time.Duration(min(max(count, -limit), limit)) * time.Millisecond
}

func (c *Clock) pollKernel(now time.Duration) (isChanged bool) {
	if now < c.polledAt+minPollInterval {
		return false
	}
	wasSynchronized := c.isSynchronized
	c.isSynchronized, c.polledAt = c.sources.IsWallClockSynchronized != nil && c.sources.IsWallClockSynchronized(), now
	return c.isSynchronized != wasSynchronized
}

// reset discards the samples, since the monotonic clock omits a suspension, and begins a round.
func (c *Clock) reset(now time.Duration) {
	c.samples, c.resetAt, c.estimate, c.lastKnown = nil, now, estimate{}, estimate{}
	c.revision, c.hasCompleteRound, c.missedTime, c.isLeadDismissed = c.revision+1, false, 0, false
	c.BeginRound(now)
}

// BeginRound asks the witnesses again. The earlier samples count until that round ends.
func (c *Clock) BeginRound(now time.Duration) {
	offset := c.measureOffset(now)
	for index := range c.samples {
		c.samples[index].high += max(0, offset-c.ownOffset)
	}
	c.ownOffset, c.slew, c.isAsking, c.roundAt = offset, 0, true, now
	c.refreshAt = now + wire.AddJitter(c.random, shortRefreshInterval)
	c.updateEstimate(now)
}

// SetWitnesses takes the present witnesses, and begins a round if one is due.
func (c *Clock) SetWitnesses(now time.Duration, witnesses Witnesses) {
	isChanged := witnesses != c.witnesses
	if c.disputeUntil != 0 && now >= c.disputeUntil {
		c.disputeUntil, isChanged = 0, true
	}
	if c.witnesses = witnesses; now >= c.refreshAt {
		c.BeginRound(now)
	} else if isChanged {
		c.isAsking = c.isAsking || !c.estimate.isKnown && len(c.samples) < witnesses.Count
		c.updateEstimate(now)
	}
}

// NextDeadline returns when Observe and SetWitnesses must be called.
func (c *Clock) NextDeadline() time.Duration {
	if c.disputeUntil != 0 {
		return min(c.refreshAt, c.disputeUntil)
	} else if !c.estimate.isKnown && c.sources.IsWallClockSynchronized != nil {
		return min(c.refreshAt, c.polledAt+maxPollInterval)
	}
	return c.refreshAt
}

// GetRound returns when the current round began, and whether it needs more samples.
func (c *Clock) GetRound() (beganAt time.Duration, isAsking bool) { return c.roundAt, c.isAsking }

// NeedsSample reports whether the current round lacks the time of a witness.
func (c *Clock) NeedsSample(witness [32]byte) bool {
	return c.isAsking && !slices.ContainsFunc(c.samples, func(s sample) bool { return s.witness == witness && s.at >= c.roundAt })
}

// AddSample takes the answer of a witness to a request that was sent at sentAt. It returns false if that is too old.
// unverifiedFor is the witness's result of GetUnverifiedTime.
func (c *Clock) AddSample(now, sentAt time.Duration, witness [32]byte, name string, wallTime uint64, unverifiedFor time.Duration) bool {
	if sentAt < max(c.resetAt, now-MaxRoundTrip) || sentAt > now {
		return false
	}
	reading := int64(min(wallTime, maxWallTime))
	c.samples = slices.DeleteFunc(c.samples, func(s sample) bool { return s.witness == witness })
	offsets := interval{reading - now.Milliseconds() - 1, reading - sentAt.Milliseconds() + 1}
	resumedAt := wire.Past
	if unverifiedFor > 0 {
		resumedAt = now - unverifiedFor
	}
	c.samples, c.carried = append(c.samples, sample{witness, name, now, resumedAt, offsets}), estimate{}
	if !c.hasCompleteRound {
		c.disputeUntil = now + disputeTimeout
	}
	wasProvisional := c.estimate.isKnown && !c.hasCompleteRound
	if c.updateEstimate(now); wasProvisional && !c.estimate.isKnown {
		c.correctionCount++
	}
	return true
}

// IsDisputed reports whether the current round lacks a sample of the answerCount witnesses that are in contact,
// or has one that disagrees. The further answers may then change the time.
func (c *Clock) IsDisputed(now time.Duration, answerCount int) bool {
	isWitness := func(clock WrongClock) bool { return clock.Name != "" }
	return c.isAsking && (len(c.samples) < answerCount || slices.ContainsFunc(c.ListWrongClocks(now), isWitness))
}

// IsUnanimous reports whether a round has ended, and the device's clock and every answer agree with the known time.
func (c *Clock) IsUnanimous(now time.Duration) bool {
	return !c.isAsking && c.estimate.isKnown && len(c.ListWrongClocks(now)) == 0
}

// RetainSamples discards the samples of the devices that are no longer witnesses, and then asks again.
func (c *Clock) RetainSamples(now time.Duration, isWitness func(witness [32]byte) bool) {
	count := len(c.samples)
	if c.samples = slices.DeleteFunc(c.samples, func(s sample) bool { return !isWitness(s.witness) }); len(c.samples) < count {
		c.BeginRound(now)
	}
}

// GetRevision returns a number that changes with the result of GetTime, other than by the passing of time,
// and the number of times that the known time has moved by more than Tolerance, or that the first round of a start has
// withdrawn it.
func (c *Clock) GetRevision() (revision, correctionCount int) { return c.revision, c.correctionCount }

// GetTime returns the known time at the monotonic time at.
func (c *Clock) GetTime(at time.Duration) decision.Time {
	if !c.estimate.isKnown {
		return decision.Time{}
	}
	offsets := c.estimate.getOffsets(at)
	earliest := at.Milliseconds() + offsets.low
	return decision.Time{
		IsKnown: true, Earliest: earliest, Latest: at.Milliseconds() + offsets.high + c.slew,
		PassedThrough: earliest + Margin.Milliseconds(),
	}
}

// DateStart returns the date of a start or a discontinuity at the monotonic time at.
func (c *Clock) DateStart(at time.Duration) (unixMilliseconds int64, isKnown bool) {
	known := c.GetTime(at)
	if !known.IsKnown {
		return 0, false
	}
	// Witnesses that have started since may all have resumed from the time of their shutdown, and be slow by the outage.
	own := at.Milliseconds() + c.ownOffset + c.slew
	mayBeRight := func(s sample) bool { return s.resumedAt < at && s.widen(at-s.at).agreesWith(c.estimate.getOffsets(at)) }
	if lead := own - known.Latest; lead > Tolerance.Milliseconds() && lead < maxOutage.Milliseconds() &&
		!c.isLeadDismissed && !slices.ContainsFunc(c.samples, mayBeRight) {
		known.Latest = own
	}
	return known.Latest + Margin.Milliseconds() + 1, true
}

// FindLeadDismissalTime returns when every witness that has outvoted the device's fast clock has the orders of its outage.
// It returns wire.Never if the clock is not outvoted, or DismissLead has been called.
func (c *Clock) FindLeadDismissalTime(now time.Duration) time.Duration {
	if c.isLeadDismissed || c.isAsking || !c.estimate.isKnown || c.ownOffset-c.estimate.getOffsets(now).high <= Tolerance.Milliseconds() {
		return wire.Never
	}
	resumedAt := wire.Past
	for _, s := range c.samples {
		resumedAt = max(resumedAt, s.resumedAt)
	}
	return resumedAt + catchUpTime
}

// DismissLead makes DateStart ignore the device's clock. The caller must bound each fence by the issue times of all orders.
func (c *Clock) DismissLead() { c.isLeadDismissed, c.revision = true, c.revision+1 }

// GetUnverifiedTime returns the time since the latest start, at least 1 s, or 0 if the kernel or the operator vouches for the clock.
func (c *Clock) GetUnverifiedTime(now time.Duration) time.Duration {
	if c.isSynchronized || c.sources.IsWallClockTrusted {
		return 0
	}
	return max(now-c.resetAt, time.Second)
}

// ListWrongClocks returns the clocks that are set and disagree.
func (c *Clock) ListWrongClocks(now time.Duration) (wrongClocks []WrongClock) {
	clocks := c.listClocks(now, c.samples)
	if len(clocks) == 0 {
		return nil
	}
	reference := clocks[0].interval
	if c.estimate.isKnown {
		reference = c.estimate.getOffsets(now)
	}
	for _, clock := range clocks {
		if !clock.agreesWith(reference) {
			wrongClocks = append(wrongClocks, WrongClock{Name: clock.name, Offset: convertMilliseconds(clock.low - reference.low)})
		}
	}
	return wrongClocks
}
