# K24: coverage can call a station that has the order `unconfirmed`

[Acknowledgements](../fleet-state.md#acknowledged-receipts) have since removed the cases of packet loss alone.

- **Found by** the project's simulator and by reasoning (`journal/surveys.md`, `journal/survey-starvation.md`).
- **Symptom.** A relay whose only honest neighbors are leaves sent no receipt if its relay neighbors withheld the survey.
- **Cause.** Leaves did not forward rounds. They cannot know that a neighbor is still pending, and the neighbor could not know that a survey runs.
- **Failed attempt.** With every leaf as a forwarder, the station was confirmed. But the leaves of `TestLeavesAmongDroppersSpendUnderTwoKilobytes` spent 15,171 to 25,650 bytes
  in virtual time, against the promised 2,000.
- **Fix.** A leaf sends only the nonce to up to 4 relays that have not polled it, and forwards the survey if one of them asks for a round. Earlier releases ignore that message.
- **Cost.** Up to 4 short packets for each leaf and survey: in one simulated run of `basin-flood` at scale 0.02, the mean of LTE-M leaves rose from 588 to 827 bytes, and the maximum on NB-IoT from 1,655 to 1,903.
  A hostile relay can make such a leaf forward, as it already could by fetching orders from it.
- **Tests.** `TestSurveyReachesARelayWhoseOnlyHonestNeighborsAreLeaves`. `TestSurveyReachesARelayWhoseHintsAreAllLost` is an expected failure.

## Why it stays open

Proof: a leaf's 2 kB allow a finite number of packets, and random loss can take them all. The operator then receives the same as from a fleet in which the station is off and lacks the order.
That case demands `unconfirmed`, so this one gets it too.
