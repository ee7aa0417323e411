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

**Still open:** a command is skipped and reported if one of two witnesses got it by catch-up and the other has lost its disk since (seed 448, on an overloaded host). The rule `skipped` still fails then.
And a verdict is one bit. A witness whose listing does not reach a command, and that got it by catch-up, counts as if it had held it, and the skip is reported.

**Also open:** long seed 2508 destroyed the end of one log twice in 80 s. The second loss took the repairs of the first, and their index entries. Four sequence numbers stayed
a gap in the new epoch, which fails `cursor` and `once`. Every order came back, and none was repeated. Renumbering would mean rewriting the log, so the manual now states the gap. The check is unchanged.

## Errors in the check

A peer was `synchronized` without a due order (seed 408, and again in 409). That order was unsealed, so the peer had to refuse it, and the rule exempts such orders.
But the test finds them one by one, and only once the rotation is confirmed: from 123.5 to 129 s, for a rotation at 85 s. The peer recovered at 128.2 s.
The exemption now starts with the rotation. A second reader checked the change.

Seed 455 aborted, as 435 probably had, because the control room was not `synchronized` for a ceremony. The faults had kept both of its witnesses offline or recovering for over 120 s.
That time now runs only while it has one. The same reader checked that.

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
| d0ea357 | 80 of 80 | 8 of 8 | 1 of 20 | 4.3 | 8 `arrival`; defects 2 to 5 |
| e9eaba3, and a slightly later one for the fast runs | 60 of 60 | 7 of 8 | 10 of the first 29 | 3.2 | The gap of seed 2508 |
| a72c05f, fresh seeds | 39 of 40 | 4 of 4 | 11 of 30 | 2.1 | 1 `skipped` |

These commits include much other work on slow links, so the table credits no single change. At a72c05f, all 14 late small orders were published within 10 s of
a UHF peer's return. Eleven took up to 36 s. Three came only after a further partition of that peer.

**Open:** short seed 3039 skipped and reported a new command that the control room could have dated. The command was unsealed, and reached the peer a second after its recovery had ended.
By reading, a peer inquires only about orders that it holds, and only while it recovers, so a listing from before the publication and an undated one decided alone. No test confirms that yet.
Inquiring by the listed precedence would fix it, but would let a witness delay a recovery with invented entries.
