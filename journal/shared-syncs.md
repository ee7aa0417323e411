# Syncs on slow flash

## Problem

An SD card takes 30 to 450 ms for a sync. With the [journal of cursors](journal-of-cursors.md), an order still took three consecutive syncs before its handout (data, marker, cursor), and a consumer waited for two of its own for each order, or three for a command, whose token is written in between.
So 50 commands a minute queued at 450 ms, and a batch of 1,000 setpoints took 80 s at 30 ms.

## Changes

Real daemons, `BenchmarkSlowFlash`, on a loaded machine. strace delays each sync, and concurrent ones overlap, which a card may not allow.

| Change | Gain by itself | Cost |
|---|---|---|
| The cursor is synced during the marker's sync, and released after both | A single order: 1.38 s to 0.92 s at 450 ms | Still three syncs, of which two are consecutive |
| A start's date may vary by 2 ms during a handout | Without it, every other handout synced its cursor again, up to four times in a row. The date is the sum of two rounded clocks | |
| A result travels with the next request, and shares the sync of that handout | 50 commands a minute: 22 s to 3.0 s, with the first change | The client repeats results until they are confirmed |
| Such a request also writes the cursors of the next 64 setpoints | The batch: 80 s to 39 s, with the publisher as the limit | After a crash, those setpoints are marked as attempt 2 |
| `publish` sends 50 orders in one request | The batch: 39 s to 4.1 s through `consumer exec`, 2.2 s in Go | Relaying pauses for 150 signature checks |
| The client keeps its connection | Not measured alone: one `connect` and `accept` less for each request | A long poll needs its own, because a cancellation closes one direction |

Slowest handout through `consumer exec` in three runs each, with old and new programs side by side:

| | 4abc533 | 0a6a2e76 | With all changes | The same in Go |
|---|---|---|---|---|
| 50 commands a minute at 450 ms | 77, 77, 77 | 22, 37, 13 | 1.8, 2.1, 1.8 | 1.8, 1.8, 1.9 |
| 1,000 setpoints at 30 ms | 80, 81, 82 | 80, 110, 116 | 6.2, 5.8, 8.8 | 2.6, 2.5, 2.7 |

A loop of `Next` and `Acknowledge` takes 8.6 and 66 s. Starting the handlers is most of the time of `consumer exec`.

## Rejected

- **No sync of the marker, or the journal in its place.** A power loss and then `cp` of a backup over the files would go unnoticed, and repeat a command.
- **The marker's sync during the data's.** A torn append then looks like a loss, so power losses would fence.
- **Several orders in one response.** They could be superseded or expire while they wait in the client. A reservation is decided again at its handout.
- **An `Acknowledge` that returns before the sync.** A crash of the daemon alone would then repeat a setpoint, and report a command that has run. So a loop of `Next` and `Acknowledge` still takes two syncs for each order.
- **Concurrent requests from `publish`.** The rows of a batch often share a subject, and a command must not overtake its setpoint.

## Large batches ended as unconfirmed

Eight `publish` commands of 1,125 orders failed with `local` or `unwitnessed` at healthy peers (`BenchmarkConcurrentBatches`). Only 1,024 searches for holders are active, and the newest were preferred, while only the progress of earlier calls prolongs a call. The oldest calls starved and timed out. The earliest calls now go first.
