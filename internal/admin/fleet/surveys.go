package fleet

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// minDetailDuration is the least time that Survey gives the stations whose state receipts were not enough.
const minDetailDuration = 3 * time.Second

// readStates takes over the receipts that the peer has saved since the last call, whoever has asked for them.
func (f *Fleet) readStates(ctx context.Context) error {
	f.readMutex.Lock()
	defer f.readMutex.Unlock()
	for hasCarriedState := false; ; {
		f.mutex.Lock()
		cursor := f.stateCursor
		f.mutex.Unlock()
		listed, err := f.peer.ListStationStates(ctx, cursor)
		if err != nil {
			return err
		}
		f.mutex.Lock()
		for index := range listed.States {
			f.setState(&listed.States[index])
			hasCarriedState = hasCarriedState || listed.States[index].Carried
		}
		if len(listed.States) == 0 {
			f.setRevokedKeys(listed.RevokedKeyPrefixes)
		}
		if f.saveError, f.lostUntil = listed.SaveError, listed.LostUntil.Time; f.stateCursor == cursor { // Otherwise a new roster has reset it.
			f.stateCursor = listed.Cursor
		}
		if f.mutex.Unlock(); len(listed.States) == 0 && hasCarriedState { // No survey of orders can reach its station.
			return f.readSavedResults(ctx)
		} else if len(listed.States) == 0 {
			return nil
		}
	}
}

// setRevokedKeys takes ascending prefixes, of which a pin can remove some. It requires f.mutex.
func (f *Fleet) setRevokedKeys(prefixes []string) {
	if slices.Equal(prefixes, f.revokedPrefixes) {
		return
	}
	f.revokedPrefixes = prefixes
	for _, s := range f.stations {
		if _, isRevoked := slices.BinarySearch(prefixes, s.keyPrefix); isRevoked != s.isRevoked {
			f.updateStation(s, func() { s.isRevoked, s.isSilent = isRevoked, false })
		}
	}
}

// setState requires f.mutex.
func (f *Fleet) setState(listed *client.StationState) {
	s := f.bySerial[listed.Serial]
	if s == nil || s.keyPrefix != listed.KeyPrefix || s.state != nil && s.state.ReceivedAt.Equal(listed.ReceivedAt.Time) {
		return
	}
	if s.isSilent && !listed.Carried {
		f.recordChange(changeKey{kind: ChangeReturned}, s)
	}
	f.updateStation(s, func() {
		if s.state != nil && s.state.ReceivedAt.After(listed.ReceivedAt.Time) { // The clock was set back, so older results would prevail.
			s.results, s.common, s.commonSequence = nil, result{}, 0
		}
		s.state, s.isSilent = new(*listed), s.isSilent && listed.Carried
		s.state.Signed = nil
		s.resolveHeads(&f.log)
	})
	if listed.Carried { // It answers no request, and its time is not that of its arrival.
		return
	}
	s.hasNewState, f.receivedUntil = !listed.ReceivedAt.Before(f.createdAt), listed.ReceivedAt.Time
	if !s.askedAt.IsZero() && !listed.ReceivedAt.Before(s.askedAt.Truncate(time.Millisecond)) {
		f.finishRequest(s)
	}
}

func buildRequest(stations []*station, duration time.Duration) client.SurveyRequest {
	request := client.SurveyRequest{DurationSeconds: duration.Seconds(), Stations: []client.SurveyStation{}}
	for _, s := range stations {
		request.Stations = append(request.Stations, client.SurveyStation{Serial: s.Serial, DeviceKey: s.DeviceKey.String()})
	}
	return request
}

// askStations runs a state survey of those of stations that have a key. A shared one goes on after this has returned.
// readStates gets the answers, and expireRequests finds the silent stations.
func (f *Fleet) askStations(ctx context.Context, stations []*station, duration time.Duration, isShared bool) error {
	f.mutex.Lock()
	stations = slices.DeleteFunc(slices.Clone(stations), func(s *station) bool { return !s.HasDeviceKey() })
	request := buildRequest(stations, duration)
	for _, s := range stations {
		s.askedAt, s.timeoutAt = time.Now(), time.Time{}
	}
	f.mutex.Unlock()
	request.State, request.Shared = true, isShared
	hasStarted := false
	for update, err := range f.peer.Survey(ctx, request) {
		f.mutex.Lock()
		for _, serial := range update.RevokedSerials {
			if s := f.bySerial[serial]; s != nil && slices.Contains(stations, s) {
				f.updateStation(s, func() { s.isRevoked, s.isSilent = true, false })
				f.finishRequest(s)
			}
		}
		if err != nil || !hasStarted || update.Finished {
			for _, s := range stations {
				switch {
				case s.askedAt.IsZero():
				case err != nil:
					s.repeatRequest()
				case update.Finished:
					s.timeoutAt = time.Now()
				case isShared:
					s.timeoutAt = time.Now().Add(duration)
				}
			}
		}
		f.mutex.Unlock()
		if hasStarted = true; err != nil || isShared {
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
		if !s.isSilent {
			f.updateStation(s, func() { s.isSilent = true })
			f.recordChange(changeKey{kind: ChangeDark}, s)
		}
		f.finishRequest(s)
	}
}

// selectDetails returns the stations that isSelected accepts and that need a survey of orders, and the IDs of the newest
// of those orders, in ascending order. It requires f.mutex.
func (f *Fleet) selectDetails(isSelected func(*station) bool) (stations []*station, ids []string) {
	isNeeded := map[*order]bool{}
	for _, s := range f.stations {
		if isSelected(s) && len(f.getSummary(s).details) > 0 {
			stations = append(stations, s)
			for _, o := range f.getSummary(s).details {
				isNeeded[o] = true
			}
		}
	}
	orders := slices.SortedFunc(maps.Keys(isNeeded), func(a, b *order) int { return cmp.Compare(b.Sequence, a.Sequence) })
	for _, o := range orders[:min(len(orders), survey.MaxOrderCount)] {
		ids = append(ids, o.ID)
	}
	slices.Sort(ids)
	return stations, ids
}

// recordResults takes the results of a survey of ids. If receivedAt is zero, they have their own times. It requires f.mutex.
func (f *Fleet) recordResults(s *station, ids []string, results []client.OrderResult, receivedAt time.Time) {
	details := f.getSummary(s).details
	f.updateStation(s, func() {
		for _, o := range details {
			index, isSurveyed := slices.BinarySearch(ids, o.ID)
			runIndex := slices.IndexFunc(results, func(run client.OrderResult) bool {
				index -= run.Count
				return index < 0
			})
			if isSurveyed && runIndex >= 0 && results[runIndex].State != "" {
				stated := result{OrderResult: results[runIndex]}
				stated.ReceivedAt.Time = cmp.Or(receivedAt, stated.ReceivedAt.Time)
				s.recordResult(o.prefix, stated)
			}
		}
	})
}

// readSavedResults adds what earlier surveys of orders know, where the state receipts do not tell.
func (f *Fleet) readSavedResults(ctx context.Context) error {
	f.mutex.Lock()
	_, ids := f.selectDetails(func(*station) bool { return true })
	if f.mutex.Unlock(); len(ids) == 0 {
		return nil
	}
	saved, err := f.peer.ListSavedResults(ctx, ids)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lostUntil = cmp.Or(saved.LostUntil.Time, f.lostUntil)
	for _, group := range saved.Groups {
		for _, signer := range group.Stations {
			if s := f.bySerial[signer.Serial]; s != nil && s.keyPrefix == signer.KeyPrefix {
				f.recordResults(s, ids, group.Results, time.Time{})
			}
		}
	}
	return err
}

// askDetails surveys the orders that the latest state receipts have left open: all of them at a station whose release lacks
// state surveys, or whose heads differ from those of the log. It reports whether there were any.
func (f *Fleet) askDetails(ctx context.Context, duration time.Duration, awaitsConsumers bool) (hasAsked bool, err error) {
	f.mutex.Lock()
	stations, ids := f.selectDetails(func(s *station) bool {
		if !s.hasNewState || s.isSilent {
			return false
		}
		details := f.getSummary(s).details
		if len(details) > 0 && details[0] == s.detailedOrder && time.Since(s.detailedAt) < detailRepeatInterval {
			return false
		} else if s.hasNewState = false; len(details) > 0 {
			s.detailedOrder, s.detailedAt = details[0], time.Now()
		}
		return true
	})
	request := buildRequest(stations, duration)
	if f.mutex.Unlock(); len(ids) == 0 {
		return false, nil
	}
	request.OrderIDs = ids
	asked := map[uint32]*station{}
	for index, s := range stations {
		asked[request.Stations[index].Serial], request.Stations[index].AwaitsConsumers = s, awaitsConsumers
	}
	for update, err := range f.peer.Survey(ctx, request) {
		f.mutex.Lock()
		for _, receipt := range update.Receipts {
			if s := asked[receipt.Serial]; s != nil && f.bySerial[receipt.Serial] == s {
				f.recordResults(s, ids, receipt.Results, time.Now())
			}
		}
		if err != nil {
			for _, s := range stations {
				s.hasNewState, s.detailedOrder = true, nil
			}
		}
		if f.mutex.Unlock(); err != nil {
			return true, err
		}
	}
	return true, nil
}

// Survey is Load, and asks the stations that query selects meanwhile. It returns when all have answered or timeout has passed.
// After surveyErr, the Fleet still has what arrived before it.
func (f *Fleet) Survey(ctx context.Context, query Query, timeout time.Duration) (surveyErr, err error) {
	readCtx := context.WithoutCancel(ctx)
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
		_, detailErr := f.askDetails(ctx, max(time.Until(endsAt), minDetailDuration), false)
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
	if surveyErr = cmp.Or(surveyErr, err); surveyErr == nil {
		f.expireRequests(time.Now())
		_, surveyErr = f.askDetails(ctx, minDetailDuration, false)
	}
	return surveyErr, nil
}
