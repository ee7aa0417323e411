# K60: bursts of loss delay a recovering station

- **Found by** the developers (models), in simulations; see [random-fleets.md](../random-fleets.md), which has the earlier attempts.
- **Symptom.** At a9935ea, `faults --seed 20063` has 1 miss on a fast link, of 3 s. 30 wiped stations with a round trip of over 2.4 s, at a mean loss burst of 4 packets, miss 5, 12, 0 and 5 deadlines on 4 seeds (simulated).
- **Test.** `TestRecoveringStationMeetsDeadlinesInBurstsOfLoss`.
- **Cause.** A wiped station guesses a round trip of 250 ms, so its first dials to the witnesses expired after 2.5 s, before their responses arrived.
  Later dials repeat their initiation only every 4 s, so a burst of lost packets lasted tens of seconds.
- **Fix.** Until a round trip has been measured, a dial to a bootstrap peer or witness lasts at least 8 s, and a pong after its usual timeout still counts as late.
- **Gain** (simulated, 100 seeds). From 407 misses on 60 seeds to 6 on 3. `TestFirstDialsOutlastAnUnknownRoundTrip` fails without it.
- **Cost.** A dead address gets initiations for 8 s instead of 2.5 s after a start.

## Why it stays open

Failed attempt: the fix leaves about 1 station in 1,000 late. Each of these was also written, measured on 60 seeds with 288 misses, and reverted.

| Change | Misses |
|---|---|
| Dials of 20 s | 1, but every seed of K59 then failed: the link opened before the peer had learned the round trip |
| The same, with a further copy of each question to a witness, or with a repetition every second | 1 and 1 |
| Only that further copy | 161 |
| A late pong replaces a short dial at any round trip | 256 |

Initiations without backoff left 58 of 202 misses on 40 seeds, and would multiply the load on a witness after an outage.
