# H22: a station and one witness whose clocks were wrong alike decided expiry

**Found by** an independent tester (a model) of the data path, as a lead. It was reproduced in simulations, and with fast clocks on real processes.

**How it showed.** With two clocks 2 hours fast, the station skipped a valid order. With two that were never set, or had stopped in a power cut, it took an expired order for valid. The other witnesses were right and within reach.

**Cause.** A round of time requests ended at the first agreement. A clock of 1970 had a vote, so two of them also tied with two right ones.

**Fix.** A clock from before 2020 has no vote. The peer seeks a third clock if it starts with an order that can still expire, or gets one that is not both live and valid.

**Wrong guess.** The first version looked only at arriving orders, and missed those that are stored before a power cut.

**Tests.** `TestTwoClocksThatAreWrongAlikeDecideNoExpiry` and `TestTwoClocksThatStoppedAlikeReviveNoStoredOrder`.

**Cost.** One more time request after a start or a catch-up. If no second witness answers, orders that can expire wait 10 to 20 s, once in each round.

**Limits.** Two slow clocks, one of them the station's, against two right ones give `expiry_unknown`, as in [K11](K11-expiry-without-clocks.md). If no third clock answers, the two still decide. They also do for a live order that they call valid.

## Why it stays open

Proof: the station and one witness say that an order has expired, and two witnesses say that it has not. Either the first two are fast and the order must run, or the others are slow
and it must not ([Z26](Z26-tie-runs-expired-order.md)). The readings are the same, so the station takes the reported skip. The case "fast in a tie" is the expected failure.

The same holds after the station's clock steps back in an outage. Either the step corrected it and the witness is fast too, or the step made it wrong and the order has expired
([A46](A46-own-clock-step-revives-command.md)). It keeps the reported skip until a witness answers. An independent tester (a model) found this by reading; it was not run on real processes.
