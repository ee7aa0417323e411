# N71: the counter's visits made small orders late on UHF

**Found by** the developers (models), in simulations. `insiders` missed 14 deadlines on seed 1 at d64971d, 12 of them small orders on UHF, against 4 and 1 at f9d45ab. All figures here are simulated.

**Cause.** Since the fix of [K2](K2-K6-disk-image.md), a slow station states its counter to 6 of 8 witnesses after a command. It opened all missing links at once, and a visit takes about 1 kB of its downlink.
During the burst, that downlink was nearly full and its queue holds 4.8 kB, so it dropped 14 packets for each station in 100 s, against 2 without visits.
A command during a round made that worse: the round waited up to 30 s for the save of the new count, and meanwhile escalated to every witness.

**Wrong guess.** The late offers of db8bb74 were the suspect, because 2da429d had missed only 3. But the 99th percentile of small orders on UHF had already risen from 14.4 to 18.5 s by then.
In a fleet of 404 peers it was 14.2 s at f9d45ab and 20.8 s at ff4ce500. Without late offers it stayed at 20.8 s, and without visits it fell to 14.1 s.

**Fix.** A slow device that has compared visits one witness at a time; the existing escalation passes dead ones. A command during a round gets the next round,
and the count of a round is saved by its start. The comparison after a start, for which consumers wait, and the statements on open links are unchanged.

## Options

A reduced `insiders` with 90 UHF stations and 8 witnesses, on seeds 1 and 3. Equal designs differ by about 0.5 s in that percentile.

| Design | 99th percentile of small orders, s | Median time from a command until 6 witnesses have its count, s |
|---|---|---|
| f9d45ab, without a counter | 13.7, 11.2 | |
| Concurrent visits | 19.5, 12.7 | 32, 36 |
| A later command gets its own round | 17.1, not run | 37, not run |
| Sequential visits | 15.4, 12.0 | 49, 58 |
| **Both, which was kept** | 15.2, 11.9 | 45, 47 |
| Both, and one copy of each statement instead of two | 15.2, 11.7 | 51, 53 |
| That, and no visit starts while an envelope is missing | 13.3, not run | 65, not run |

The last design matches f9d45ab, but doubles the time in which a quorum may lack the count, and a neighbor could prolong that with false offers. It was dropped, since a repeated command is worse than a late order.

**Tests.** `TestSlowStationVisitsOneWitnessAtATime` and `TestCommandDuringARoundOfVisitsGetsItsOwnRound` fail without the fix. `TestSequentialVisitsPassDeadWitnesses` covers the escalation.
A review by another model removed the rule that a command during a round gets the next one, and those tests still passed. `TestCommandsDuringARoundShareTheNextRound` fails without that rule or its charge
to the budget of rounds, and `TestCommandDuringAFailingRoundGetsTheNextRound` fails if only a successful round starts the next.
[The cost of the fixes](../cost-of-the-fixes.md#simulated) has the runs at full size.

**Cost.** With 8 witnesses, the count of a command reaches every quorum 11 to 13 s later on UHF. An image that is restored from a station which died in that time depends on the witnesses that already have it, as K2 says.
A command during a round no longer joins it for free. Its round waits for the station's slot, up to 5 minutes, and after three rounds for the budget: up to 10 minutes, or an hour on a metered link.
Open links still get its count after 30 s.
