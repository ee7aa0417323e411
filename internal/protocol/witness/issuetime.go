package witness

import (
	"errors"
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/record"
)

var (
	// ErrPostdated means that an order's issue time is over record.MaxPublicationSkew ahead of the known time.
	ErrPostdated = errors.New("order is issued in the future")
	// ErrClocksAwaited means that the witnesses' clocks have yet to assess an order's issue time.
	ErrClocksAwaited = errors.New("the witnesses' clocks have not answered yet")
)

// isTimeAwaited reports whether the time is unknown, and a witness may still supply it within the start's wait.
func (s *Service) isTimeAwaited(now time.Duration) bool {
	_, isAsking := s.start.clock.GetRound()
	return isAsking && s.start.tracker.IsStartAwaited() && s.contacts.count() > 0 && !s.start.clock.GetTime(now).IsKnown
}

// CheckIssueTime returns ErrClocksAwaited, or an error that wraps ErrPostdated, if an order must not enter the network here.
// isChecked is false if the time is unknown.
func (s *Service) CheckIssueTime(now time.Duration, issuedAt int64) (isChecked bool, err error) {
	known, earliest := s.start.clock.GetTime(now), issuedAt-record.MaxPublicationSkew.Milliseconds()
	switch {
	case s.isTimeAwaited(now):
		return false, ErrClocksAwaited
	case !known.IsKnown:
		return false, nil
	case earliest <= known.Latest, s.config.Clocks.IsWallClockTrusted && earliest <= s.start.clock.ReadWallClock(now):
		return true, nil
	}
	formatTime := func(milliseconds int64) string { return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339) }
	return true, fmt.Errorf("%w: issued_at %s is over %v ahead of the time of this peer and its witnesses (%s); "+
		"correct the clock of the machine that drafted it and draft it again, or publish it once that time has come; "+
		"if those clocks are wrong instead, correct them, or set clock.trusted at this peer",
		ErrPostdated, formatTime(issuedAt), record.MaxPublicationSkew, formatTime(known.Latest))
}
