# N42: slow stations waited needlessly after a start or an outage

**Found by** the developers (models), in traces of `faults --slow-links --seed 70000 --count 1200` (simulated). [The cost of the fixes](../cost-of-the-fixes.md#simulated) has the totals.

| Seed | Symptom and cause | Fix | Test |
|---|---|---|---|
| 70608 | A live command waited 12 s for a third clock that only caught-up commands needed. That came with the fix of H22. | It is decided once two clocks agree that it is valid, as it would be if it arrived later. | `TestLiveOrderDoesNotShareTheWaitOfOthersForAThirdClock` |
| 70348 | After an outage, the link to a witness stayed in a backoff of 15 s, so the comparison of heads timed out. | The end of an outage, or a reply that the link is stale, ends the backoff. | `TestEndOfAnOutageEndsTheBackoffOfOtherLinks` |
| 70106 | A pong to the last ping of an expired attempt was timed from its first. The round trip became 12 s, and pings to the witnesses were 18 s apart. | It is timed from the last ping. | `TestLatePongIsTimedFromTheLastPing` |
| 70126 | An outage collected the repetitions of a header request, and each then fetched the header. | A pending request is not repeated. | `TestOutageCollectsNoRepetitionsOfAHeaderRequest` |
| By reading | A witness's answers waited for the backoff of its link to a station that kept asking. | A question lets its answer pass, as a request for data does. | `TestControlResponsePassesAnUnresponsiveLink` |

**Cost.** Up to two probes on each link after an outage. The gains were measured only together.

**Dropped.** Cancelling an unsent time request or counter before its repetition changed nothing in a test, because the probes carry them away.
