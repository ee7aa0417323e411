package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
)

// startAtResultLimit returns a consumer that has result for every second entry, in maxResultRanges ranges. Entry 1 is a command.
func startAtResultLimit(t *testing.T, storage *memoryStorage, result client.Result) *Consumers {
	consumers := storage.startConsumers(t, Config{})
	state := consumers.states["valve"]
	set := map[client.Result]*sequenceSet{client.ResultApplied: &state.Applied, client.ResultFailed: &state.Failed}[result]
	for number := 1; number <= 2*maxResultRanges; number++ {
		entry := newEntry(number, "filler")
		if entry.OneShot = number == 1; number%2 == 1 {
			set.add(uint64(number))
		}
		storage.appendEntry(entry)
	}
	state.Position, state.Reservation = storage.LastSequence(), nil
	return consumers
}

func TestResultBeyondTheLimitIsNeitherRepeatedNorMisreported(t *testing.T) {
	for result, outcomeAtLimit := range map[client.Result]eligibility.Outcome{client.ResultApplied: eligibility.OutcomeApplied, client.ResultFailed: eligibility.OutcomeFailed} {
		var storage memoryStorage
		consumers := startAtResultLimit(t, &storage, result)
		expectOutcome := func(entry store.Entry, expected eligibility.Outcome, expectedReason string) {
			t.Helper()
			if outcome, reason := consumers.FindResult(entry.ID, assessWithoutCore); outcome != expected || expectedReason != "" && reason != expectedReason {
				t.Errorf("result %q, entry %d: outcome %d with reason %q, expected %d with %q", result, entry.Sequence, outcome, reason, expected, expectedReason)
			}
		}
		expectOutcome(storage.entries[0], outcomeAtLimit, "")
		storage.appendEntry(newEntry(2*maxResultRanges+1, "gate"))
		delivery, _, err := consumers.TakeNext("valve", 0)
		requireSuccess(t, err)
		requireSuccess(t, consumers.Acknowledge("valve", 0, client.Acknowledgement{ID: delivery.ID, Result: result}))
		consumers = storage.startConsumers(t, Config{})
		expectOutcome(storage.entries[2], outcomeAtLimit, "")
		if result == client.ResultFailed { // OutcomeStored would pass "coverage --wait".
			expectOutcome(storage.entries[0], eligibility.OutcomeSkipped, ReasonForgotten)
		} else {
			expectOutcome(storage.entries[0], eligibility.OutcomeStored, "")
			storage.entries[0].ExpiresAt = -1 << 40
			expectOutcome(storage.entries[0], eligibility.OutcomeSkipped, ReasonForgotten)
			storage.entries[0].ExpiresAt = 0
		}
		_, err = consumers.Open("renamed", client.ConsumerOptions{})
		requireSuccess(t, err)
		for _, name := range []string{"valve", "renamed"} {
			if delivery, _, err := consumers.TakeNext(name, 0); err != nil || delivery.OneShot {
				t.Errorf("result %q: consumer %s received %+v with error %v, expected no command", result, name, delivery, err)
			}
		}
	}
}
