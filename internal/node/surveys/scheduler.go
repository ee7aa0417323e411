// Package surveys runs the surveys of all callers of an operator's peer, and saves their results on disk.
package surveys

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// startRetryInterval is the time between two attempts to start the queued requests.
const startRetryInterval = time.Second

// Scheduler queues a request while the network's limits allow no further survey, and starts the queued requests as one survey.
// It is safe for concurrent use, and must not be copied.
type Scheduler struct {
	// Call runs use with exclusive access to the core.
	Call   func(use func(now time.Duration, core *peer.Peer))
	Now    func() time.Time
	Logger *slog.Logger
	Store  *Store
	// Stopped is closed when the core stops. Go starts a goroutine for which its shutdown waits.
	Stopped <-chan struct{}
	Go      func(func())

	longRunCount atomic.Int32

	// mutex guards the fields below, and the run and err of each caller.
	mutex   sync.Mutex
	queue   []*caller
	retryAt time.Time
	// shared is the latest shared run, or nil.
	shared *run
}

// RunSurvey reports updates until the survey ends, ctx ends or report returns false.
// It returns an error only before the first update, which it reports when the survey has started.
func (s *Scheduler) RunSurvey(ctx context.Context, request survey.Request, report func(client.SurveyUpdate) bool) error {
	slices.SortFunc(request.Stations, func(a, b survey.Station) int { return cmp.Compare(a.Serial, b.Serial) })
	for index := 1; index < len(request.Stations); index++ {
		if serial := request.Stations[index].Serial; serial == request.Stations[index-1].Serial {
			return client.NewError(client.CodeInvalidRequest, "serial number %d is listed twice", serial)
		}
	}
	c := &caller{Request: request, started: make(chan struct{})}
	switch err := s.waitForStart(ctx, c); {
	case errors.Is(err, survey.ErrNotOperator):
		return client.NewError(client.CodeRefused, "%v", err)
	case err != nil && ctx.Err() != nil:
		return client.NewError(client.CodeUnavailable, "the survey has not started: %v", err)
	case err != nil:
		return client.NewError(client.CodeInvalidRequest, "%v", err)
	}
	defer c.run.removeCaller()
	c.reportUpdates(ctx, report)
	return nil
}

// waitForStart sets c.run unless it returns an error.
func (s *Scheduler) waitForStart(ctx context.Context, c *caller) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.joinSharedRun(c); c.run != nil {
		return nil
	}
	for s.queue = append(s.queue, c); c.run == nil && c.err == nil; {
		if ctx.Err() != nil {
			s.queue = slices.DeleteFunc(s.queue, func(other *caller) bool { return other == c })
			return ctx.Err()
		}
		if !time.Now().Before(s.retryAt) {
			s.startQueued()
			continue
		}
		delay := time.Until(s.retryAt)
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
		case <-c.started:
		case <-time.After(delay):
		}
		s.mutex.Lock()
	}
	return c.err
}

// startQueued removes at least the oldest caller from s.queue, or sets s.retryAt. It requires s.mutex.
func (s *Scheduler) startQueued() {
	merged, callers := s.queue[0].Request, []*caller{s.queue[0]}
	for _, other := range s.queue[1:] {
		if union, isCompatible := mergeRequests(merged, other.Request); isCompatible {
			merged, callers = union, append(callers, other)
		}
	}
	started, err := s.startRun(merged, len(callers))
	// The union can exceed a limit that its parts meet.
	if err != nil && !errors.Is(err, survey.ErrRateLimited) && len(callers) > 1 {
		callers = callers[:1]
		started, err = s.startRun(callers[0].Request, 1)
	}
	if errors.Is(err, survey.ErrRateLimited) {
		s.retryAt = time.Now().Add(startRetryInterval)
		return
	}
	for _, c := range callers {
		if c.err = err; err == nil {
			c.joinRun(started, 0)
		}
		close(c.started)
	}
	s.queue = slices.DeleteFunc(s.queue, func(c *caller) bool { return slices.Contains(callers, c) })
}

// mergeRequests requires stations in ascending order of serial number. Two requests are incompatible
// if they are of different kinds, pin different keys for one serial number, or have more than survey.MaxOrderCount orders.
func mergeRequests(a, b survey.Request) (union survey.Request, isCompatible bool) {
	orderIDs := slices.Concat(a.OrderIDs, b.OrderIDs)
	survey.SortOrderIDs(orderIDs)
	union.OrderIDs, union.Duration = slices.Compact(orderIDs), max(a.Duration, b.Duration)
	union.IsShared = a.IsShared
	if len(union.OrderIDs) > survey.MaxOrderCount || survey.IsStateSurvey(a.OrderIDs) != survey.IsStateSurvey(b.OrderIDs) || a.IsShared != b.IsShared {
		return union, false
	}
	left, right := a.Stations, b.Stations
	for len(left) > 0 && len(right) > 0 {
		if right[0].Serial < left[0].Serial {
			left, right = right, left
		}
		station := left[0]
		if left = left[1:]; station.Serial == right[0].Serial {
			if station.Key != right[0].Key {
				return union, false
			}
			station.Goal, right = max(station.Goal, right[0].Goal), right[1:]
		}
		union.Stations = append(union.Stations, station)
	}
	union.Stations = slices.Concat(union.Stations, left, right)
	return union, true
}

func findStation(stations []survey.Station, serial uint32) (index int, isFound bool) {
	return slices.BinarySearchFunc(stations, serial, func(s survey.Station, serial uint32) int {
		return cmp.Compare(s.Serial, serial)
	})
}
