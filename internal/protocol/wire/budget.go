package wire

import (
	"math/rand/v2"
	"time"
)

// Budget is a token bucket. It starts full. Copying a Budget copies its state.
type Budget struct {
	rate, burst float64
	deficit     float64 // tokens below burst, at updatedAt
	updatedAt   time.Duration
}

// NewBudget returns a bucket that holds up to burst tokens and gains ratePerSecond, which must be positive.
func NewBudget(ratePerSecond, burst float64) Budget { return Budget{rate: ratePerSecond, burst: burst} }

// Available returns the number of tokens at now. It is negative after Charge has overdrawn the bucket.
func (b *Budget) Available(now time.Duration) float64 {
	return b.burst - max(0, b.deficit-b.rate*max(0, now-b.updatedAt).Seconds())
}

// Charge removes count tokens, even if the balance becomes negative.
func (b *Budget) Charge(now time.Duration, count float64) {
	b.deficit, b.updatedAt = b.burst-b.Available(now)+count, now
}

// Take removes count tokens if they are available, and reports whether they were.
func (b *Budget) Take(now time.Duration, count float64) bool {
	if b.Available(now) < count {
		return false
	}
	b.Charge(now, count)
	return true
}

// ReadyAt returns the first time, not before now, at which count tokens are available. count must not exceed the burst.
func (b *Budget) ReadyAt(now time.Duration, count float64) time.Duration {
	missing := count - b.Available(now)
	if missing <= 0 {
		return now
	}
	return now + time.Duration(missing/b.rate*float64(time.Second)) + time.Microsecond
}

// SetLimits gives b the rate and burst of limits. The tokens that b lacks stay missing, unless the new burst is too
// small to have covered them.
func (b *Budget) SetLimits(now time.Duration, limits Budget) {
	available := b.Available(now)
	limits.deficit, limits.updatedAt = min(b.burst-available, limits.burst-min(available, 0)), now
	*b = limits
}

// AddJitter returns a random duration from 0.5 to 1.5 times mean, so that peers do not act in step.
func AddJitter(random *rand.Rand, mean time.Duration) time.Duration {
	return mean/2 + time.Duration(random.Int64N(int64(mean)))
}
