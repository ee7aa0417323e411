# E53: a station whose clock was not set kept the samples of corrected clocks

- **Found by** an independent tester (a model) of the ordering and clock fixes. It is the remainder of [A45](A45-samples-of-corrected-clocks.md).
- **Symptom.** Two witnesses were 4 minutes slow, and rebooted with right clocks. 105 s later, 4 of 4 stations that had booted in 1970 ran a command 30 s after its expiry.
- **Cause.** Only a set clock could be outvoted, so such a station never sought a third clock. A third sample alone would not help: the two stale ones outvote it, and a station that polls
  the third sees no restart of the others. The rule also required that the two agree, so two witnesses that were fast by different amounts expired a valid order before the third answered (the tester's lead).
- **Fix.** Any two set clocks that can decide without the device's make it seek a third. While two witnesses outvote a third, it asks hourly, and at each new order that can expire.
- **Tests.** These fail without the fix: `TestStationWithoutAClockLearnsThatTwoWitnessesWereCorrected` (in the case with a third sample),
  `TestTwoFastWitnessesExpireNoOrderAtAStationWithoutAClockWhileOthersAnswer` and `TestTwoWitnessesWithDifferentErrorsOutvoteNoStationWhileAThirdAnswers`.
  On real processes, none of the 4 stations ran the command.
- **Cost.** A device without a set clock visits a third witness in each round. If one of only three witnesses is wrong, it repeats the round up to once a minute while orders that can expire arrive.

## Second fix

A correction that followed an order's arrival was still noticed only within an hour.

- **Fix.** Such a station also asks when its fastest sample reaches the expiry of an order for it. That serves the readers of the log. A correction can come later still, so
  a consumer gets an order that this sample calls expired only if a round has begun within the last minute. Otherwise it starts one, and waits 10 to 20 s at most.
  Readers get `expiry_unknown` for such an order. On real processes, 4 of 4 stations ran the command without this fix and none with it, for a correction before and one after the expiry.
- **Rejected.** Asking once a minute while the expiry is disputed: one witness that is days fast would make every station without a clock do so all day.
- **Tests.** `TestStationWithoutAClockLearnsOfACorrectionAfterTheArrivalOfAnOrder`, `TestHandoutOfAContestedOrderWaitsForNewSamples` and `TestOrderAndItsSuccessorWaitForRenewedClocks`.
- **Cost.** While one of only three witnesses disagrees with the others: one more round for each order that can expire, and one a minute while a consumer takes disputed orders.
- **Limit.** For a minute after a round in which most witnesses were slow, their time decides.
