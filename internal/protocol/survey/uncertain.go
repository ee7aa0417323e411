package survey

import (
	"slices"
	"strings"
)

// The reason of StateUncertain is that of the skip, causeSeparator and one of these causes. All are part of the wire format.
const (
	CauseApplied         = "a consumer has applied it"
	CauseInterrupted     = "may have run: attempt interrupted"
	CauseRecordLost      = "may have run: record lost"
	CauseDiskUnconfirmed = "may have run: disk unconfirmed"
	// CauseEarlierRelease is set by the reader of a receipt that lacks FeatureEffects.
	CauseEarlierRelease = "may have run: earlier release"
	// CauseUnrecorded is that of a system order below the one in force.
	CauseUnrecorded = "may have run: not recorded"

	causeSeparator = ", but "
)

// ambiguousSkipReasons are those that a release without FeatureEffects also states for an order that has run.
var ambiguousSkipReasons = []string{"superseded", "expired", "overtaken", "fenced", "unverified", "abandoned", "no consumer matches", "ignored by start_at_end"}

// FormatUncertainReason returns the reason of StateUncertain.
func FormatUncertainReason(skipReason, cause string) string {
	return skipReason + causeSeparator + cause
}

// SplitReason reverses FormatUncertainReason. The cause of any other reason is empty.
func SplitReason(reason string) (skipReason, cause string) {
	skipReason, cause, _ = strings.Cut(reason, causeSeparator)
	return skipReason, cause
}

// InterpretSkip returns the state and reason of a result that is encoded as StateSkipped, by a device with features.
// A skip whose reason had no room is uncertain.
func InterpretSkip(reason string, features Features) (State, string) {
	if features&FeatureEffects == 0 && slices.Contains(ambiguousSkipReasons, reason) {
		return StateUncertain, FormatUncertainReason(reason, CauseEarlierRelease)
	}
	if _, cause := SplitReason(reason); cause != "" || reason == "" {
		return StateUncertain, reason
	}
	return StateSkipped, reason
}

func (r Results) interpretSkips(features Features) {
	for index := range r {
		if result := &r[index]; result.State == StateSkipped {
			result.State, result.Reason = InterpretSkip(result.Reason, features)
		}
	}
}
