package survey

import (
	"slices"
	"strings"
	"testing"
)

func TestOnlyASkipOfAReleaseThatTellsEffectsIsCertain(t *testing.T) {
	interrupted := FormatUncertainReason("superseded", CauseInterrupted)
	stated := Results{{1, StateSkipped, "superseded"}, {1, StateUncertain, interrupted}, {1, StateSkipped, "cancellation in force"}}
	for features, expected := range map[Features]Results{
		FeatureRanks | FeatureEffects: stated,
		FeatureRanks:                  {{1, StateUncertain, "superseded, but may have run: earlier release"}, stated[1], stated[2]},
	} {
		heads := &Heads{Named: []uint64{3, 2, 1}, Results: stated}
		signed := &Receipt{Features: features | featureHeads, Results: stated, Heads: heads}
		receipt, err := DecodeReceipt(testChallenge.Sign(signed, testKey), len(stated))
		if err != nil || !slices.Equal(receipt.Results, expected) || !slices.Equal(receipt.Heads.Results, expected) {
			t.Errorf("features %b: decoded %+v with error %v, expected %+v", features, receipt, err, expected)
		}
	}
}

func TestReasonsOfFailuresLeaveACertainSkipItsRoom(t *testing.T) {
	signed := &Receipt{Features: FeatureEffects}
	for _, letter := range []string{"a", "b"} {
		signed.Results.addOrder(StateFailed, strings.Repeat(letter, maxReasonSize))
	}
	signed.Results.addOrder(StateSkipped, "superseded")
	receipt, err := DecodeReceipt(testChallenge.Sign(signed, testKey), len(signed.Results))
	if err != nil || receipt.Results[2] != signed.Results[2] {
		t.Errorf("decoded %+v with error %v, expected the last result %+v", receipt, err, signed.Results[2])
	}
}

func TestStartAtEndOfAnEarlierReleaseIsUncertain(t *testing.T) {
	const reason = "ignored by start_at_end"
	if state, _ := InterpretSkip(reason, FeatureRanks); state != StateUncertain {
		t.Errorf("without FeatureEffects the state is %v, expected StateUncertain", state)
	}
	if state, _ := InterpretSkip(reason, FeatureRanks|FeatureEffects); state != StateSkipped {
		t.Errorf("with FeatureEffects the state is %v, expected StateSkipped", state)
	}
}
