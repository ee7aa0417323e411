package fleet

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// quickInterval separates the runs of the jobs that delay a result, and slowInterval those of the others, and retries.
	quickInterval = 50 * time.Millisecond
	slowInterval  = time.Second
	// peerTimeout keeps the page alive while the peer hangs.
	peerTimeout = 3 * time.Second
	// recountInterval lets orders age.
	recountInterval = time.Hour
	// Up to maxSharedCount stations are asked within a running survey. More get their own, one in each largeSurveyInterval.
	maxSharedCount      = 2000
	largeSurveyInterval = time.Minute
	// Surveys of orders take about half of the peer's starts. Without a new order, a station is in one in each detailRepeatInterval.
	detailRepeatInterval = time.Minute
	detailBurst          = survey.StartBurst * 2 / 3
	detailInterval       = 2 * survey.StartInterval
	detailDuration       = 20 * time.Second
	// Orders for which a successor stands leave detailReserve surveys to the others.
	detailReserve = 2
	// A metered station is asked meteredBurst times, and then once in each meteredInterval, unless a user requests it.
	// It skips meteredStepCount of repeatDelays, and a silent one silentStepCount.
	meteredBurst     = 12
	meteredInterval  = 30 * time.Second
	meteredStepCount = 3
	silentStepCount  = 9
)

// repeatDelays are the pauses before the requests to a station whose results may still change.
var repeatDelays = []time.Duration{
	0, 100 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second, 15 * time.Second,
	30 * time.Second, 90 * time.Second, 3 * time.Minute, 9 * time.Minute, 30 * time.Minute, 2 * time.Hour, 8 * time.Hour,
}

// budgetOrigin is time 0 of the budgets.
var budgetOrigin = time.Now()

// schedule says when a station is asked.
type schedule struct {
	// dueAt is the time of the next request, or zero. step is the index of the following delay.
	dueAt time.Time
	step  int
	// askedAt is zero unless a request is open. timeoutAt is zero until its end is known.
	askedAt, timeoutAt time.Time
	// hasNewState is set until askDetails has considered the latest state.
	isRequested, hasNewState, isWatched bool
	// detailedOrder is the newest order of its latest survey of orders, which began at detailedAt.
	detailedOrder *order
	detailedAt    time.Time
	// isUrgent is set for the stations of a small order or request, which do not wait for a survey of the fleet.
	isUrgent bool
	budget   wire.Budget
}

func newSchedule() schedule {
	return schedule{dueAt: time.Now(), budget: wire.NewBudget(1/meteredInterval.Seconds(), meteredBurst)}
}

func (s *station) isMetered() bool { return s.GetEffectiveCertificate().Link.Metered }

// scheduleRepetition keeps an earlier dueAt.
func (s *station) scheduleRepetition() {
	if s.isMetered() {
		s.step = max(s.step, meteredStepCount)
	}
	if s.step < len(repeatDelays) {
		if dueAt := time.Now().Add(repeatDelays[s.step]); s.dueAt.IsZero() || dueAt.Before(s.dueAt) {
			s.dueAt = dueAt
		}
		s.step++
	}
}

func (s *station) repeatRequest() {
	s.dueAt, s.askedAt, s.timeoutAt = time.Now(), time.Time{}, time.Time{}
}

// scheduleTargeted, finishRequest and repeatOpenRequests require f.mutex.
func (f *Fleet) scheduleTargeted(o *order) {
	indexes := f.roster.ListTargeted(o.TargetGroups)
	for _, index := range indexes {
		s := f.stations[index]
		s.step, s.isUrgent = 0, s.isUrgent || len(indexes) <= maxSharedCount
		s.scheduleRepetition()
	}
}

func (f *Fleet) finishRequest(s *station) {
	if s.askedAt, s.timeoutAt = (time.Time{}), (time.Time{}); s.isSilent {
		s.step = max(s.step, silentStepCount)
	}
	if s.isSilent || f.getSummary(s).mayChange {
		s.scheduleRepetition()
	}
	s.isUrgent = s.isUrgent && !s.dueAt.IsZero() && s.step < silentStepCount
}

// repeatOpenRequests follows a restart of the peer, which has ended its surveys.
func (f *Fleet) repeatOpenRequests() {
	for _, s := range f.stations {
		if !s.timeoutAt.IsZero() {
			s.repeatRequest()
		}
	}
}

// RequestSurvey makes Run ask the stations that query selects, and returns their number.
func (f *Fleet) RequestSurvey(query Query) (stationCount int, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stations, err := f.selectStations(query)
	if o := f.log.byPrefix[parsePrefix(query.OrderID)]; err == nil && o != nil && o.isOld && !o.isRequested {
		o.isRequested = true
		f.recount()
	}
	for _, s := range stations {
		s.detailedOrder = nil
		s.dueAt, s.isRequested, s.isUrgent = time.Now(), true, s.isUrgent || len(stations) <= maxSharedCount
	}
	return len(stations), err
}

// takeDueStations returns those for a survey of their own if isLarge is set, and otherwise those for the shared one.
func (f *Fleet) takeDueStations(isLarge bool) (due []*station) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	for _, s := range f.stations {
		if !s.dueAt.IsZero() && !s.dueAt.After(now) && (s.askedAt.IsZero() || s.isUrgent && s.timeoutAt.IsZero() && !isLarge) && s.HasDeviceKey() &&
			(s.isRequested || !s.isMetered() || s.budget.Available(now.Sub(budgetOrigin)) >= 1) {
			due = append(due, s)
		}
	}
	if !isLarge && len(due) > maxSharedCount {
		due = slices.DeleteFunc(due, func(s *station) bool { return !s.isUrgent })
	}
	if len(due) > maxSharedCount != isLarge {
		return nil
	}
	for _, s := range due {
		if s.dueAt, s.askedAt = (time.Time{}), now; !s.isRequested {
			s.budget.Charge(now.Sub(budgetOrigin), 1)
		}
		s.isRequested = false
	}
	return due
}

// Options configures Run.
type Options struct {
	// RosterPath, unless it is empty, is loaded again whenever it changes. RosterFile describes it at the latest attempt.
	RosterPath string
	RosterFile os.FileInfo
	Watch      Watch
	// OnChanges gets changes from one goroutine, and must save values for RestoreReports with them. After an error it gets them again.
	OnChanges func(changes []Change, values map[string][]byte) error
	// OnProblem gets the result of each run of a job, which may be nil.
	OnProblem func(job string, err error)
}

// CheckOperator returns the peer's refusal if it may not survey. It starts the shared survey that Run uses first.
func (f *Fleet) CheckOperator(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if err := f.askStations(ctx, nil, time.Second, true); client.HasCode(err, client.CodeRefused) {
		return err
	}
	return nil
}

// Run keeps the Fleet current until ctx ends. It asks every station at its start, and the stations of each new order until
// they have a result. RestoreReports must precede it.
func (f *Fleet) Run(ctx context.Context, options Options) {
	f.mutex.Lock()
	f.watch = options.Watch
	f.mutex.Unlock()
	_ = f.scheduleWatched() // Its job reports the error.
	var jobs sync.WaitGroup
	repeatJob := func(name string, interval time.Duration, job func() error) {
		jobs.Go(func() {
			for err := job(); ctx.Err() == nil; err = job() {
				delay := interval
				if options.OnProblem(name, err); err != nil {
					delay = slowInterval
				}
				select {
				case <-ctx.Done():
					return
				case <-time.After(delay):
				}
			}
		})
	}
	chainChanges := make(chan struct{}, 1)
	repeatJob("read the peer's status", slowInterval, func() error {
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		isChainNew, err := f.readStatus(ctx)
		if isChainNew && len(chainChanges) == 0 {
			chainChanges <- struct{}{}
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.isPeerDown = err != nil // Summary.Alarms reports that.
		return nil
	})
	var logErr error
	repeatJob("read the peer's log", quickInterval, func() error {
		if logErr == nil {
			f.followLog(ctx, chainChanges)
		}
		logErr = f.readLog(ctx)
		return logErr
	})
	repeatJob("read the receipts", quickInterval, func() error {
		startedAt := time.Now()
		if err := f.readStates(ctx); err != nil {
			return err
		}
		f.expireRequests(startedAt)
		return nil
	})
	repeatJob("record the results", quickInterval, func() error { return f.reportChanges(options.OnChanges) })
	repeatJob("survey the stations", quickInterval, func() error {
		if due := f.takeDueStations(false); len(due) > 0 {
			return f.askStations(ctx, due, survey.DefaultDuration, true)
		}
		return nil
	})
	largeBudget, detailBudget := wire.NewBudget(1/largeSurveyInterval.Seconds(), 2), newDetailBudget()
	repeatJob("survey the fleet", slowInterval, func() error {
		return runWithinBudget(&largeBudget, func() (hasAsked bool, err error) {
			due := f.takeDueStations(true)
			if len(due) > 0 {
				err = f.askStations(ctx, due, survey.DefaultDuration, false)
			}
			return len(due) > 0, err
		})
	})
	repeatJob("survey single orders", slowInterval/4, func() error {
		includesExcused := detailBudget.Available(time.Since(budgetOrigin)) >= detailReserve+1
		return runWithinBudget(&detailBudget, func() (bool, error) { return f.askDetails(ctx, detailDuration, true, includesExcused) })
	})
	repeatJob("watch the stations", slowInterval, f.scheduleWatched)
	repeatJob("date the orders", recountInterval, func() error {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.recount()
		return nil
	})
	if options.RosterPath != "" {
		var rosterErr error
		repeatJob("reload the roster, without which stations may be missing", slowInterval, func() error {
			if file, _ := os.Stat(options.RosterPath); !isSameContent(file, options.RosterFile) { // roster.Load reports the failure.
				options.RosterFile, rosterErr = file, f.reloadRoster(options.RosterPath)
			}
			return rosterErr
		})
	}
	jobs.Wait()
}

func newDetailBudget() wire.Budget { return wire.NewBudget(1/detailInterval.Seconds(), detailBurst) }

// runWithinBudget charges budget for each call of ask that completes a survey.
func runWithinBudget(budget *wire.Budget, ask func() (hasAsked bool, err error)) error {
	if budget.Available(time.Since(budgetOrigin)) < 1 {
		return nil
	}
	hasAsked, err := ask()
	if hasAsked && err == nil {
		budget.Charge(time.Since(budgetOrigin), 1)
	}
	return err
}

func isSameContent(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.Mode() == b.Mode() && a.ModTime().Equal(b.ModTime())
}

func (f *Fleet) reloadRoster(path string) error {
	devices, err := roster.Load(path)
	if err == nil {
		err = coverage.CheckRoster(devices)
	}
	if err == nil {
		f.setRoster(devices)
	}
	return err
}

// followLog returns when the log must be read anew, because it was replaced or the chain has changed.
func (f *Fleet) followLog(ctx context.Context, chainChanges <-chan struct{}) {
	followCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-chainChanges:
			cancel()
		case <-followCtx.Done():
		}
	}()
	for delivered, err := range f.peer.FollowOrders(followCtx, f.log.cursor) { // Only this goroutine writes f.log.
		if err == nil {
			f.addOrder(delivered)
		}
	}
}
