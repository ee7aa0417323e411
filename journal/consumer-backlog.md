# New orders behind an unread backlog

## Problem

Only recovered orders yielded to new ones. A peer that returned on a kept disk after 30 days read its log in order, at two state writes
(four syncs) for each order. `catch-up-mixed --scale 0.1`, seed 1, simulated, missed 42 deadlines of orders that were in the log in time.

| Controller with 30 ms syncs | Before | Priorities alone | Reservations alone | Both |
|---|---|---|---|---|
| Worst live order | 62.0 s | 0.77 s | 24.7 s | 0.67 s |
| Last order of the backlog | 122.3 s | 125.5 s | 76.1 s | 79.0 s |
| Missed in the run | 42 | 47 | 0 | 0 |

Four fresh seeds missed 55 to 71 before and none after.

## Sequence

| Option | Result |
|---|---|
| Newest issue time first | Rejected: it reverses every burst, and every new consumer's history |
| The core says which orders came by catch-up | Rejected: a restart forgets it, and a consumer that was merely stopped has the same problem |
| Age relative to the newest issue time in the log | Chosen: it needs neither a clock nor saved state |

Priorities alone revert a subject: an old "open by 10%" would follow a new "close". The earlier rule for recovered orders had the mirror
fault, a recovered setpoint after a new command. So an order passes its priority to the earlier ones of its subject, and a command to earlier commands.

## Writes

| Option | Result |
|---|---|
| Acknowledge without a sync | Rejected: the API promises a durable acknowledgement |
| Never save a setpoint's handout, and raise every unread attempt after a crash | Rejected: a handler that reports each retry as failed would fail a whole backlog |
| The acknowledgement reserves the next entry | Chosen: a crash raises at most one attempt, and a clean stop none |

One-shot commands keep two writes. A reserved one that was never handed out would count as interrupted, and be lost.

The first design handed out a live order without any sync. But the state write was also what made the store's marker durable. Without it, a power
loss together with damage to the log's end would start no recovery, and "open" could follow "close". So a live order waits for one directory
sync instead of the two of a state write.
