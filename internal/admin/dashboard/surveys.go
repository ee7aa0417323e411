package dashboard

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	scheduleInterval = 250 * time.Millisecond
	// A survey waits until no order has arrived for arrivalDelay, so that it covers a whole batch, but at most maxArrivalDelay.
	arrivalDelay    = time.Second
	maxArrivalDelay = 10 * time.Second
	// retryDelay follows a start that has failed.
	retryDelay = 2 * time.Second

	// Automatic surveys cost every station data, so they take only two thirds of the network's budget.
	automaticBurst    = survey.StartBurst * 2 / 3
	automaticInterval = survey.StartInterval * 3 / 2
)

// repeatIntervals are the times between the surveys of an order that stays held, pending or failed somewhere.
var repeatIntervals = []time.Duration{90 * time.Second, 3 * time.Minute, 9 * time.Minute}

// demand says why an order awaits a survey.
type demand int

const (
	demandNone demand = iota
	demandAutomatic
	// demandRequested is not charged to the budget of automatic surveys.
	demandRequested
)

// surveyRun is a survey in the background.
type surveyRun struct {
	survey   *coverage.Survey
	orderIDs []string
	cancel   context.CancelFunc
	// hasNews is set until the orders' counts reflect the latest update.
	hasNews atomic.Bool
	// started is closed at the first update. err is valid once done is closed.
	started, done chan struct{}
	err           error

	// Only the scheduler's goroutine uses the remaining fields.
	isAutomatic, isConcluded bool
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// containsOrders is false for a nil r.
func (r *surveyRun) containsOrders(ids []string) bool {
	return r != nil && !slices.ContainsFunc(ids, func(id string) bool { return !r.survey.ContainsOrder(id) })
}

// scheduler runs one survey at a time, of the orders that have a demand. The peer queues it, and saves its results.
type scheduler struct {
	peer   *client.Client
	orders *orderList
	roster *rosterWatcher

	createdAt time.Time
	budget    wire.Budget
	// idleAt is the last time at which no order had a demand, and retryAt the earliest time of the next start.
	idleAt, retryAt time.Time

	// mutex guards writes to state, and reads by other goroutines.
	mutex sync.Mutex
	state schedulerState
}

type schedulerState struct {
	// next replaces current when the peer has started it. Either may be nil.
	current, next *surveyRun
	// waitReason says why next is nil although an order has a demand, or is empty.
	waitReason string
}

func newScheduler(peer *client.Client, orders *orderList, roster *rosterWatcher) *scheduler {
	return &scheduler{peer: peer, orders: orders, roster: roster, createdAt: time.Now(), budget: wire.NewBudget(1/automaticInterval.Seconds(), automaticBurst)}
}

func (s *scheduler) getState() schedulerState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

func (s *scheduler) setState(state schedulerState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state = state
}

func (s *scheduler) addDemand(ids []string, added demand) {
	s.orders.updateOrders(ids, func(order *orderView, _ int) { order.demand, order.repeatCount = max(order.demand, added), 0 })
}

func (s *scheduler) demandFollowedOrders(added demand) {
	orders, _ := s.orders.listOrders()
	s.addDemand(listIDs(selectFollowed(orders)), added)
}

// startFirstSurvey returns the peer's refusal, unless that takes longer than statusTimeout.
func (s *scheduler) startFirstSurvey(ctx context.Context) error {
	s.demandFollowedOrders(demandRequested)
	if err := s.startDueSurvey(ctx); err != nil || s.state.next == nil {
		return err
	}
	select {
	case <-s.state.next.done:
		return s.state.next.err
	case <-s.state.next.started:
	case <-time.After(statusTimeout):
	}
	return nil
}

// runSchedule returns when ctx ends.
func (s *scheduler) runSchedule(ctx context.Context) {
	for ticks := time.Tick(scheduleInterval); ; {
		s.reviewNext()
		isRosterNew := s.roster.reloadIfChanged()
		if isRosterNew {
			s.demandFollowedOrders(demandAutomatic)
		}
		if s.state.current != nil {
			s.reviewCurrent(isRosterNew)
		}
		s.orders.demandRepetitions()
		if s.state.next == nil && time.Now().After(s.retryAt) {
			waitReason := ""
			if err := s.startDueSurvey(ctx); err != nil {
				waitReason = err.Error()
			}
			s.setState(schedulerState{s.state.current, s.state.next, waitReason})
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// reviewNext stops the current survey only after the peer has started the next one, so a failure loses nothing.
func (s *scheduler) reviewNext() {
	switch current, next := s.state.current, s.state.next; {
	case next == nil:
	case isClosed(next.started):
		if next.isAutomatic {
			s.budget.Charge(time.Since(s.createdAt), 1)
		}
		if s.setState(schedulerState{current: next}); current != nil {
			current.cancel()
			s.copyCounts(current)
		}
	case isClosed(next.done):
		s.addDemand(next.orderIDs, demandAutomatic)
		s.retryAt = time.Now().Add(retryDelay)
		s.setState(schedulerState{current: current, waitReason: fmt.Sprint(next.err)})
	}
}

func (s *scheduler) copyCounts(run *surveyRun) {
	fleet, _ := s.roster.getRoster() // The view reports the error.
	report := run.survey.BuildPartialReport(run.orderIDs, fleet, client.Status{}, coverage.Attendance{})
	s.orders.setCounts(report.Orders, report.StartedAt.Time)
}

// reviewCurrent renews the demand of a survey that has broken off.
func (s *scheduler) reviewCurrent(isRosterNew bool) {
	run := s.state.current
	isEnding := isClosed(run.done) && !run.isConcluded
	if !run.hasNews.Swap(false) && !isRosterNew && !isEnding {
		return
	}
	s.copyCounts(run)
	if run.isConcluded = run.isConcluded || isEnding; isEnding && run.err != nil {
		s.addDemand(run.orderIDs, demandAutomatic)
	}
}

// startDueSurvey returns the reason why a survey that is due has not been requested.
func (s *scheduler) startDueSurvey(ctx context.Context) error {
	orders, addedAt := s.orders.listOrders()
	if !slices.ContainsFunc(orders, hasDemand) {
		s.idleAt = time.Now()
		return nil
	}
	isRequested := slices.ContainsFunc(orders, func(order orderView) bool { return order.demand == demandRequested })
	switch now := time.Since(s.createdAt); {
	case isRequested:
	case s.budget.Available(now) < 1:
		return fmt.Errorf("automatic surveys are limited to one every %v; the next starts in %.0f s", automaticInterval, (s.budget.ReadyAt(now, 1) - now).Seconds())
	case time.Since(addedAt) < arrivalDelay && time.Since(s.idleAt) < maxArrivalDelay:
		return nil
	}
	current := s.state.current
	next, err := s.launchRun(ctx, selectSurveyedIDs(orders, func(order orderView) bool {
		// The stations of an unfinished survey get a whole duration to answer, however often it is replaced.
		return current.containsOrders([]string{order.ID}) && !current.isConcluded && time.Since(order.askedAt) < survey.DefaultDuration
	}))
	if err != nil {
		s.retryAt = time.Now().Add(retryDelay)
		return err
	}
	next.isAutomatic, s.idleAt = !isRequested, time.Now()
	s.setState(schedulerState{current: current, next: next})
	s.orders.updateOrders(next.orderIDs, func(order *orderView, _ int) {
		if order.demand != demandNone {
			order.demand, order.askedAt = demandNone, time.Now()
		}
	})
	return nil
}

func (s *scheduler) launchRun(ctx context.Context, ids []string) (*surveyRun, error) {
	fleet, _ := s.roster.getRoster() // The view reports the error.
	prepared, err := coverage.NewSurvey(ctx, s.peer, fleet, coverage.Options{OrderIDs: ids, AwaitsResults: true, AllowsUnknownOrder: true})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	run := &surveyRun{survey: prepared, orderIDs: ids, cancel: cancel, started: make(chan struct{}), done: make(chan struct{})}
	reportStart := sync.OnceFunc(func() { close(run.started) })
	go func() {
		defer close(run.done)
		defer cancel()
		run.err = prepared.Run(ctx, func(int, int) {
			run.hasNews.Store(true)
			reportStart()
		})
	}()
	return run, nil
}
