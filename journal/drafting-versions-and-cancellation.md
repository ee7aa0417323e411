# Drafting versions, cancelling orders, and listing those in force

## Problem

With a drafting clock 3 minutes slow, a correction lost to the order that it corrected (A101). A batch gave a setpoint and a command of one subject the same issue time (A107).
Nothing could cancel an order (X101), and `current` at the control room printed nothing for orders that target stations.

## Where the tools read orders

Measured on real processes with 120,000 subjects, 4 of 32 cores, and a host load of 20 to 46.

| Source of `state --json` | Seconds | |
|---|---|---|
| `GET /v1/heads` for a running peer, and the disk for a stopped one | 5.7 (one run, load 46) | Two paths, and one call into the core for each order |
| The disk, and `GET /v1/heads?incomplete=true` | 2.0, 2.6, 3.1 | Chosen. Only the daemon knows a head whose body is in transit |

Of the remainder, 40% of the processor time is one `open` for each payload, and 15% the snapshot's index. With an empty log every command takes under 20 ms.

`order create --data` and `order cancel` read the disk too, in 0.6 to 0.9 s. Cancelling needs more than the heads: a published setpoint has displaced its predecessor.
The log keeps the entries of pruned orders, so a pruned predecessor gives a tombstone, and not the repetition of a still older one.
Only the highest orders and those that are shown get verified. An exported file is verified for all lines of the drafted subjects, which takes 0.45 s,
or 3.1 s if one subject has 60,000 heads.

## A version is not enough

The first attempt only raised the version. The reproduction of A101 then still ended on the wrong order in 4 of 8 cases: those in which the correction was a command.
Its issue time, 3 minutes early, preceded the stations' fence. Testing the version against the fence would be unsafe, since a command with a high version can have run before it.
So drafting takes the issue time from the running peer if this clock is over 2 s outside the peer's interval. That also keeps the expiry true. All 8 cases pass.
A stopped peer or a file supplies no time. The issue time of a known order is no substitute, since one postdated order would postdate its successors.

## Rows of one subject

Each is issued 1 ms after the previous one, and gets the next version. Versions alone would put an extension into ordinary batches,
and stations that rank by issue time would still see a tie. The last of 1,000 rows is 1 s ahead.

## Cancellation

Two readings of the rule had to be settled.

- "The highest one" includes commands. After the setpoint "open", the command "close" and a mistake, repeating "open" would move the valve.
- A cancellation first outranked everything up to its issue time, and so reverted a correction that the drafting peer lacked (R102). Now it is dated and ranked 1 ms above the cancelled order.

| Option for R102 | Outcome |
|---|---|
| Refuse at an unsynchronized peer | Each side of a partition can be synchronized |
| A version below the issue time | Keeps the time true, but stations and relays of 4abc533 would still revert, and the heads' messages assume the opposite |
| The same version and a higher ID | Exact, but needs a search for nonces, which grows exponentially with the drafts of one subject |
| **Issue time and version plus 1** | Chosen. No format changes. The time is that from which the cancellation holds; the logs show when it arrived |

A correction from a slow clock also had the version plus 1, so a raised version now skips ten. No draft can rank directly above an order of an earlier generation, or one near the end of the retention window, so those get a tombstone.
A correction *before* the mistake that the peer lacks would make the draft repeat an older setpoint. The mistake's signed predecessor reveals that, and the draft is a tombstone.
If the mistake's author lacked it too, the draft repeats what both knew, and its signers see that payload.

A peer that joined late has only heads from before the window. It may lack the setpoint that the mistake replaced, and hold an older one for wider targets.
So an old setpoint is repeated only if the peer had it before the mistake was issued.

The order to cancel may be an unsigned draft, since its signatures can still be completed. Its version is then unverified, and signers see it.

## `verify` and `publish`

Authorization does not age, and auditors verify old orders, so `verify` still succeeds for them, with a warning. It fails where `publish` certainly refuses: for a future issue time.
Whether an old order is a head is known only to a peer, so `verify --data` asks one.
