# Review of reclassified issues and replaced tests

Ten cases had moved from the known issues to the manual, most without a change of the product. An independent reviewer (a model) checked each.
A case may stay there only if two histories give the same evidence, and a test shows a safe response: a refusal or a report.

| Case | Same evidence | Safe, tested response | Verdict |
|---|---|---|---|
| T10, omitted revocation | Yes: the same bytes from a thief of the old keys | `sign` warns, `revocations_omitted` lasts until a renewal | Stays in the threat model |
| M5, missing page | Yes: the test runs both histories | The page is reported, and the link closes when it arrives | Stays |
| M2, pin after an upgrade | Yes: two tests start from one disk | `chain pin` and `status` list the key | Stays |
| L7, unnamed witness | Yes | Neither device confirms during the conflict | Stays |
| M22, fast clock while the time is unknown | Yes, once the clock is corrected | The audit fails rather than attests | Stays |
| L42, unnoticed outage | Yes | No: the forged order runs without a report, as in K37 | Row and marker restored |
| C12, fifth retry | Only when few slots are free. It is a fixed limit | It is late | Row and expected failure restored |
| Two names that were served together | Yes | No: after an overlapping rename is undone, commands repeat without a report | R103 again, with a new expected failure |
| An order that was due in a snapshot | Yes | No, and it had no test | K90 again, with a new expected failure |
| The rest of K16: a killed reaper | No | No: a descendant acted after the next order on real processes | K16 again, with a new expected failure |

Two cases had neither row nor test. A cancellation that repeats a setpoint from before an unknown correction is now R102: a tombstone in its place would end every repetition.
Station sheets that cut a name are fixed as far as [order sheets](bugs/R105-note-takes-end-of-payload.md) are.

## Replaced tests

| Change | Verdict |
|---|---|
| `TestBurstsCrossASlowGatewayInBothDirections` allows late orders on NB-IoT | Weaker than before, but the old form passed only by its seeds (6 of 60 were late). The row of Y41 did not state the case, and now does. The bound of 60 s is now 50 s, next to the measured 48 s |
| `TestPeriodicConsumersEachGetEveryCommandAfterOneFence` | It asserted R103. Its two replacements cover both histories, and require the report |
| The wiped case of `TestUnsealedSuccessorSupersedesOnlyOnceItIsAdopted` | It asserted R101. The replacement requires the report, a restart and the adoption |
| K90's and R101's expected failures | Now assertions, with more cases |
| `TestWrongClockAfterBootChangesNothing` omits `delivered_at` | It asserted M22. A new test requires the known time |
| The lab's checker excuses `fenced` below an omitted order | That is the documented floor, and is reported. Its other three changes are stricter |
| The promise check skips a tombstone's version | `issueTombstone` checks that it outranks its order. Nothing there checks that it stays below a later one; `cancel_test.go` does |
| The promise check excused R101 | Removed. At 334c2f32, seed 71 then had no violation and no case outside the assumption: 4 minutes on real processes, 159 faults, 13,251 targeted deliveries |
| The markers of D110, N23 and Y52 | Now assertions with the same limits. N23 no longer excuses a late relay |
| The tests of the page's former batch view | Silent stations, spares, alarms, seals, tablets, the keyboard and the search have new tests. The reload after a pin and the page's CSV had none, and now have `TestConsoleShowsAnOrderAsAbandonedAfterAPin` |
