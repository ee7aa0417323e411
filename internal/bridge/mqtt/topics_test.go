package mqtt

import (
	"testing"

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
