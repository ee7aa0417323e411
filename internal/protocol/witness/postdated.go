package witness

import (
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxIssueLead is orderset.MaxIssueLead in milliseconds.
	maxIssueLead = int64(orderset.MaxIssueLead / time.Millisecond)
	// minPlausibleTime is 2020-01-01 in Unix milliseconds. An earlier clock was never set, so it calls no order postdated.
	minPlausibleTime = 1_577_836_800_000
	// certainClockCount clocks are not expected to be wrong alike, whereas two are after a power cut at their site.
	certainClockCount = 3
	// minDoubtInterval limits the rounds that issue times start, and thereby the share of time in which orders wait for them.
	minDoubtInterval = time.Minute
)

var (
	// ErrPostdated means that most of the clocks, and at least two, put an order's issue time over
	// orderset.MaxIssueLead in the future.
	ErrPostdated = errors.New("order is issued in the future")
	// ErrClocksAwaited means that the witnesses' clocks have yet to assess an order's issue time.
	ErrClocksAwaited = errors.New("the witnesses' clocks have not answered yet")
)

// postdatedOrders is what a peer knows about orders whose issue times are ahead of the clocks.
type postdatedOrders struct {
	isSaveDue bool
	// doubtedSubjects holds the subject hashes of the headers that wait for the clocks.
	doubtedSubjects map[uint64]bool
	// highestDoubted is the highest issue time that has started a round, so a replayed header starts none.
	highestDoubted int64
	// requestedIssueTimes holds the future issue times for which requestDiscounts has run.
	requestedIssueTimes map[int64]bool
	// These are the results of reviewRanking, which is due at reviewAt.
	hasDiscountedOrders bool
	correctedOrders     []correctedOrder
	disputes            []Dispute
	reviewAt            time.Duration
	// The witnesses are asked about the disputes at disputeRoundAt, and again disputeDelay later.
	disputeRoundAt, disputeDelay time.Duration
}

// countLaggingClocks returns the number of clocks that put issuedAt over maxIssueLead after the monotonic time at,
// or 0 unless they are a majority.
func (s *Service) countLaggingClocks(now, at time.Duration, issuedAt int64) int {
	count, isDecisive := s.countClocks(now, at, func(wallTime int64) bool { return isLagging(wallTime, issuedAt, maxIssueLead) })
	if !isDecisive {
		return 0
	}
	return count
}

func isLagging(wallTime, issuedAt, tolerance int64) bool {
	return wallTime >= minPlausibleTime && issuedAt > wallTime+tolerance
}

// isIssueTimeDoubtful reports whether a known clock is behind issuedAt by more than signers accept, and is not outvoted.
func (s *Service) isIssueTimeDoubtful(now time.Duration, issuedAt int64) bool {
	tolerance := record.MaxClockSkew.Milliseconds()
	laggingCount, _ := s.countClocks(now, now, func(wallTime int64) bool { return isLagging(wallTime, issuedAt, tolerance) })
	_, isOutvoted := s.countClocks(now, now, func(wallTime int64) bool { return issuedAt <= wallTime+tolerance })
	return laggingCount > 0 && !isOutvoted
}

// LimitIssueTime returns issuedAt, or the median of the known clocks if it is over orderset.MaxIssueLead ahead of them all.
func (s *Service) LimitIssueTime(now time.Duration, issuedAt int64) int64 {
	if count, _ := s.countClocks(now, now, func(wallTime int64) bool { return isLagging(wallTime, issuedAt, maxIssueLead) }); count > len(s.clock.samples) {
		return s.clock.readMedian(now)
	}
	return issuedAt
}

// CheckIssueTime returns ErrClocksAwaited, or an error that wraps ErrPostdated, if an order must not enter the network here.
func (s *Service) CheckIssueTime(now time.Duration, issuedAt int64) error {
	if s.CheckWallClock(now); s.IsDoubting(now) && issuedAt < s.config.OrderSet.WindowStart() {
		return ErrClocksAwaited // They may move the window back.
	} else if !s.isIssueTimeDoubtful(now, issuedAt) || s.config.IsWallClockTrusted && issuedAt <= s.readWallClock(now)+maxIssueLead {
		return nil
	}
	if s.startDoubtRound(now); s.IsDoubting(now) {
		return ErrClocksAwaited
	}
	count := s.countLaggingClocks(now, now, issuedAt)
	if count == 0 {
		return nil
	}
	formatTime := func(milliseconds int64) string { return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339) }
	return fmt.Errorf("%w: issued_at %s is over %v ahead of %d of the %d clocks of this peer and its witnesses (%s); "+
		"correct the clock of the machine that drafted it, then create and sign a new order; "+
		"if those clocks are wrong instead, correct them, or set clock.trusted at this peer",
		ErrPostdated, formatTime(issuedAt), orderset.MaxIssueLead, count, len(s.clock.samples)+1, formatTime(s.clock.readMedian(now)))
}

// HandleIssueTime asks further witnesses if a verified header is ahead of a known clock, since one of the two is wrong.
func (s *Service) HandleIssueTime(now time.Duration, header *record.Header) {
	p, c := &s.postdated, &s.clock
	if s.isIssueTimeDoubtful(now, header.IssuedAt) {
		if header.IssuedAt > p.highestDoubted {
			p.highestDoubted = header.IssuedAt
			s.startDoubtRound(now)
		}
		s.requestDiscounts(now, header.IssuedAt)
	} else if len(c.samples) > 0 || s.config.WallClock == nil || s.readWallClock(now) >= minPlausibleTime {
		return
	}
	if now < max(c.doubtUntil, c.holdUntil) {
		if p.doubtedSubjects == nil {
			p.doubtedSubjects = map[uint64]bool{}
		}
		p.doubtedSubjects[orderset.HashSubject(header.Subject)] = true
	}
}

// IsWriteHeld reports whether order must not reach the log yet, because it or another order of its subject may be postdated.
func (s *Service) IsWriteHeld(order *record.VerifiedOrder) bool {
	return len(s.postdated.doubtedSubjects) > 0 && s.postdated.doubtedSubjects[orderset.HashSubject(order.Header().Subject)]
}

// IsDoubting reports whether the clocks may be about to discount an issue time.
func (s *Service) IsDoubting(now time.Duration) bool { return now < s.clock.doubtUntil }

// startDoubtRound asks the witnesses until certainClockCount clocks agree, unless it has lately.
func (s *Service) startDoubtRound(now time.Duration) {
	if now >= s.clock.doubtedAt+minDoubtInterval {
		s.forceDoubtRound(now)
	}
}

func (s *Service) forceDoubtRound(now time.Duration) {
	s.startClockRound(now)
	s.clock.doubtedAt, s.clock.doubtUntil = now, s.computeClockDeadline(now)
}
