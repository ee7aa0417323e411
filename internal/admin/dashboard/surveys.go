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
	// retryDelay follows a start that the peer has refused.
	retryDelay = 2 * time.Second

	// Automatic surveys leave a third of the peer's budget, and one of its running surveys, to the operator.
	automaticBurst    = survey.StartBurst * 2 / 3
	automaticInterval = survey.StartInterval * 3 / 2
	maxRunningCount   = survey.MaxCollectionCount - 1
	// maxRunCount limits the surveys whose receipts are kept.
	maxRunCount = 4
)

// repeatDelays are the pauses before a survey that ends with held, pending or failed orders is repeated.
var repeatDelays = []time.Duration{30 * time.Second, 2 * time.Minute, 8 * time.Minute}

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
	// err is valid once done is closed.
	done chan struct{}
	err  error

	// Only the scheduler's goroutine uses the remaining fields. repeatAt is zero unless a repetition is due then.
	isReplaced, isConcluded bool
	repeatCount             int
	repeatAt                time.Time
}

// getOutcome returns an error for a survey that broke off.
func (r *surveyRun) getOutcome() (isDone bool, err error) {
	select {
	case <-r.done:
		return true, r.err
	default:
		return false, nil
	}
}

func (r *surveyRun) containsOrders(ids []string) bool {
	return !slices.ContainsFunc(ids, func(id string) bool { return !r.survey.ContainsOrder(id) })
}

// scheduler surveys the orders that have a demand.
type scheduler struct {
	peer   *client.Client
	orders *orderList
	roster *rosterWatcher

	createdAt time.Time
	budget    wire.Budget
	// idleAt is the last time at which no order had a demand, and retryAt the earliest time of the next start.
	idleAt, retryAt time.Time
	// nextRepeatCount is the repeatCount of the next survey.
	nextRepeatCount int

	// mutex guards writes to the fields below, and reads by other goroutines.
	mutex sync.Mutex
	runs  []*surveyRun // oldest first
	// waitReason says why the next survey has not started, or is empty.
	waitReason string
}

func newScheduler(peer *client.Client, orders *orderList, roster *rosterWatcher) *scheduler {
	return &scheduler{peer: peer, orders: orders, roster: roster, createdAt: time.Now(), budget: wire.NewBudget(1/automaticInterval.Seconds(), automaticBurst)}
}

// findRun returns the latest survey that contains all of ids, or nil.
func (s *scheduler) findRun(ids []string) (run *surveyRun, waitReason string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, run := range slices.Backward(s.runs) {
		if len(ids) > 0 && run.containsOrders(ids) {
			return run, s.waitReason
		}
	}
	return nil, s.waitReason
}

func (s *scheduler) addDemand(ids []string, added demand) {
	s.orders.updateOrders(ids, func(order *orderView, _ int) { order.demand = max(order.demand, added) })
}

func (s *scheduler) demandFollowedOrders(added demand) {
	orders, _ := s.orders.listOrders()
	s.addDemand(listIDs(selectFollowed(orders)), added)
}

// runSchedule returns when ctx ends.
func (s *scheduler) runSchedule(ctx context.Context) {
	for ticks := time.Tick(scheduleInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		isRosterNew := s.roster.reloadIfChanged()
		if isRosterNew {
			s.demandFollowedOrders(demandAutomatic)
		}
		for index := range s.runs {
			s.reviewRun(index, isRosterNew)
		}
		waitReason := ""
		if time.Now().Before(s.retryAt) {
			continue
		} else if err := s.startDueSurvey(ctx); err != nil {
			waitReason = err.Error()
		}
		s.mutex.Lock()
		s.waitReason = waitReason
		s.mutex.Unlock()
	}
}

// reviewRun copies the counts of a survey to the orders that no later one covers, and renews their demand if it left them open.
func (s *scheduler) reviewRun(index int, isRosterNew bool) {
	run := s.runs[index]
	isDone, err := run.getOutcome()
	isEnding, isRepeatDue := isDone && !run.isConcluded, !run.repeatAt.IsZero() && time.Now().After(run.repeatAt)
	if !run.hasNews.Swap(false) && !isRosterNew && !isEnding && !isRepeatDue {
		return
	}
	ids := slices.DeleteFunc(slices.Clone(run.orderIDs), func(id string) bool {
		return slices.ContainsFunc(s.runs[index+1:], func(later *surveyRun) bool { return later.survey.ContainsOrder(id) })
	})
	fleet, _ := s.roster.getRoster() // The view reports the error.
	report := run.survey.BuildPartialReport(ids, fleet, client.Status{}, coverage.Attendance{})
	s.orders.updateOrders(ids, func(order *orderView, index int) {
		if surveyed := &report.Orders[index]; !report.StartedAt.Before(order.surveyedAt) { // A later survey may have left s.runs.
			order.Counts, order.needsAttention, order.surveyedAt = new(surveyed.Counts), surveyed.NeedsAttention(), report.StartedAt.Time
		}
	})
	switch run.isConcluded = isDone; {
	case isEnding && err != nil:
		s.addDemand(ids, demandAutomatic)
	case isEnding && report.Targeted.Pending+report.Targeted.Held+report.Targeted.Failed > 0 && run.repeatCount < len(repeatDelays):
		run.repeatAt = time.Now().Add(repeatDelays[run.repeatCount])
	case isRepeatDue:
		s.addDemand(ids, demandAutomatic)
		if run.repeatAt = (time.Time{}); len(ids) > 0 {
			s.nextRepeatCount = run.repeatCount + 1
		}
	}
}

// startDueSurvey returns the reason why a survey that is due has not started.
func (s *scheduler) startDueSurvey(ctx context.Context) error {
	orders, addedAt := s.orders.listOrders()
	orders = slices.DeleteFunc(orders, func(order orderView) bool { return order.demand == demandNone })
	if len(orders) == 0 {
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
	if err := s.startSurvey(ctx); err != nil {
		s.retryAt = time.Now().Add(retryDelay)
		return err
	}
	if s.idleAt = time.Now(); !isRequested {
		s.budget.Charge(time.Since(s.createdAt), 1)
	}
	return nil
}

// startSurvey stops the surveys that the new one replaces only after the peer has accepted it, so a refusal loses nothing.
func (s *scheduler) startSurvey(ctx context.Context) error {
	running := slices.DeleteFunc(slices.Clone(s.runs), func(run *surveyRun) bool { return run.isConcluded || run.isReplaced })
	var oldest *surveyRun
	if len(running) >= maxRunningCount {
		oldest = running[0]
	}
	orders, _ := s.orders.listOrders()
	started, err := s.launchRun(ctx, selectSurveyedIDs(orders, oldest))
	if err != nil {
		return err
	}
	started.repeatCount, s.nextRepeatCount = s.nextRepeatCount, 0
	for _, run := range s.runs {
		if run == oldest || started.containsOrders(run.orderIDs) {
			run.isReplaced = true
			defer run.cancel()
		}
	}
	s.mutex.Lock()
	s.runs = append(slices.DeleteFunc(s.runs, func(run *surveyRun) bool { return started.containsOrders(run.orderIDs) }), started)
	if len(s.runs) > maxRunCount {
		index := slices.IndexFunc(s.runs, func(run *surveyRun) bool { return run.isConcluded || run.isReplaced })
		s.runs = slices.Delete(s.runs, index, index+1)
	}
	s.mutex.Unlock()
	s.orders.updateOrders(started.orderIDs, func(order *orderView, _ int) { order.demand = demandNone })
	return nil
}

// launchRun returns once the peer has accepted the survey.
func (s *scheduler) launchRun(ctx context.Context, ids []string) (*surveyRun, error) {
	fleet, _ := s.roster.getRoster() // The view reports the error.
	prepared, err := coverage.NewSurvey(ctx, s.peer, fleet, coverage.Options{OrderIDs: ids, AwaitsResults: true, AllowsUnknownOrder: true})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	run, accepted := &surveyRun{survey: prepared, orderIDs: ids, cancel: cancel, done: make(chan struct{})}, make(chan struct{})
	reportAcceptance := sync.OnceFunc(func() { close(accepted) })
	go func() {
		defer close(run.done)
		defer cancel()
		run.err = prepared.Run(ctx, func(int, int) {
			run.hasNews.Store(true)
			reportAcceptance()
		})
	}()
	select {
	case <-accepted:
		return run, nil
	case <-run.done:
		return run, run.err
	}
}
