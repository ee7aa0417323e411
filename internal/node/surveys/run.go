package surveys

import (
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

const (
	// updateInterval is the time between two updates of a survey, unless the first was full.
	updateInterval = 250 * time.Millisecond
	// timeResolution rounds down the time from the start of a survey to a receipt. Stations with equal results then share
	// their saved times too. Otherwise each would have a history of its own after a few surveys.
	timeResolution = time.Minute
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
}

// run is one survey of the network. It saves each receipt before a caller sees it, and never waits for a caller.
type run struct {
	scheduler  *Scheduler
	request    survey.Request
	collection *survey.Collection
	startedAt  time.Time
	// isLong is true if the run counts in Scheduler.longRunCount.
	isLong bool
	// The last caller closes abandoned, and waits for done.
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
		scheduler: s, request: request, startedAt: time.Now(), abandoned: make(chan struct{}), done: make(chan struct{}),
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
	go r.collectReceipts()
	return r, nil
}

func (r *run) getProgress() progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

func (r *run) removeCaller() {
	r.mutex.Lock()
	r.callerCount--
	isLast := r.callerCount == 0
	r.mutex.Unlock()
	if isLast {
		r.scheduler.Call(func(now time.Duration, core *peer.Peer) { core.StopSurvey(now, r.collection) })
		close(r.abandoned)
		<-r.done
	}
}

// collectReceipts returns when the survey has ended, and all its receipts are on disk.
func (r *run) collectReceipts() {
	defer close(r.done)
	writer, ticks := r.scheduler.Store.NewWriter(r.request.OrderIDs), time.Tick(updateInterval)
	startTime := r.scheduler.Now().Truncate(time.Second)
	for next := r.getProgress(); !next.isFinished; {
		var entries []Entry
		r.scheduler.Call(func(time.Duration, *peer.Peer) {
			for _, serial := range r.collection.TakeChangedSerials(maxUpdateReceiptCount) {
				index, _ := findStation(r.request.Stations, serial)
				results := convertSavedResults(r.collection.FindReceipt(serial))
				entries = append(entries, Entry{serial, r.request.Stations[index].Key, results})
				next.changedSerials = append(next.changedSerials, serial)
			}
			next.isFinished = r.collection.IsFinished() && len(entries) < maxUpdateReceiptCount
		})
		next.saveError = writer.Append(startTime.Add(time.Since(r.startedAt).Truncate(timeResolution)), entries)
		previous := next.replaced
		next.replaced = make(chan struct{})
		r.mutex.Lock()
		r.progress = next
		r.mutex.Unlock()
		if close(previous); !next.isFinished && len(entries) < maxUpdateReceiptCount {
			select {
			case <-r.abandoned:
			case <-ticks:
			}
		}
	}
	if r.isLong {
		r.scheduler.longRunCount.Add(-1)
	}
	if err := writer.Close(); err != nil {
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

func convertSavedResults(receipt *survey.Receipt) []client.OrderResult {
	results := convertResults(receipt.Results)
	for index := range results {
		results[index].Cloned = receipt.Alarms&survey.AlarmCloned != 0
	}
	return results
}

// describeReceipt reports results, which are a part of those of receipt.
func describeReceipt(serial uint32, receipt *survey.Receipt, results survey.Results, chain *record.Chain) client.Receipt {
	isRaised := func(alarm survey.Alarms) bool { return receipt.Alarms&alarm != 0 }
	described := client.Receipt{
		Serial: serial, Results: convertResults(results), Generation: receipt.Generation, Version: receipt.Version,
		Signed: receipt.Encoded, LacksRanks: receipt.Features&survey.FeatureRanks == 0,
		Earlier: client.EarlierOrders(receipt.Earlier), EarlierUnknown: receipt.Results.Contains(survey.StateMissing),
		ForkAlarm: isRaised(survey.AlarmFork), OtherBranch: receipt.ContradictsChain(chain),
		UnsealedAlarm: isRaised(survey.AlarmUnsealed), DiskAlarm: isRaised(survey.AlarmDisk),
		RecoveringAlarm: isRaised(survey.AlarmRecovering), SuccessorOverdueAlarm: isRaised(survey.AlarmSuccessorOverdue),
		ClonedAlarm: isRaised(survey.AlarmCloned), NotCurrentAlarm: isRaised(survey.AlarmNotCurrent),
	}
	if first := described.Results[0]; len(described.Results) == 1 && first.Count == 1 {
		described.State, described.Reason = first.State, first.Reason
		if first.State == client.ReceiptStored || first.State == client.ReceiptPending || first.State == client.ReceiptUntargeted {
			described.State, described.Reason = client.ReceiptStored, ""
		}
	}
	return described
}
