package dashboard

import (
	"context"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
)

const (
	// maxSavedCount selections are cached, each for at most maxSavedAge.
	maxSavedCount = 4
	maxSavedAge   = 5 * time.Second
)

// savedCache holds surveys that never start, and so show the results that the peer has saved.
type savedCache struct {
	mutex   sync.Mutex
	entries []savedEntry // oldest first
}

type savedEntry struct {
	orderIDs []string
	survey   *coverage.Survey
	loadedAt time.Time
	// current is the survey that was current at loadedAt.
	current *surveyRun
}

// findSavedSurvey returns an outdated survey, or nil, while the peer does not answer.
func (s *server) findSavedSurvey(ctx context.Context, ids []string, current *surveyRun) *coverage.Survey {
	cache := &s.saved
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	isRequested := func(entry savedEntry) bool { return slices.Equal(entry.orderIDs, ids) }
	var cached savedEntry
	if index := slices.IndexFunc(cache.entries, isRequested); index >= 0 {
		cached = cache.entries[index]
	}
	if cached.current == current && time.Since(cached.loadedAt) < maxSavedAge {
		return cached.survey
	}
	fleet, _ := s.roster.getRoster() // The view reports the error.
	loaded, err := coverage.NewSurvey(ctx, s.Peer, fleet, coverage.Options{OrderIDs: ids, AllowsUnknownOrder: true})
	if err != nil || ctx.Err() != nil {
		return cached.survey
	}
	cache.entries = append(slices.DeleteFunc(cache.entries, isRequested), savedEntry{ids, loaded, time.Now(), current})
	cache.entries = slices.Delete(cache.entries, 0, max(0, len(cache.entries)-maxSavedCount))
	return loaded
}

// buildReport uses current, which may be nil, if that has every order of ids, and otherwise the saved results.
// It returns nil if it has neither. asOf is the time of the survey's start or of the oldest receipt, or zero.
func (s *server) buildReport(ctx context.Context, ids []string, current *surveyRun, status client.Status) (report *coverage.Report, asOf time.Time) {
	fleet, _ := s.roster.getRoster() // The view reports the error.
	if len(ids) == 0 {
		return nil, asOf
	} else if current.containsOrders(ids) {
		report = current.survey.BuildPartialReport(ids, fleet, status, coverage.Attendance{})
		return report, report.StartedAt.Time
	}
	orders, _ := s.orders.listOrders()
	saved := s.findSavedSurvey(ctx, selectWithSuccessors(orders, ids), current)
	if saved == nil {
		return nil, asOf
	}
	var latest coverage.Attendance
	if current != nil {
		latest = current.survey.GetAttendance()
	}
	report = saved.BuildPartialReport(ids, fleet, status, latest)
	for index := range report.Stations {
		if at := report.Stations[index].EarlierReceiptAt.Time; report.Stations[index].Targeted && !at.IsZero() && (asOf.IsZero() || at.Before(asOf)) {
			asOf = at
		}
	}
	s.orders.setCounts(slices.DeleteFunc(slices.Clone(report.Orders), func(order coverage.Order) bool {
		return order.Counts.Earlier == 0 || current.containsOrders([]string{order.ID})
	}), asOf)
	return report, asOf
}
