# The promise check with slow peers

## Problem

Two of 36 runs with `-slow-peers 4` passed, and two results looked wrong rather than late. Their histories had not been kept.
All figures are from real processes on one 32-core machine, at load averages of 60 to 200. A batch is 20 seeds of
`-peers 16 -slow-peers 4 -duration 240s -fault-interval 8s -order-interval 3s`.

## Defects

Each has a test in virtual time that fails without the fix.

| | Seen in | Defect | Fix |
|---|---|---|---|
| 1 | Reading; it fits the open snapshot of seed 417, which did not recur | The answer of a recovering witness kept that mark. After the witness had recovered, the station still waited for a third | Ask for its next page, and replace the answer once that says "recovered". Rejected: repeating the first page, which takes half of a UHF link |
| 2 | Seed 404, a fast peer | While a verdict was awaited, the hold `unsealed` replaced the hold for the listings. The consumer took the provisional history for final, and skipped a new command | The hold for the listings goes first. The test actuator had waited under every hold, unlike a real consumer, so an existing test missed this |
| 3 | The same | That skip was reported as `stored`: its cause had ended, and another consumer had acknowledged the command without a result | A skip outranks that, unless the consumer has `start_at_end` |
| 4 | Seed 418, UHF | The 20 s for a verdict ended on a full downlink, and a new command was skipped | Add the time of 48 KiB. Rejected: 60 s for all, since a recovering witness then delays its stations |
| 5 | Seed 413, NB-IoT | One witness had a command by catch-up, one could not date it, and the third was not asked. Its answer would not have helped | Ask it. A quorum that lacked the command makes it a later attempt |
| 6 | `faults --slow-links`, simulated | An order that was published at a restarted peer superseded nothing while its write waited for the chain heads, so the consumer got its predecessor | Every accepted order counts as a verified header. Rejected: counting a refused publication too, which would let the local API suppress orders |
| 7 | `faults --slow-links`, simulated; it fits snapshots that stayed open for 50 to 100 s in seeds 407 and 420 | An attempt at a neighbor link waited for the end of the backlog. Its address was that of a witness, which so counted as connecting | A question for the witness starts that handshake. In 1,500 simulated seeds, the listed misses of orders that were in the log in time went from 15 to 9, and failed seeds from 227 to 211, which is within the spread |

Wrong guess for 2: a race between a page and the timer that starts the inquiry. `Flush` runs that timer first.

## Commands that a witness cannot date

The histories of seeds 3039 and 448 were gone, and a seed does not repeat its timing. So the evidence is a test in virtual time for each row, which fails without its fix.
One principle covers them: each undated command gets one inquiry when it arrives, a verdict says what a listing would, and a witness that lost its disk dates by its own snapshot.

| | Seen in | Defect | Fix |
|---|---|---|---|
| 8 | Seed 3039 | Inquiries ended with the recovery. An unsealed command arrives later, so an undated listing decided alone, and a new command was skipped | The inquiry belongs to the command. Version 2 of the saved snapshot lists those that have not ended, so a restart neither drops one nor revises a reported skip. Rejected: inquiring by the listed precedence, with which invented entries could delay a recovery |
| 9 | Reading, after seed 448 | A verdict was one bit. A witness whose listing had not reached a command could not say "by catch-up", so a new one was skipped. Nor could it say "held", so **an old one came again as attempt 2** | The verdict has the listing's dating, in bits that older peers ignore |
| 10 | Reading | A witness took whatever came after its own recovery for new. An adopted order comes then, so **an old command came again as attempt 2** | It consults its own snapshot instead of the time of arrival |
| 11 | Seed 3027, with the fixes above | The reverse: a witness could not date a command that came during its recovery, although it handed that out itself. The control room got it by catch-up, so it was skipped | The same. Such a command is only "probably new", so no first attempt depends on this |

The fix of 11 has a cost, by reading: if a witness's own recovery is outside the assumption, its stations can now follow it into an attempt 2, where they skipped before.

### What cannot be fixed

A station has the witnesses A and B, and loses its disk at time 0. X is not its witness. A command C was signed an hour before.

1. A is cut off. C is published at X before 0, and reaches B and the station, which acts on it and acknowledges it.
2. A is cut off. C is published at X after 0, and reaches B.

In both, B then loses its disk and recovers C from X, A gets C by catch-up, and only then the station asks. A says "lacked it, came by catch-up", and B "cannot date it".
Nothing that the station, A or B has kept tells the cases apart, so the station does the same in both. Case 1 is within the assumption, since B was honest and held C at 0.
A first attempt therefore breaks invariant 3. An attempt 2 keeps that invariant, but repeats an acknowledged command, which fails `repeated`. A skip fails `skipped` in case 2, but is reported, so it stays.
`TestCommandThatNoWitnessCanDateIsSkipped` runs both cases. With "one catch-up outweighs an undated listing", its station acted twice in case 1. Whether seed 448 was this case or defect 11 is unknown.

## Gaps in the sequence numbers

Long seed 2508 destroyed the end of one log twice. Repairs are appended in any order, so the second loss took both headers of four entries, and not those of later ones.
Any loss of both copies before the end left such a gap. Only the last option was built.

| Option | Verdict |
|---|---|
| Write repairs to a new segment | Covers this seed, but not a damaged header with a truncated index |
| Give the number to the order when it returns | Its ID is lost, and a follower that has passed the number would miss the order |
| Truncate the log at the gap | Discards confirmed orders, and IDs that prevent a replay |
| Rewrite the log | Needs free space, and a crash protocol across segments |
| **Derive the sequence number: the stored number less the lost ones below it** | No write and no new format, and a read-only store agrees |

Cursors after the loss are now refused, and a consumer forgets its results from there on, as after a truncation. A gap with which an earlier version has run is kept, so an upgrade changes no cursor.
The test that required a later cursor to survive now covers only that case: for a new loss, it contradicted the rules `once` and `durable`.

Two findings on the way. A consumer state of the first release has no anchors, so after a renumbering its position passed over an unread setpoint; it now counts as diverged.
And a start did not sync an index that had become the only proof of a delivery, so a power loss then began a second epoch.

## Errors in the check

A peer was `synchronized` without a due order (seed 408, and again in 409). That order was unsealed, so the peer had to refuse it, and the rule exempts such orders.
But the test finds them one by one, and only once the rotation is confirmed: from 123.5 to 129 s, for a rotation at 85 s. The peer recovered at 128.2 s.
The exemption now starts with the rotation. A second reader checked the change.

Seed 455 aborted, as 435 probably had, because the control room was not `synchronized` for a ceremony. The faults had kept both of its witnesses offline or recovering for over 120 s.
That time now runs only while it has one. The same reader checked that.

**Open:** short seeds 3022 and 3115 aborted, because `rotation create` rightly refused a control room that lacked an order, just after it had been `synchronized`. The test does not repeat that command, and is unchanged.

The relay is part of the test process. With 24 runs on 4 threads at a load average of 170, it stalled, and fast peers missed deadlines too. Two builds that ran side by side, 14 runs each, did not show that.

## Causes of the missed deadlines

Seeds 401 to 420 at df5a115: 2 pass, with 105 `deadline` and 14 `arrival`, none at a fast peer.

| Count | Case | Can a link meet it? |
|---|---|---|
| 62 | Catch-up on UHF after a lost disk, 1 to 37 s late | Yes. The rule needs 600 bytes/s from the start, and the link carries about 950. The median was 514, after 14 s without an order |
| 23 | A small order within 20 s of the peer's return, in 31 to 76 s | Yes: a handshake, two rotations and the order are about 6 kB. The chain came 11 to 40 s after the return |
| 3 | Other small orders | Yes |
| 17 | Live orders of 4 KiB; 7 after a return, 5 published at a slow peer | Yes, but those 5 only narrowly: the upload took 5 to 22 s |
| 14 | The snapshot of a slow peer stayed open | Yes. Besides defect 7, in traces the two or three fragments of a first page were lost for up to 25 s on a full downlink, and a link to a restarted witness lasted 19 s more |

## Later runs

| Commit | Short | Long | Slow | `deadline` a slow run | Other violations |
|---|---|---|---|---|---|
| df5a115 | | | 2 of 20 | 5.3 | 14 `arrival`; the error of the check |
| d0ea357, which was not kept | 80 of 80 | 8 of 8 | 1 of 20 | 4.3 | 8 `arrival`; defects 2 to 5 |
| e9eaba3, and a slightly later one for the fast runs | 60 of 60 | 7 of 8 | 10 of the first 29 | 3.2 | The gap of seed 2508 |
| a72c05f, fresh seeds | 39 of 40 | 4 of 4 | 11 of 30 | 2.1 | 1 `skipped` |
| 8c50aea, 4 saturated cores | 117 of 120 | | | | Defect 11; 2 aborts |
| 610c1d5, the same, with seeds 448 and 2508 | | 4 of 4 | 1 of 6 | 4.3 | None |
| 2bcdb80, 4 cores, 7 runs at a time, seeds 801 to 820 | | | 9 of 20 | 1.8 | None |
| 883ecee, 10 at a time, those slow seeds and fresh others | 40 of 40 | 4 of 4 | 11 of 20 | 1.1 | None |

These commits include much other work on slow links, so the table credits no single change. At a72c05f, all 14 late small orders were published within 10 s of
a UHF peer's return. Eleven took up to 36 s. Three came only after a further partition of that peer.

At 883ecee, all 6 late small orders were published within 8 s of a slow peer's return, and took up to 48 s. The short and long runs had 9 repetitions outside the assumption, none as a first attempt.
**Open:** in seeds 801 and 816, an order of 4 KiB that was published on UHF had reached no other peer after 38 and 50 s, when the test published it at a fast one. The cause was not traced.
