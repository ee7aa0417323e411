package peer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func buildStateRequest(stations ...*testPeer) survey.Request {
	request := survey.Request{OrderIDs: []record.OrderID{survey.StateID}, Duration: survey.DefaultDuration}
	for _, p := range stations {
		request.Stations = append(request.Stations, survey.Station{Serial: p.getSerial(), Key: p.config.Certificate.DeviceKey})
	}
	return request
}

func (f *testFleet) runStateSurvey(operator *testPeer, stations ...*testPeer) *survey.Collection {
	f.t.Helper()
	collection, err := operator.StartSurvey(f.Now(), buildStateRequest(stations...))
	if err != nil || !f.RunUntil(time.Minute, collection.IsFinished) {
		f.t.Fatalf("the survey did not end within a minute; error %v", err)
	}
	return collection
}

func TestStateSurveyStatesTheHeadsOfEachStation(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	station := f.addStation(meteredClass, f.addPeers(2, wiredClass, operator)...)
	f.settle()
	if receipt := f.runStateSurvey(operator, station).FindReceipt(station.getSerial()); receipt == nil || receipt.Heads == nil || len(receipt.Heads.Named) > 0 {
		t.Fatalf("the receipt before the first order is %+v, expected one without heads", receipt)
	}
	var prefixes []uint64
	publish := func(header record.Header, isHead bool) {
		f.Run(time.Second)
		header.IssuedAt = credentials.Epoch + f.Now().Milliseconds()
		order := f.keys.SignOrder(header, nil)
		operator.Publish(f.Now(), 1, order.File)
		if f.requireDelivery(order, liveDeadline, f.peers...); isHead {
			prefixes = slices.Insert(prefixes, 0, order.ID.Prefix())
		}
	}
	publish(record.Header{Subject: "a"}, false)
	for _, subject := range []string{"a", "b", "c", "d", "e"} {
		publish(record.Header{Subject: subject}, true)
	}
	publish(record.Header{Subject: "a", TargetGroups: []string{"others"}}, false)
	publish(record.Header{Subject: "a", OneShot: true}, false)
	publish(record.Header{Subject: "a", OneShot: true}, true)
	f.Run(time.Second)
	heads := f.runStateSurvey(operator, station).FindReceipt(station.getSerial()).Heads
	if !slices.Equal(heads.Named, prefixes[:4]) || heads.OtherCount != 2 || heads.OtherChecksum != prefixes[4]+prefixes[5] ||
		!slices.Equal(heads.Results, survey.Results{{Count: 6, State: survey.StateApplied}}) {
		t.Errorf("the heads are %+v, expected the applied orders %v", heads, prefixes)
	}
}

// Each poll of a neighbor could otherwise make the station evaluate all its subjects.
func TestStationListsItsHeadsAtMostOnceInTheirLifetime(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	operator := f.addOperator(wiredClass)
	station, listCount := f.addPeer(wiredClass, operator), 0
	config := station.buildSurveyConfig(rand.New(f.random))
	config.ListHeads = func(time.Duration) []survey.Head {
		listCount++
		return make([]survey.Head, 30_000)
	}
	*station.surveyor = *survey.New(config)
	f.settle()
	startedAt := f.Now()
	for range 3 {
		if receipt := f.runStateSurvey(operator, station).FindReceipt(station.getSerial()); receipt == nil || receipt.Heads.OtherCount != 29_996 {
			t.Fatalf("the receipt is %+v, expected one with every head", receipt)
		}
	}
	if limit := 1 + int((f.Now()-startedAt)/(30*time.Second)); listCount > limit {
		t.Errorf("the station listed its heads %d times, expected at most %d", listCount, limit)
	}
}

// The limit on starts allows a third of these requests.
func TestSharedSurveyAnswersARequestEveryThreeSeconds(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	f.LossRate = 0
	operator := f.addOperator(wiredClass)
	relays := f.addPeers(2, wiredClass, f.addPeer(wiredClass, operator))
	stations := []*testPeer{f.addStation(cellularClass, relays...), f.addStation(meteredClass, relays...), operator}
	f.settle()
	request := buildStateRequest()
	request.IsShared = true
	collection, err := operator.StartSurvey(f.Now(), request)
	if err != nil {
		t.Fatal(err)
	}
	for index, endsAt := 0, f.Now()+survey.SharingPeriod-liveDeadline/10; f.Now() < endsAt; index++ {
		station, nextAt := stations[index%len(stations)], f.Now()+3*time.Second
		if err := operator.ExtendSurvey(f.Now(), collection, buildStateRequest(station)); err != nil {
			t.Fatal(err)
		}
		if !f.RunUntil(3*time.Second, func() bool { return slices.Contains(collection.TakeChangedSerials(1), station.getSerial()) }) {
			t.Fatalf("request %d has no answer of station %d", index, station.getSerial())
		}
		f.Run(nextAt - f.Now())
	}
	if !f.RunUntil(liveDeadline, collection.IsFinished) || operator.ExtendSurvey(f.Now(), collection, request) == nil {
		t.Error("the survey is open after its sharing period")
	}
}

func TestSurveyOfOneStationCrossesALeafThatIsNotAsked(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		f := newSeededGateFleet(t, seed, 1)
		for _, station := range f.stations {
			if f.runStateSurvey(f.operators[0], station).FindReceipt(station.getSerial()) == nil {
				t.Errorf("seed %d: station %d sent no receipt", seed, station.getSerial())
			}
		}
	}
}

// Regression: the settled receipt had two bursts of its own, although any receipt completes a state survey.
func TestReceiptsOfAStateSurveyShareOneBudgetOfCopies(t *testing.T) {
	t.Parallel()
	const maxCopyCount = 5
	f := newTestFleet(t, 1)
	f.LossRate = 0
	operator := f.addOperator(wiredClass)
	leaf := f.addStation(meteredClass, f.addPeers(6, wiredClass, operator)...)
	f.settle()
	leaf.actuator.isPaused = true
	f.broadcastOrder()
	copyCount, isLosingCopies := 0, true
	leaf.filterOutgoing = func(_ *link.Link, message *link.Message) bool {
		if message.Kind != survey.KindAnswer && message.Kind != survey.KindChange {
			return true
		}
		copyCount++
		return !isLosingCopies
	}
	collection, err := operator.StartSurvey(f.Now(), buildStateRequest(f.peers...))
	if err != nil || !f.RunUntil(liveDeadline, func() bool { return copyCount > 0 }) {
		t.Fatalf("the leaf sent no receipt within %v; error %v", liveDeadline, err)
	}
	leaf.actuator.isPaused = false
	if f.Run(2 * time.Second); copyCount > maxCopyCount {
		t.Errorf("the leaf sent %d copies within 2 s, expected at most %d", copyCount, maxCopyCount)
	}
	isLosingCopies = false
	f.RunUntil(time.Minute, collection.IsFinished)
	if receipt := collection.FindReceipt(leaf.getSerial()); receipt == nil || !receipt.Heads.Results.Contains(survey.StateApplied) {
		t.Errorf("the receipt is %+v, expected one with the state applied", receipt)
	}
}
