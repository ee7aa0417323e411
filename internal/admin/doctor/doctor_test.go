package doctor

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func requireOneFinding(t *testing.T, r report, expectedLevel Level, expectedText string) {
	t.Helper()
	if len(r) != 1 || r[0].Level != expectedLevel || !strings.Contains(r[0].Message, expectedText) {
		t.Errorf("findings are %+v, expected one of level %s with %q", r, expectedLevel, expectedText)
	}
}

func TestOnlyAConnectedConsumerPasses(t *testing.T) {
	for _, test := range []struct {
		consumer      client.ConsumerStatus
		expectedLevel Level
		expectedText  string
	}{
		{client.ConsumerStatus{Connected: true, IdleSeconds: 100}, LevelFail, "start its program"},
		{client.ConsumerStatus{Connected: true}, LevelOK, "1 connected"},
		{client.ConsumerStatus{IdleSeconds: maxIdleSeconds - 1}, LevelWarning, "cannot tell"},
		{client.ConsumerStatus{IdleSeconds: maxIdleSeconds}, LevelFail, "start its program"},
	} {
		var r report
		r.checkConsumers([]client.ConsumerStatus{test.consumer})
		requireOneFinding(t, r, test.expectedLevel, test.expectedText)
	}
}

func TestOnlyARecentCheckpointPasses(t *testing.T) {
	for _, test := range []struct {
		checkpoint    *client.CheckpointStatus
		expectedLevel Level
		expectedText  string
	}{
		{nil, LevelWarning, "cannot tell"},
		{&client.CheckpointStatus{}, LevelWarning, "cannot tell"},
		{&client.CheckpointStatus{Witness: "hub", AgeSeconds: 90}, LevelWarning, "90 s old"},
		{&client.CheckpointStatus{Current: true, Witness: "hub", AgeSeconds: 2}, LevelOK, "2 s old"},
	} {
		var r report
		r.checkCheckpoint(test.checkpoint)
		requireOneFinding(t, r, test.expectedLevel, test.expectedText)
	}
}

func TestWitnessWithSeveralAddressesIsReportedWithoutFingerprints(t *testing.T) {
	var r report
	r.checkContacts(t.Context(), client.Status{NeedsWitnessFingerprints: true})
	requireOneFinding(t, r, LevelWarning, "witness_fingerprints")
}
