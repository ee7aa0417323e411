# K29: jitter hides most of an uplink (open)

- **Found by** the simulator (`link-measurement.md`).
- **Symptom.** A simulated uplink of 2,000 kbit/s, with 300 ms of jitter and a queue of 50 ms, is measured as 281 kbit/s.
- **Cause.** By reading: the queue passes only 50 ms of a train, and the jitter spreads that as a slow link would.
- **Test.** `TestUplinkWithMoreJitterThanQueueIsMeasured`, an expected failure.

## Fades and a smaller MTU, fixed in part

A developer (a model) timed their detection on 12 to 24 simulated seeds for each case, at 20% loss. It took up to 14 s for a fade with traffic from eight neighbors, and 9 s for a first decrease of the MTU. Four cases were worse.

| case | cause | fix | before | after |
|---|---|---|---|---|
| The peer's own traffic overloads a faded uplink with a short queue. | That traffic drops whole trains, and one without an echo refuted nothing. The loss stayed near 90%. | Such a train refutes the rate if most packets of all links are lost, yet a later one is acknowledged, and the downlink loses far fewer ([L75](L75-random-loss-lowers-uplinks.md)). | over 120 s in 33 of 36 | 7 to 16 s |
| Trains find a fade in one direction. | Only a fade that a queue had shown put the other direction in doubt. | Both kinds do. | over 120 s in 21 of 24 (uplink) | 4 to 37 s; up to 62 s for an idle downlink |
| The MTU falls twice in an hour, or after a false notice. | All links together could cause one measurement an hour. | Each dialed link can cause one, and another after a decrease. | over 200 s in 47 of 48 | up to 5 s |
| A fade ends. | Each moment of traffic postponed the next train by 20 s. | A faded peer checks each second whether its link is idle. | over 30 s in 4 of 60, up to 55 s | 1 of 60, 35 s |

The last gain is near the spread between seeds; that change is kept because the postponements were traced in `TestFadedRelayShedsItsLinksAndRecovers`.

- **Tests.** `TestFadeIntoAShortQueueIsDetectedInBothDirections`, `TestSecondMTUDecreaseInAnHourIsDetected` and `TestRepeatedBlackHoleNoticesCauseOneMeasurementForEachLink` fail without the fixes.
- **Real processes,** one run each. A publishing relay that faded to 200 kbit/s showed that within 24 s, and without the fix still showed 1,933 kbit/s after 64 s. A second decrease of the MTU showed within 8 s, and without the fix not in 32 s.
- **Cost.** Each dialed neighbor, instead of all together, can cause an MTU measurement an hour. On seeds 1 to 6 of `fading-links`, `undeclared-links` and `slow-burst` at `--scale 0.05`,
  these changes and that for Y53 missed 3 deadlines against 2 before, each of a large order on a slow link. On seeds 1 to 100, `faults --regional` passed before and after, and `--slow-links` missed 19 against 17, on 10 seeds each.

## Why it stays open

Failed attempt: subtracting the measured jitter from each train's spread gave 313 kbit/s instead of 281. A paced train of four times the jitter would take 300 kB,
six times the present limit; that was not built. [K58](K58-short-queues.md) fixed the related case of trains without any sample.

Failed attempt, for fades: the changes above leave a fade into a short queue with a single sender at 28 to over 120 s (median 40 s). That sender's losses take 20 s to count, and three trains must then refute the rate.
`TestFadeWithOneSenderIsDetectedWithin30Seconds` is the expected failure. Behind a full uplink, a smaller MTU still takes 12 to 33 s.

Proof, for a change that no traffic exceeds: every packet then arrives as it would on the old link, apart from a delay that a longer route explains too. Only a probe tells the two apart.
One probe of 1,280 bytes in 30 s is 110 MB a month, above both idle budgets of a metered peer and nearly all of an unmetered one's.
