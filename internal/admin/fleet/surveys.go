package fleet

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

const (
	// minDetailDuration is the least time that Survey gives the stations whose state receipts were not enough.
	minDetailDuration = 3 * time.Second
	// maxDetailRoundCount limits the surveys of orders at the end of Survey, so that none waits for the peer's limit of starts.
	maxDetailRoundCount = survey.StartBurst - 2
)

func buildRequest(stations []*station, duration time.Duration) client.SurveyRequest {
	request := client.SurveyRequest{DurationSeconds: duration.Seconds(), Stations: []client.SurveyStation{}}
	for _, s := range stations {
		request.Stations = append(request.Stations, client.SurveyStation{Serial: s.Serial, DeviceKey: s.DeviceKey.String()})
	}
	return request
}

// openRequests returns the time that identifies them. It requires f.mutex, as does setTimeouts.
func (f *Fleet) openRequests(stations []*station) (askedAt time.Time) {
	askedAt = time.Now()
	for _, s := range stations {
		s.askedAt, s.timeoutAt = askedAt, time.Time{}
	}
	return askedAt
}

// setTimeouts leaves out the stations that have answered, and those whose later request has its own timeout.
func (f *Fleet) setTimeouts(stations []*station, askedAt, timeoutAt time.Time) {
	for _, s := range stations {
		if s.askedAt.Equal(askedAt) {
			s.timeoutAt = timeoutAt
		}
	}
}

// askStations runs a state survey of those of stations that have a key. A shared one goes on after this has returned.
// readStates gets the answers, and expireRequests finds the silent stations.
func (f *Fleet) askStations(ctx context.Context, stations []*station, duration time.Duration, isShared bool) error {
	f.mutex.Lock()
	stations = slices.DeleteFunc(slices.Clone(stations), func(s *station) bool { return !s.HasDeviceKey() })
	request, askedAt := buildRequest(stations, duration), f.openRequests(stations)
	f.mutex.Unlock()
	request.State, request.Shared = true, isShared
	for update, err := range f.peer.Survey(ctx, request) {
		f.mutex.Lock()
		for _, serial := range update.RevokedSerials {
			if s := f.bySerial[serial]; s != nil && slices.Contains(stations, s) {
				f.updateStation(s, func() { s.isRevoked, s.isSilent = true, false })
				f.finishRequest(s)
			}
		}
		switch {
		case err != nil:
			for _, s := range stations {
				if s.askedAt.Equal(askedAt) {
					s.repeatRequest()
				}
			}
		case update.Finished:
			f.setTimeouts(stations, askedAt, time.Now())
		case isShared:
			f.setTimeouts(stations, askedAt, time.Now().Add(duration))
		}
		f.mutex.Unlock()
		if err != nil || isShared {
			return err
		}
	}
	return nil
}

// expireRequests marks the stations whose requests had timed out at now, the start of the latest readStates.
func (f *Fleet) expireRequests(now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, s := range f.stations {
		if s.timeoutAt.IsZero() || s.timeoutAt.After(now) {
			continue
		}
		f.updateStation(s, func() { s.isSilent, s.silentAt = true, now })
		f.finishRequest(s)
	}
}

// findFirstDetail returns the most important order of s that needs a survey of orders, or nil. It requires f.mutex.
func (f *Fleet) findFirstDetail(s *station) *order {
	own, shared := f.getSummary(s).details, s.profile.tally.details
	if first := selectFirstDetails(slices.Concat(own[:min(len(own), 1)], shared[:min(len(shared), 1)])); len(first) > 0 {
		return first[0].order
	}
	return nil
}

// selectDetails returns the stations that isSelected accepts and that need a survey of orders, and the IDs of the most
// important of those orders, in ascending order. It requires f.mutex.
func (f *Fleet) selectDetails(isSelected func(*station) bool) (stations []*station, ids []string) {
	var details []detail
	positions, isProfileAdded := map[*order]int{}, map[*profile]bool{}
	addDetails := func(added []detail) {
		for _, current := range added {
			if position, isFound := positions[current.order]; isFound {
				merged := &details[position]
				merged.hasResult, merged.isExcused = merged.hasResult && current.hasResult, merged.isExcused && current.isExcused
			} else {
				positions[current.order], details = len(details), append(details, current)
			}
		}
	}
	for _, s := range f.stations {
		if isSelected(s) && f.findFirstDetail(s) != nil {
			stations = append(stations, s)
			if addDetails(f.getSummary(s).details); !isProfileAdded[s.profile] {
				isProfileAdded[s.profile] = true
				addDetails(s.profile.tally.details)
			}
		}
	}
	for _, current := range selectFirstDetails(details) {
		ids = append(ids, current.ID)
	}
	slices.Sort(ids)
	return stations, ids
}

// takeDetails is selectDetails for the stations that are due. A station at which a successor stands for each of those orders
// is due only if includesExcused is set.
func (f *Fleet) takeDetails(includesExcused bool) (stations []*station, ids []string) {
	return f.selectDetails(func(s *station) bool {
		if !s.hasNewState || s.isSilent {
			return false
		}
		first := f.findFirstDetail(s)
		if first != nil && (first == s.detailedOrder && time.Since(s.detailedAt) < detailRepeatInterval || !includesExcused && !f.getSummary(s).hasOpenDetail) {
			return false
		} else if s.hasNewState = false; first != nil {
			s.detailedOrder, s.detailedAt = first, time.Now()
		}
		return true
	})
}

// askDetails surveys the orders that the latest state receipts have left open: those that are no heads, and all of them at a
// station whose release lacks state surveys, or whose heads differ from those of the log. It reports whether there were any.
func (f *Fleet) askDetails(ctx context.Context, duration time.Duration, awaitsConsumers, includesExcused bool) (hasAsked bool, err error) {
	f.mutex.Lock()
	stations, ids := f.takeDetails(includesExcused)
	request := buildRequest(stations, duration)
	if f.mutex.Unlock(); len(ids) == 0 {
		return false, nil
	}
	request.OrderIDs = ids
	for index := range stations {
		request.Stations[index].AwaitsConsumers = awaitsConsumers
	}
	for _, surveyErr := range f.peer.Survey(ctx, request) { // The peer's record gets the results.
		err = cmp.Or(err, surveyErr)
	}
	if err == nil {
		err = f.readStates(ctx)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, s := range stations {
		if err != nil {
			s.hasNewState, s.detailedOrder = true, nil
		} else if len(ids) == survey.MaxOrderCount { // Further orders may lack a result.
			s.hasNewState = true
		}
	}
	return true, err
}

// Survey is Load, and asks the stations that query selects meanwhile. It returns when all have answered or timeout has passed.
// After surveyErr, the Fleet still has what arrived before it.
func (f *Fleet) Survey(ctx context.Context, query Query, timeout time.Duration) (surveyErr, err error) {
	readCtx := context.WithoutCancel(ctx)
	f.absence = 0 // No later survey tells why a station lacks an order.
	load := sync.OnceValue(func() error { return f.Load(readCtx) })
	if query.Subject != "" && load() != nil { // The orders select the stations.
		return nil, load()
	}
	f.mutex.Lock()
	stations, err := f.selectStations(query)
	if f.mutex.Unlock(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var surveys errgroup.Group
	asked, done, endsAt := make(chan struct{}), make(chan error, 1), time.Now().Add(timeout)
	surveys.Go(func() error {
		defer close(asked)
		return f.askStations(ctx, stations, timeout, false)
	})
	if err := load(); err != nil {
		return nil, err
	}
	// A silent station makes the first survey last, so a survey of orders starts beside it. Another serves those that answer later.
	surveys.Go(func() error {
		select {
		case <-asked:
		case <-time.After(time.Until(endsAt) - timeout/2):
		}
		err := f.readStates(readCtx)
		_, detailErr := f.askDetails(ctx, max(time.Until(endsAt), minDetailDuration), false, false)
		return cmp.Or(err, detailErr)
	})
	go func() { done <- surveys.Wait() }()
	for isDone := false; !isDone; {
		select {
		case surveyErr = <-done:
			isDone = true
		case <-time.After(slowInterval):
		}
		err = f.readStates(readCtx)
	}
	// The receipts may have orders that have arrived meanwhile.
	if surveyErr = cmp.Or(surveyErr, err, f.readNewOrders(readCtx)); surveyErr == nil {
		f.expireRequests(time.Now())
	}
	for round, hasAsked := 0, true; hasAsked && surveyErr == nil && round < maxDetailRoundCount; round++ {
		hasAsked, surveyErr = f.askDetails(ctx, minDetailDuration, false, false)
	}
	return surveyErr, nil
}
