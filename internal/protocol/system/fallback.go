package system

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

const (
	// MaxFallbackCount limits the superseded lists that are tried.
	MaxFallbackCount = 16
	// The time for each list doubles between these limits after every pass, so that a slow link finishes a move too.
	minAttemptTime = 45 * time.Second
	maxAttemptTime = 12 * time.Minute
)

// fallback alternates between the highest order and the lists that it has superseded, while no witnesses confirm a start.
// One of those may have replaced them while the device was offline. Package witness takes such a list only if it was in force.
type fallback struct {
	// index is 0 for the highest order, and counts the superseded lists downward.
	index               int
	attemptTime, endsAt time.Duration
}

// selectFallback returns the rank of the superseded list to try now, if any.
func (s *Service) selectFallback(now time.Duration, highest record.Rank) (rank record.Rank, isSelected bool) {
	var ranks []record.Rank
	if evidence := s.config.GetEvidence(now); !evidence.IsConfirmed && !evidence.IsStartAwaited {
		for order := range s.config.IterateLists {
			if !order.Rank.IsAbove(s.witnesses.applied.rank) || len(ranks) == MaxFallbackCount {
				break
			} else if highest.IsAbove(order.Rank) && order.IsComplete && order.Kind != decision.KindTombstone && !order.IsSealAwaited {
				ranks = append(ranks, order.Rank)
			}
		}
	}
	f := &s.fallback
	if len(ranks) == 0 {
		*f = fallback{}
		return rank, false
	}
	if f.attemptTime == 0 {
		f.attemptTime, f.endsAt = minAttemptTime, now+minAttemptTime
	} else if now >= f.endsAt || f.index > len(ranks) {
		if f.index++; f.index > len(ranks) {
			f.index, f.attemptTime = 0, min(2*f.attemptTime, maxAttemptTime)
		}
		f.endsAt = now + f.attemptTime
	}
	if s.deadline = min(s.deadline, f.endsAt); f.index == 0 {
		return rank, false
	}
	return ranks[f.index-1], true
}

// GetListOrders identifies the orders of the results of GetWitnessLists.
func (s *Service) GetListOrders() (current, next record.Rank, isNextSuperseded bool) {
	return s.witnesses.applied.rank, s.witnesses.due.rank, s.witnesses.due.isSuperseded
}
