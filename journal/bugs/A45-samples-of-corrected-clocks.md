# A45: stations kept the samples of corrected clocks, and ran an expired command

- **Found by** an independent tester (a model) of the core. It is the remainder of V2.
- **Symptom.** Two witnesses were 4 minutes slow while the third was down, and later rebooted with right clocks. 12 of 12 stations then ran a command 30 s after its expiry.
- **Cause.** Only an answer of a sampled witness started a new round, and the stations now followed the third. The two old samples outvoted their clocks.
- **Fix.** While two witnesses alone outvote the device, a checkpoint answer of any other witness starts a round. This is the rule of [A44](A44-two-witness-clocks-decide-expiry.md).
- **Rejected.** Asking at each order that can expire: every device with a wrong clock would visit its witnesses for each order.
- **Tests.** `TestStationThatTwoWitnessesOutvoteAsksAThirdOnceItServes` fails without the fix. `TestThirdWitnessThatTellsNoTimeCausesFewRoundsAndNoLastingHold` bounds the cost.
- **Cost.** If that witness answers only through relays, such a device repeats the round with a delay that doubles up to an hour.
- **Limit.** A device that three witnesses outvote learns of a correction only when it next queries a sampled witness. One whose clock is not set was [E53](E53-unset-clock-keeps-stale-samples.md).
