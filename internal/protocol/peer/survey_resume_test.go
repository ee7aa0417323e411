package peer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
	"marrowbasin.example/quorumcast/record"
)

// gateFleet has stations that are not neighbors of an operator, and whose consumers are paused until applyOrder.
type gateFleet struct {
	*testFleet
	hub, relay          *testPeer
	operators, stations []*testPeer
	order               credentials.Order
}

// newGateFleet puts the last station behind a leaf, which therefore has to forward rounds.
func newGateFleet(t *testing.T, operatorCount int) *gateFleet {
	return newSeededGateFleet(t, 1, operatorCount)
}

func newSeededGateFleet(t *testing.T, seed uint64, operatorCount int) *gateFleet {
	f := &gateFleet{testFleet: newTestFleet(t, seed)}
	f.hub = f.addPeer(wiredClass)
	f.relay = f.addPeer(wiredClass, f.hub)
	for range operatorCount {
		f.operators = append(f.operators, f.addOperator(wiredClass, f.hub))
	}
	addStation := func(class record.LinkClass, neighbor *testPeer) {
		station := f.addStation(class)
		f.restart(station, neighbor)
		f.stations = append(f.stations, station)
	}
	addStation(wiredClass, f.relay)
	addStation(meteredClass, f.relay)
	addStation(meteredClass, f.addPeer(uhfClass, f.relay))
	f.settle()
	f.setPaused(true)
	f.order = f.broadcastOrder()
	return f
}

func (f *gateFleet) setPaused(isPaused bool) {
	for _, station := range f.stations {
		station.actuator.isPaused = isPaused
	}
}

func (f *gateFleet) startWaitingSurvey(operator *testPeer) *survey.Collection {
	f.t.Helper()
	request := f.buildSurveyRequest(f.order)
	request.Duration = survey.MaxDuration
	for index := range request.Stations {
		request.Stations[index].Goal = survey.GoalSettled
	}
	collection, err := operator.StartSurvey(f.Now(), request)
	if err != nil {
		f.t.Fatal(err)
	}
	return collection
}

// applyOrder changes the state of every station, and requires that each of collections learns of it.
func (f *gateFleet) applyOrder(timeout time.Duration, collections ...*survey.Collection) {
	f.t.Helper()
	for _, station := range f.stations {
		if state, _ := station.Actuators().GetReceipt(f.Now(), f.order.ID); state != survey.StatePending {
			f.t.Fatalf("paused station %d has state %v, expected pending", station.getSerial(), state)
		}
	}
	f.setPaused(false)
	f.RunUntil(timeout, func() bool {
		return !slices.ContainsFunc(collections, func(c *survey.Collection) bool { return !c.IsFinished() })
	})
	for index, collection := range collections {
		for _, station := range f.stations {
			if receipt := collection.FindReceipt(station.getSerial()); receipt == nil || !receipt.Results.Contains(survey.StateApplied) {
				f.t.Errorf("survey %d has no receipt with the state applied from station %d after %v", index, station.getSerial(), timeout)
			}
		}
	}
}

// runShortSurveys starts a survey, then as many short ones as the rate limit allows, and returns the first.
func (f *gateFleet) runShortSurveys() *survey.Collection {
	operator := f.operators[0]
	running := f.startWaitingSurvey(operator)
	f.Run(5 * time.Second)
	for range survey.StartBurst - 1 {
		short := f.startWaitingSurvey(operator)
		f.Run(time.Second)
		operator.StopSurvey(f.Now(), short)
	}
	return running
}

func TestShortSurveysDoNotStopARunningOne(t *testing.T) {
	t.Parallel()
	f := newGateFleet(t, 1)
	f.applyOrder(liveDeadline, f.runShortSurveys())
}

// With packet loss, liveDeadline is the subject of TestLeafWithOneNeighborReportsWithinTheLiveDeadline.
func TestShortSurveysDoNotStopARunningOneOnOtherSeeds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		for lossRate, timeout := range map[float64]time.Duration{0: liveDeadline, 0.2: survey.DefaultDuration} {
			f := newSeededGateFleet(t, 1+seed, 1)
			f.LossRate = lossRate
			f.applyOrder(timeout, f.runShortSurveys())
		}
	}
}

// Regression: on about 1 seed in 10, lost polls of one leaf delayed its receipt.
func TestLeafWithOneNeighborReportsWithinTheLiveDeadline(t *testing.T) {
	t.Parallel()
	const maxLateCount = 3 // About one seed in 100 is late.
	var lateSeeds []uint64
	for seed := uint64(1); seed <= 200; seed++ {
		f := newSeededGateFleet(t, seed, 1)
		running := f.runShortSurveys()
		appliedAt := f.Now()
		f.applyOrder(survey.DefaultDuration, running)
		if f.Now()-appliedAt > liveDeadline {
			lateSeeds = append(lateSeeds, seed)
		}
	}
	var violation error
	if len(lateSeeds) > 0 {
		violation = fmt.Errorf("the last receipt took over %v on the seeds %v", liveDeadline, lateSeeds)
	}
	if knownbug.AllowFailure(t, "K121", violation); len(lateSeeds) > maxLateCount {
		t.Errorf("%d seeds are late, expected at most %d", len(lateSeeds), maxLateCount)
	}
}

func TestSurveyResumesAfterAnOutage(t *testing.T) {
	t.Parallel()
	for name, selectPeer := range map[string]func(*gateFleet) *testPeer{
		"operator": func(f *gateFleet) *testPeer { return f.operators[0] },
		"relay":    func(f *gateFleet) *testPeer { return f.relay },
	} {
		for _, duration := range []time.Duration{35 * time.Second, 3 * time.Minute} {
			t.Run(name+"/"+duration.String(), func(t *testing.T) {
				f := newGateFleet(t, 1)
				running := f.startWaitingSurvey(f.operators[0])
				f.Run(10 * time.Second)
				setOffline(true, selectPeer(f))
				f.Run(duration)
				setOffline(false, selectPeer(f))
				f.applyOrder(2*time.Minute, running)
			})
		}
	}
}

// Regression: a forwarder that had lost its parent chose the station behind it, which sent the receipts back.
func TestSurveyResumesAfterARelayRestarts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		f := newSeededGateFleet(t, 1+seed, 1)
		running := f.startWaitingSurvey(f.operators[0])
		f.Run(30 * time.Second)
		f.restart(f.relay, f.hub)
		f.applyOrder(2*time.Minute, running)
	}
}

// Five operators have more surveys than a forwarder keeps.
func TestEveryOperatorCanRunItsLimitOfSurveys(t *testing.T) {
	t.Parallel()
	for operatorCount, timeout := range map[int]time.Duration{2: survey.DefaultDuration, 5: 5 * time.Minute} {
		f := newGateFleet(t, operatorCount)
		var collections []*survey.Collection
		for index := range operatorCount * survey.MaxCollectionCount {
			collections = append(collections, f.startWaitingSurvey(f.operators[index%operatorCount]))
			f.Run(time.Second)
		}
		f.applyOrder(timeout, collections...)
	}
}

func TestSurveyIsAdmittedAfterTheOperatorClockIsCorrected(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	relay := f.addPeer(wiredClass)
	relay.config.WallClock = func(now time.Duration) int64 { return credentials.Epoch + now.Milliseconds() }
	f.restart(relay, operator)
	station := f.addPeer(wiredClass, relay)
	f.settle()
	request := f.buildSurveyRequest(f.broadcastOrder())
	// The last survey stands for a replay.
	for _, clockError := range []time.Duration{time.Hour, 0, -time.Hour} {
		request.IssuedAt = relay.config.WallClock(f.Now() + clockError)
		collection, err := operator.surveyor.Start(f.Now(), request) // StartSurvey would replace IssuedAt by the known time.
		if err != nil || !f.RunUntil(time.Minute, collection.IsFinished) {
			t.Fatalf("the survey did not end within a minute; error %v", err)
		}
		if hasReceipt := collection.FindReceipt(station.getSerial()) != nil; hasReceipt != (clockError >= 0) {
			t.Errorf("clock error %v: the station's receipt arrived: %t, expected %t", clockError, hasReceipt, !hasReceipt)
		}
	}
}
