# Y42: two forwarders sent each other their receipts

**Found by** the developer (a model) of the fix of Y35, when a change of timing made `TestSurveyResumesAfterARelayRestarts` fail. All figures are simulated.

**Symptom.** A relay restarted during a survey. For a station behind a UHF leaf, the operator still had the earlier state 2 minutes later, on 10 of 40 seeds at 631e980.

**Cause.** The leaf lost its parent, and chose the only other link that had offered the survey: the station, whose parent it was. It changes its route only if two rounds in a row list a station as pending.
On a lossy link, it often got only one round of each window in which that station is asked again.

**Fix.** A forwarder that gets receipts from its only parent adds a second one.

**Test.** That test now has 40 seeds, and fails without the fix. With this fix alone, 5 of 100 seeds still failed. Their cause was [Y51](Y51-refresh-ends-unanswered.md), and since its fix none of 200 fails.

**Cost.** A parent that sends receipts can make a forwarder send its own on one more link.
