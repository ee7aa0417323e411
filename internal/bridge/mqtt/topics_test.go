package mqtt

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"marrowbasin.example/quorumcast/client"
)

// A broker that has crashed can retain any earlier setpoint, also while the daemon cannot judge the cursor.
func TestRetainedMessageStaysOnlyIfThisConnectionHasWrittenIt(t *testing.T) {
	pending, void := client.SubjectStatus{State: client.SubjectPending}, client.SubjectStatus{State: client.SubjectVoid}
	current := client.SubjectStatus{State: client.SubjectAcknowledged, ID: "current"}
	for _, testCase := range []struct {
		topic              topicState
		status             client.SubjectStatus
		isDeletionExpected bool
	}{
		{topicState{}, pending, true},
		{topicState{retainedID: "current"}, pending, false},
		{topicState{retainedID: "current"}, current, false},
		{topicState{retainedID: "earlier"}, current, true},
		{topicState{retainedID: "current"}, void, true},
		{topicState{}, void, true},
		{topicState{isEmpty: true}, void, false},
	} {
		if testCase.topic.needsDeletion(&testCase.status) != testCase.isDeletionExpected {
			t.Errorf("topic %+v, state %s: deletion expected: %t", testCase.topic, testCase.status.State, testCase.isDeletionExpected)
		}
	}
}

func TestRetryOfASetpointRestartsTheIntervalOfItsRepetitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var topic topicState
		for attempt := uint32(1); attempt <= 100; attempt++ {
			time.Sleep(15 * time.Second)
			topic.recordSentOrder(&client.Delivery{Order: client.Order{ID: "open"}, Attempt: attempt}, false)
		}
		time.Sleep(minResultTimeout)
		if !topic.needsRepetition(&client.SubjectStatus{State: client.SubjectAcknowledged, ID: "open", ResultMissing: true}) {
			t.Errorf("no repetition, expected one %s after the last retry", minResultTimeout)
		}
	})
}

func TestSetpointWithoutAResultIsRepeatedAtDoublingIntervals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var topic topicState
		var sendTimes []time.Duration
		status := client.SubjectStatus{State: client.SubjectAcknowledged, ID: "open"}
		for startTime := time.Now(); time.Since(startTime) < time.Hour; time.Sleep(time.Second) {
			if status.ResultMissing = time.Since(startTime) < 5*time.Minute; topic.needsRepetition(&status) {
				topic.recordSentOrder(&client.Delivery{Order: client.Order{ID: status.ID}}, true)
				sendTimes = append(sendTimes, time.Since(startTime))
			}
		}
		if expected := []time.Duration{0, 30 * time.Second, 90 * time.Second, 210 * time.Second}; !slices.Equal(sendTimes, expected) {
			t.Errorf("messages after %v, expected after %v", sendTimes, expected)
		}
	})
}

// The repetitions of attempt 1 and the daemon's first retry all have an Attempt of 2.
func TestFirstRetryOfASetpointRestartsTheIntervalOfItsRepetitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var topic topicState
		order := client.Order{ID: "open"}
		topic.recordSentOrder(&client.Delivery{Order: order, Attempt: 1}, false)
		time.Sleep(time.Hour)
		topic.recordSentOrder(&client.Delivery{Order: order, Attempt: 2}, true)
		topic.recordSentOrder(&client.Delivery{Order: order, Attempt: 2}, false)
		time.Sleep(minResultTimeout)
		if !topic.needsRepetition(&client.SubjectStatus{State: client.SubjectAcknowledged, ID: order.ID, ResultMissing: true}) {
			t.Errorf("no repetition, expected one %s after the first retry", minResultTimeout)
		}
	})
}
