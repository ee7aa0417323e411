package fleet

import (
	"fmt"
	"time"
)

const (
	// MinWatchInterval lets one survey end before the next.
	MinWatchInterval = time.Minute
	// surveyCost is the design limit of a leaf's bytes in one survey. The mean is lower.
	surveyCost = 2000
	month      = 30 * 24 * time.Hour
)

// Watch selects stations that Run asks at an interval.
type Watch struct {
	// Interval is 0 if nothing is watched.
	Interval time.Duration
	// Targets is like record.Header.TargetGroups, so it is empty for every station.
	Targets []string
}

// ComputeMonthlyBytes estimates what the surveys cost a metered station in 30 days, if it forwards none.
func (w Watch) ComputeMonthlyBytes() int64 { return int64(month/w.Interval) * surveyCost }

// scheduleWatched makes the watched stations due once in each interval. It returns an error if the roster lacks a target.
func (f *Fleet) scheduleWatched() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.watch.Interval == 0 {
		return nil
	}
	isDue := time.Since(f.watchedAt) >= f.watch.Interval
	if isDue {
		f.watchedAt = time.Now()
	}
	for _, s := range f.stations {
		s.isWatched = false
	}
	for _, index := range f.roster.ListTargeted(f.watch.Targets) {
		s := f.stations[index]
		if s.isWatched = true; isDue && s.askedAt.IsZero() {
			s.dueAt = f.watchedAt
		}
	}
	if err := f.roster.CheckTargets(f.watch.Targets); err != nil {
		return fmt.Errorf("--watch: %w", err)
	}
	return nil
}

// ListDarkStations returns the names of up to limit watched stations that have not answered their latest survey.
func (f *Fleet) ListDarkStations(limit int) (names []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, s := range f.stations {
		if s.isWatched && s.isSilent && len(names) < limit {
			names = append(names, s.Name)
		}
	}
	return names
}
