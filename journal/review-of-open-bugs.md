# Review of the open bugs

An independent reviewer (a model) wrote this by reading the journal and parts of the code at c99970a. It judges each section "Why it stays open" of the README's known issues, except the late orders.
"Confirmed" marks five claims that a temporary unit test also showed. Nothing was run on real processes, and no fix was built. Rows marked † were judged from the journal alone.

"Holds in part" means that the argument covers less than the row, or that the wrong action could at least be reported. **Bold** fixes are those worth the risk of a new bug.

| ID | Verdict | Fix left to try |
|---|---|---|
| S1 | holds in part | The third case is silent because "a report would accompany every correction", but such corrections are rare. `listDisputes` could also report a discount that reverses the signed sequence while the device's own clock contradicts it. |
| I7 | holds | None. It is reported. |
| K11 | holds in part | The handout is unavoidable, but its silence is not: no problem is raised, and the receipt says `applied` (confirmed). **In `startDelivery`, record an order with `ExpiryUnknown` that the device's own clock calls expired, and list it in `describeState` until it is dismissed.** Add the flag to the user properties in `buildMessage`, since `--raw` loses it. |
| K2 | holds in part | A late answer proves the restore, yet a command that ran before it stays `applied`, without a problem (confirmed). **Report it: `adoptStatement` knows whether this run has handed out a command (`visitCount > startCount+1`).** The setpoint's single answer was justified only on UHF, so `IsCounterAwaited` could await the quorum unless `isConstrained`. |
| K3 † | holds | None. Saving the reports would cover only a witness that also restarts. |
| G21 | holds | None without a new message. The proof chooses a silent repetition over a reported skip, so `device enroll` should print the remedy for a replacement; only the manual has it. |
| E2 † | holds | None. The dated statement that was not tried only narrows a case that the bridges skip. |
| B23 | does not hold | The "failed attempt" is the fix's own timeout, and nothing excuses the silence. If the command is over 24 hours old, the setpoint that undid it is `applied` and no problem is raised (confirmed). **In `applyDecision`, report the skip of a command at any age if `mayHaveRun` holds and an earlier setpoint of its subject was handed out after the loss, until a later order replaces it.** The 90 s of `hasCatchUpWaitEnded` also run while the link is down. |
| U12 | holds in part | The proof covers live orders. The measured case, 87 of 400 subjects, is a catch-up, in which the station knows that it is behind. `enqueueEntry` could put caught-up setpoints that are not `priorityRecent` into `AwaitingCatchUp`, but that delays them by up to 90 s, and the reversal is already reported. |
| K12 | holds in part | The proof excludes an endless wait, not a bounded one: unread setpoints could enter `AwaitingCatchUp` after a crash. That would delay each such start for a very short window, so it is not recommended. |
| K14 | holds | None. |
| K16 | holds in part | It holds for work that goes to another service. For a descendant, the journal itself names a subreaper for each attempt, which was not built. That changes every handler's parent and signals, so it is not a simple fix. |
| K17 | holds in part | It holds for a full queue. A crash leaves "the same retained messages" only because commands get no marker, and `repeatOrder` then returns silently. **Call `writeMarker` for commands too, and fail the command without a retry if the broker returns with an older marker, or with the setpoint that `removeSetpointBeforeCommand` finds.** The lagging station has neither a proof nor an attempt. |
| B25 † | holds | None. |
| B36 † | holds | None. The attempt was real, and its result was worse. |
| Q11 | holds | None. The attempt was real. The old name raises `consumer_dead` meanwhile (confirmed). |
| U3 | holds | None. |
| U4 † | holds in part | The proof shows that the two copies look alike, not that both must go unnoticed: a needless recovery is a reported skip. File times are too weak a trigger for a case that ends with the first start of this release. |
| C15 | holds | None. It is reported. |
| Q8 | does not hold | The bytes are ambiguous, but a refusal loses nothing, and `Parse` already refuses another ambiguous layout. **Without a roster, let `checkNotes` refuse a row whose cell after the targets is one word that could be a target, and ask for `--roster` or another sequence of columns.** A `notes` column has the same fault (confirmed). |
| Z5 † | holds | None. |
| K9 † | holds | None within the promised 30 days. The gap is reported. |
| J11 † | holds | None that is simple. Relaying without delivering would need a new state of an order. |
| L4 | holds in part | The proof covers the station, not the silent `publish`. Where three clocks agree, `CheckIssueTime` could warn of a lead of over 5 minutes. |
| K1 † | holds | None. The table omits the row's second case, but the same argument applies. |
| K4 † | holds | None. |
| K5 | holds | None. `isSkipReported` raises a problem only for commands of the last 24 hours. |
| K8 † | holds | None. |
| E7 † | holds | None. |
| K19 † | holds in part | The attempt was one that the entry had already predicted to fail. No simple fix exists, so the true reason is the cost. |
| K37 | holds in part | The main case holds. For a new device, a narrower rule was built and dropped only because three tests depend on their timing (I9), which is no failed attempt; retry it in `consultWitnesses` once they are robust. The section says nothing of the backdated order. |
| M24 | does not hold | There is no section, proof or attempt. `consultWitnesses` could need two agreeing heads where three or more witnesses are configured, with a `count` of 2 in `advanceHeadComparison`. That gains at most the 10 to 20 s of the wait, and costs a handshake at each start. |
| K38 † | holds | None. |
| T10 † | holds | None. |
| M2 | holds | None for the decision. `chain pin` could name the keys that it admits again, so that the operator knows what to revoke. |
| T24 † | holds | None. |
| L7 † | holds | None. |
| K39 † | holds in part | The proof covers a peer with one witness. Elsewhere it is a choice for availability, and the second holder's signed receipt was not built. A second device defeats that, so it is not recommended. |
| K42 † | holds | None. |
| K44 † | holds in part | It holds for raw packets. The row's own example, a neighbor that reconnects, could be refused, and that was not tried. An attacker would only change its program. |
| K45 † | holds | None. The attempt was real and measured. |
| N4 † | holds | None. |
| K74 † | holds | None. |
| Q12 | holds in part | The two stations look alike, but the code resolves that doubt as success. `FindResult` could rank `rankAcknowledged` above `rankApplied` for a consumer that the MQTT bridge has opened. A handler beside an MQTT display would then be `stored`, which is true and visible. |
| J5 † | holds | None. |
| L5 | holds | None. The refusal is explicit and loses nothing. |
| K24 † | holds | None. `unconfirmed` is the safe answer. |
| K29 † | holds in part | The attempt was real but slight, and is under no such heading. The fade and the MTU have no attempt and were not retested. No fix is worth its risk. |
| S20 † | holds in part | It describes what two fixes left, not an attempt at that. The stall is reported and has an easy remedy, so no fix is recommended. |
| X2 † | holds | None. |
| K33 † | holds | None. Its proof is one sentence under no such heading. |
| K62 † | holds | None. |
| K64 † | holds in part | The conflict is with a test's byte budget, which N4 ranks below deadlines. An unmetered server could serve beyond the quota from idle capacity, but three wipes in an hour do not justify that. |
| K77 † | holds | None. |

## README rows to correct

- **K38** says "Adopt the order" of one that may be forged. It must say: adopt it only if it is genuine.
- **B23** and **K2** should say that the station can stay healthy and report `applied`.
- **K11** advises a check of the flag. Valid orders have it too while the witnesses are down, so a handler that refuses it refuses every expiring order; and `--raw` messages lack it.
- **Q8** also applies to the `notes` column.
- **K5** says "reports". Commands that were issued and expired over 24 hours before the newest order show only in `coverage`.
- **Q11** repeats only unexpired commands, and `consumer_dead` warns of it.
- **K29**: its last sentence was not retested, and the expected failure does not cover it.

## Finds that break no promise

| Find | Verdict |
|---|---|
| M23 | Agreed. The logs are still reported, as unverified, which is true of an archive without the pages. Attestation uses `WasValid`, which needs such a page only for a device that was revoked before its issuer's retirement. |
| K46 | Agreed. Nothing promises secrecy, signed releases or MQTT messages, marked look-alike letters, or that an archive is the newest. |
| `log --follow` does not print a repaired entry again | Agreed. The entry appears once, marked as damaged, and a second line would be a repetition. |
| `DEVICE:` targets and encoded U+00A0 | Agreed. Only the manual lacked them. |
| `synchronized` with `missing_count` or `log_damaged` | Agreed. A damaged order was delivered, and `IsCaughtUp` ignores missing orders only if one neighbor alone claims them and the set is proven exact. |
| A repeated `DELETE` gets 404 | Agreed. The repetition is safe. |
| Status 431 is not JSON | Not agreed, though harmless. The second release promised that every error is a JSON object, so the exception in the manual is a weaker promise. |
| A restore on a replacement keeps `applied` results | Agreed. An acknowledged order must not return, and another key already deletes the consumers (U4). |

Two leads remain open without a row in the README: LAN links beside a slow uplink are paced at that uplink's rate, and 1 of 8 simulations stalled with a wiped witness gone for good.
