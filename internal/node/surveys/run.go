package surveys

import (
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/slicesx"
)

const (
	// updateInterval is the time between two updates of a survey, unless the first was full. That of a shared one is shorter.
	updateInterval       = 250 * time.Millisecond
	sharedUpdateInterval = 50 * time.Millisecond
	// maxUpdateReceiptCount bounds the memory of one update, and the time for which it locks the core.
	maxUpdateReceiptCount = 500
	// maxLongRunCount runs may exceed survey.DefaultDuration. The remaining slot is therefore free again within that time.
	maxLongRunCount = survey.MaxCollectionCount - 1
)

var receiptStates = [...]client.ReceiptState{
	survey.StateMissing: client.ReceiptMissing, survey.StateStored: client.ReceiptStored,
	survey.StateApplied: client.ReceiptApplied, survey.StateFailed: client.ReceiptFailed,
	survey.StateSkipped: client.ReceiptSkipped, survey.StateHeld: client.ReceiptHeld,
	survey.StatePending: client.ReceiptPending, survey.StateUntargeted: client.ReceiptUntargeted,
	survey.StateUncertain: client.ReceiptUncertain,
}

// run is one survey of the network. It saves each receipt before a caller sees it, unless the disk fails or hangs, and never waits for a caller.
type run struct {
	scheduler  *Scheduler
	request    survey.Request
	collection *survey.Collection
	// takenCount is the number of results of collection.TakeChangedSerials. The core's lock guards it.
	takenCount int
	// isLong is true if the run counts in Scheduler.longRunCount.
	isLong bool
	// The last caller closes abandoned and waits for done, unless the run is shared.
	abandoned, done chan struct{}

	mutex       sync.Mutex
	callerCount int
	progress    progress
}

// progress is a snapshot of a run.
type progress struct {
	// changedSerials has one element for each receipt so far.
	changedSerials []uint32
	isFinished     bool
	saveError      error
	// replaced is closed when a later snapshot exists.
	replaced chan struct{}
}

func (s *Scheduler) startRun(request survey.Request, callerCount int) (*run, error) {
	if s.longRunCount.Load() >= maxLongRunCount {
		request.Duration = min(request.Duration, survey.DefaultDuration)
	}
	r := &run{
		scheduler: s, request: request, abandoned: make(chan struct{}), done: make(chan struct{}),
		callerCount: callerCount, progress: progress{replaced: make(chan struct{})},
	}
	request.IssuedAt = s.Now().UnixMilli()
	var err error
	if s.Call(func(now time.Duration, core *peer.Peer) { r.collection, err = core.StartSurvey(now, request) }); err != nil {
		return nil, err
	}
	s.Logger.Info("survey started", "order_id", request.OrderIDs[0], "order_count", len(request.OrderIDs),
		"station_count", len(request.Stations), "caller_count", callerCount)
	if r.isLong = request.Duration > survey.DefaultDuration; r.isLong {
		s.longRunCount.Add(1)
	}
	if request.IsShared {
		s.shared = r
	}
	s.Go(func() { r.collectReceipts(time.UnixMilli(request.IssuedAt)) })
	return r, nil
}

// joinSharedRun sets c.run if the latest shared run takes the request. It requires s.mutex.
func (s *Scheduler) joinSharedRun(c *caller) {
	if r := s.shared; r != nil && c.IsShared {
		s.Call(func(now time.Duration, core *peer.Peer) {
			if core.ExtendSurvey(now, r.collection, c.Request) == nil {
				c.joinRun(r, r.takenCount)
			}
		})
	}
}

func (r *run) getProgress() progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

func (r *run) removeCaller() {
	r.mutex.Lock()
	r.callerCount--
	isLast := r.callerCount == 0 && !r.request.IsShared
	r.mutex.Unlock()
	if isLast {
		r.scheduler.Call(func(now time.Duration, core *peer.Peer) { core.StopSurvey(now, r.collection) })
		close(r.abandoned)
		<-r.done
	}
}

// collectReceipts returns when the survey has ended, and all its receipts are on disk.
func (r *run) collectReceipts(startTime time.Time) {
	defer close(r.done)
	store, interval := r.scheduler.Store, updateInterval
	if r.request.IsShared {
		interval = sharedUpdateInterval
	}
	ticks, isStateSurvey := time.Tick(interval), survey.IsStateSurvey(r.request.OrderIDs)
	for next := r.getProgress(); !next.isFinished; {
		var entries []Entry
		var states []State
		previousCount := len(next.changedSerials)
		r.scheduler.Call(func(_ time.Duration, core *peer.Peer) {
			for _, serial := range r.collection.TakeChangedSerials(maxUpdateReceiptCount) {
				key, receipt := r.collection.FindKey(serial), r.collection.FindReceipt(serial)
				if next.changedSerials = append(next.changedSerials, serial); !isStateSurvey {
					entries = append(entries, Entry{serial, key, convertSavedResults(receipt, receipt.Results), receipt.Encoded})
					continue
				}
				states = append(states, State{
					Serial: serial, Key: key, Signed: receipt.Encoded, Nonce: r.collection.Nonce(), IsOtherBranch: receipt.ContradictsChain(core.Chain()),
					SurveyedAt: startTime.UnixMilli(), ReceivedAt: r.scheduler.Now().UnixMilli(),
				})
			}
			r.takenCount, next.isFinished = len(next.changedSerials), r.collection.IsFinished()
		})
		isFull := len(next.changedSerials)-previousCount == maxUpdateReceiptCount
		next.isFinished = next.isFinished && !isFull
		switch {
		case len(states) > 0:
			next.saveError = store.SaveStates(states)
		case len(entries) > 0:
			next.saveError = store.SaveEntries(r.request.OrderIDs, startTime.UnixMilli(), r.scheduler.Now().UnixMilli(), entries)
		case next.saveError != nil:
			next.saveError = store.Flush()
		}
		previous := next.replaced
		next.replaced = make(chan struct{})
		r.mutex.Lock()
		r.progress = next
		r.mutex.Unlock()
		if close(previous); !next.isFinished && !isFull {
			select {
			case <-r.abandoned:
			case <-r.scheduler.Stopped:
				r.scheduler.Call(func(now time.Duration, core *peer.Peer) { core.StopSurvey(now, r.collection) })
			case <-ticks:
			}
		}
	}
	if r.isLong {
		r.scheduler.longRunCount.Add(-1)
	}
	if err := r.getProgress().saveError; err != nil {
		r.scheduler.Logger.Error("the results of a survey are not saved", "order_id", r.request.OrderIDs[0], "error", err)
	}
}

func convertResults(results survey.Results) (converted []client.OrderResult) {
	for _, result := range results {
		converted = append(converted, client.OrderResult{
			Count: result.Count, State: receiptStates[result.State], Reason: result.Reason,
		})
	}
	return converted
}

// convertSavedResults takes the results of receipt, or of its heads.
func convertSavedResults(receipt *survey.Receipt, stated survey.Results) []client.OrderResult {
	results := convertResults(stated)
	for index := range results {
		results[index].Cloned = receipt.Alarms&survey.AlarmCloned != 0
	}
	return results
}

func describeHeads(heads *survey.Heads) *client.Heads {
	if heads == nil {
		return nil
	}
	described := &client.Heads{Named: slicesx.Map(heads.Named, formatPrefix), OtherCount: heads.OtherCount, OtherChecksum: heads.OtherChecksum, Results: convertResults(heads.Results)}
	for _, value := range heads.Values {
		if described.Values == nil {
			described.Values = map[int]string{}
		}
		described.Values[value.Index] = value.Text
	}
	return described
}

// describeReceipt reports results, which are a part of those of receipt, or nil in a state survey.
func describeReceipt(serial uint32, receipt *survey.Receipt, results survey.Results, isOtherBranch bool) client.Receipt {
	isRaised := func(alarm survey.Alarms) bool { return receipt.Alarms&alarm != 0 }
	described := client.Receipt{
		Serial: serial, Results: convertResults(results), Generation: receipt.Generation, Version: receipt.Version,
		Signed: receipt.Encoded, Heads: describeHeads(receipt.Heads), LacksRanks: receipt.Features&survey.FeatureRanks == 0,
		Earlier: client.EarlierOrders(receipt.Earlier), EarlierUnknown: receipt.Results.Contains(survey.StateMissing),
		ForkAlarm: isRaised(survey.AlarmFork), OtherBranch: isOtherBranch,
		UnsealedAlarm: isRaised(survey.AlarmUnsealed), DiskAlarm: isRaised(survey.AlarmDisk),
		RecoveringAlarm: isRaised(survey.AlarmRecovering), SuccessorOverdueAlarm: isRaised(survey.AlarmSuccessorOverdue),
		ClonedAlarm: isRaised(survey.AlarmCloned), NotCurrentAlarm: isRaised(survey.AlarmNotCurrent),
		LacksEffects: receipt.Features&survey.FeatureEffects == 0,
	}
	if len(results) == 1 && results[0].Count == 1 {
		first := described.Results[0]
		described.State, described.Reason = first.State, first.Reason
		if first.State == client.ReceiptStored || first.State == client.ReceiptPending || first.State == client.ReceiptUntargeted {
			described.State, described.Reason = client.ReceiptStored, ""
		}
	}
	return described
}
