package session

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// Priority tells the responder of a dial whether that can wait. An initiation states it in place of its missing cookie.
// Nothing proves it, so it only lets honest peers yield to each other. journal/saturated-witnesses.md has the measurements.
type Priority uint8

// The values are part of the wire format. Earlier releases send PriorityUrgent, and treat the others as a wrong cookie.
const (
	PriorityUrgent Priority = iota
	// The others let a busy responder answer ErrBusy. A relay goes first, since it can then supply the leaves.
	PriorityRelay
	PriorityLeaf
	// PriorityOptional is for a dial that a peer with enough neighbors can do without.
	PriorityOptional
)

const (
	// The rate of new sessions halves in each deferralPeriod with an overload, and grows by deferralGrowth in every other.
	deferralPeriod = 500 * time.Millisecond
	deferralGrowth = 1.5
	// The rate stays above minAdmissionRate sessions a second, and is no limit from maxAdmissionRate on.
	minAdmissionRate = 0.25
	maxAdmissionRate = 4000
	// The budget holds the sessions of one deferralPeriod, and at least minAdmissionBurst.
	minAdmissionBurst = 2
)

// deferral limits the sessions that deferrable dials open after an overload. Each brings work for seconds, so a responder
// that admitted them all would lose most of their packets, and complete none of that work.
type deferral struct {
	// rate is 0 without a limit. Only established sessions are charged to budget, so an outsider cannot use that up.
	rate   float64
	budget wire.Budget
	// The current period began at periodStartedAt, and has had establishedCount sessions so far.
	periodStartedAt                 time.Duration
	establishedCount, previousCount int
	isOverloaded                    bool
}

// HandleOverload reports that this peer does not keep up with the datagrams that it receives.
func (t *Table) HandleOverload(now time.Duration) {
	d := &t.deferral
	if d.advancePeriod(now); d.isOverloaded {
		return
	}
	rate := float64(max(d.establishedCount, d.previousCount)) / deferralPeriod.Seconds()
	if d.rate != 0 {
		rate = min(rate, d.rate)
	}
	d.isOverloaded = true
	d.setRate(now, max(rate/2, minAdmissionRate))
}

func (d *deferral) setRate(now time.Duration, rate float64) {
	if d.rate = rate; rate >= maxAdmissionRate {
		d.rate, d.budget = 0, wire.Budget{}
		return
	}
	d.budget.SetLimits(now, wire.NewBudget(rate, max(rate*deferralPeriod.Seconds(), minAdmissionBurst)))
}

func (d *deferral) advancePeriod(now time.Duration) {
	for now >= d.periodStartedAt+deferralPeriod {
		d.periodStartedAt += deferralPeriod
		if d.rate != 0 && !d.isOverloaded {
			d.setRate(d.periodStartedAt, d.rate*deferralGrowth)
		}
		d.previousCount, d.establishedCount, d.isOverloaded = d.establishedCount, 0, false
		if d.rate == 0 && d.previousCount == 0 {
			d.periodStartedAt = now
		}
	}
}

// recordSession follows each session that a remote peer has opened, at any priority.
func (d *deferral) recordSession(now time.Duration) {
	d.advancePeriod(now)
	if d.establishedCount++; d.rate != 0 && d.budget.Available(now) > -minAdmissionBurst {
		d.budget.Charge(now, 1)
	}
}

// isDeferred reports whether an initiation with the given cookie field must wait. That includes one which the budget of
// the CPU would drop, since its sender would repeat it many times. Each priority leaves a part of both budgets to the higher ones.
func (t *Table) isDeferred(now time.Duration, cookie [cookieSize]byte) bool {
	priority := Priority(cookie[0])
	if priority == PriorityUrgent || priority > PriorityOptional || cookie != [cookieSize]byte{byte(priority)} {
		return false
	}
	reservedCount := float64(priority - PriorityRelay)
	t.deferral.advancePeriod(now)
	handshakeCost := (parseOperationCount + authorizeOperationCount + responseOperationCount) * t.admission.operationCost
	return t.deferral.rate != 0 && (priority == PriorityOptional || t.deferral.budget.Available(now) <= reservedCount) ||
		t.admission.budgets[grantProven].Available(now) <= 2*(1+reservedCount)*handshakeCost
}
