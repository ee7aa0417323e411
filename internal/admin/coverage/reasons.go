package coverage

import (
	"slices"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

// explanations has the reasons that a station's peer states for a skipped, held or applied order.
var explanations = map[string]string{
	survey.FaultDrifted:     "the equipment has left this setpoint since it was applied, and is not moved back. Check it, and issue the order anew if it should hold",
	survey.FaultUnreadable:  "the consumer cannot read the equipment, so this setpoint may no longer hold. Check the equipment and its connection",
	survey.FaultUnmonitored: "the consumer that reported the equipment's value has stopped, so this setpoint may no longer hold. Start that consumer",
	"fenced": "a command of this subject is from before the station lost its state or got this consumer, so it does not run, " +
		"and the setpoints below it are withheld. Check the equipment, and issue the order that should hold",
	"overtaken":                 "a higher command of this subject ran first, so this order will not run, or not again. Issue it anew if it should hold",
	"unverified":                "the station has no record of a result, so the order may or may not have run. Check the equipment",
	survey.CauseApplied:         "one consumer has applied the order and another has not, or an order that no longer counts has followed it. Check the equipment",
	survey.CauseInterrupted:     "an attempt ended without a result, so the order may or may not have run. Check the equipment",
	survey.CauseRecordLost:      "the station has lost its state or a consumer since, so the order may or may not have run. Check the equipment",
	survey.CauseDiskUnconfirmed: "no majority of the witnesses has confirmed that the station's disk is not an old copy, so the order may have run. Survey again later",
	survey.CauseEarlierRelease:  "the station's release gives the same answer for an order that has run. Check the equipment, and upgrade the station",
	"abandoned":                 "the order belongs to a branch of the chain that the station has left",
	"unsealed":                  "the seal of a rotation omits the order. Adopt it with 'quorumcast supplement create', or issue it anew",
	client.ReasonSuperseded:     "the station knows a higher setpoint or tombstone of this subject. Survey that together with this order",
	client.ReasonCancellation:   "the station starts no lower order of this subject. One that it had run is not undone",
	"awaits_start":              "the station has just started, and waits a bounded time for its witnesses",
	"awaits_body":               "only the order's header has arrived",
	"awaits_seal":               "the station has yet to learn whether the seal of a rotation includes the order",
	"awaits_time":               "the station does not know the time well enough. Check its clock and its witnesses",
	"awaits_issue_time":         "the command's issue time has not passed at the station. Check the clock of the machine that drafted it",
	"awaits_fence":              "the station has lost its state, and waits for the witnesses' orders or for 'quorumcast recovery close'",
	"awaits_confirmation":       "a majority of the witnesses has yet to confirm that the station's disk is not an old copy",
	"awaits_lower_order":        "the command waits for a lower order of its subject, about 5 minutes if that is lost. Publish the earlier orders again",
}

// ExplainReason returns "" unless reason has a fixed meaning.
func ExplainReason(reason string) string {
	if _, cause := survey.SplitReason(reason); cause != "" {
		return explanations[cause]
	}
	return explanations[reason]
}

func (r *Report) addExplanation(reason string) {
	if explanation := ExplainReason(reason); explanation != "" {
		if line := reason + ": " + explanation + "."; !slices.Contains(r.Explanations, line) {
			r.Explanations = append(r.Explanations, line)
		}
	}
}
