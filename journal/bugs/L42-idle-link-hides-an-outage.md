# L42: an idle link hid an outage

- **Found by** an independent tester (a model) of the link, gateway and start changes. f9d45ab has it too.
- **Symptom.** Stations were offline for 40 to 60 s during a rotation. Some ran an order of the removed keys 3 to 5 s after their return, without a wait for a witness.
- **Cause.** An outage needed every link to be unresponsive. A link on which nothing is sent has no timeouts, so it stays responsive.
- **Fix.** Partial. 30 s without a packet on any link is also an outage if two links have failed in that silence, including links that have closed since.
- **Tests.** `TestIdleLinkDoesNotHideAnOutage`; 7 of its 8 seeds fail without the fix. `TestStationWaitsAfterAnOutageInWhichItsLinksWereIdle` is the expected failure of the rest.
- **Cost.** An idle peer that loses two neighbors at once may wait for a witness as after an outage. Idle NB-IoT peers at 20% loss use 39.9 MB a month instead of 39.8
  (simulated, mean of 12 seeds). The largest of those seeds rose from 40.7 to 41.1 MB.

## What no design can prevent

Failed attempt: counting every silence of 30 s as an outage raised that use to 58.7 MB, against a budget of 40, since a metered peer is often silent for that long. It would also hold the first order after each such silence.
Counting one failed link raised it to 41.1 MB, since packet loss often fails one (simulated, 5 seeds each). A station that sends nothing while it is offline sees the same as one in a quiet network.

Second failed attempt: a silence of 30 s starts the wait for a witness only when the next order arrives. That passes the expected failure, and costs 1 to 4 MB a month. But nearly every order then waits.
Simulated, `idle-carrier-nat`, seeds 1 to 3, with the scale 0.25, and 0.15 with three witnesses that stop at 120 s:

| Witnesses | Rule | LTE-M, median | NB-IoT, median | NB-IoT, last peer | Missed deadlines |
|---|---|---|---|---|---|
| Running | today | 0.3 s | 2.2 to 2.5 s | 11.0 to 11.6 s | 0, 0, 0 |
| Running | wait | 1.3 to 1.4 s | 5.7 to 5.9 s | 14.4 to 16.5 s | 0, 0, 0 |
| Stopped | today | 0.3 s | 1.8 to 2.3 s | 9.1 to 13.3 s | 0, 0, 0 |
| Stopped | wait | 10.3 s | 22.1 to 22.3 s | 32.0 to 33.8 s | 4, 2, 5 |

It breaks the promise of 30 s whenever the witnesses are down, and only postpones the forged order by the wait of K37, so it was not kept.
The safe response is to learn of the rotation without noticing the outage. `TestStationRefusesRemovedKeysSoonAfterAnUnnoticedOutage` requires that within 30 s of the return, without packet loss.

The case stays a known issue, since a forged order runs without a report; see [the review](../review-of-reclassified-issues.md).
