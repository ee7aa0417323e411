# One wait for a signed predecessor

## Problem

Three rounds of testers showed commands of one batch that overtook each other and never ran: [B1804](bugs/B1804-batch-overtakes-itself.md), [B2804](bugs/B2804-restart-or-outage-in-batch.md), and then six finds at once.
The first two fixes kept the wait of 10 s, and listed reasons to restart it: an arrival in the subject, a filled gap, a probe that nobody answered.
Each reason was a guess whether the missing order could still come, and a station cannot know that. The delay may be in its disk, its site's uplink, another subject or the publisher.

## Principle

The 10 s suit a neighbor's name, which may be a lie. A signed predecessor is proof that a lower order exists, and no relay can invent one.
So a command waits until its whole chain is resolved, and nothing asks why that is slow. An order in the chain is resolved once it is on disk. The header suffices if it cannot run at this station.
The chain counts down to the actuator's cursor or its highest setpoint. The probes, the outage check and the index of progress by subject are deleted.

## The bound

A lost row must not block a subject for good, so the station gives an order up after **5 minutes in which it has stored no unexpired command that is as old as that order's batch, or older**, of any subject.
Such commands are finite, so later orders cannot extend the wait, and the waits for several lost rows run at the same time. The wait also ends 10 s before a waiting command would expire.

| Option | Why not |
|---|---|
| More reasons to restart 10 s | The six finds needed five more, and none detects an outage of the publisher |
| Until the expiry | A lost row would hold its subject for the default lifetime of an hour, and for good without an expiry |
| A fixed time from the command's arrival | The batches below take up to 9 minutes without any fault, and 4 MiB take an hour on UHF |
| Progress within the subject | A subject can get nothing for most of a batch (B3309) |
| Progress by any order | A backlog of setpoints or expired commands could hold a new command for hours |
| **5 minutes without progress** | Chosen |

The 5 minutes are a judgment, not a measurement. They cover a reboot of a publisher or a router, and leave an operator time to publish again after `publish` has failed. They take a twelfth of the default lifetime.
An author who cannot wait that long gives the command a short lifetime, or issues a setpoint.

## Results

Simulated on the virtual network at 20% loss, one station, two seeds. Delivery took the same time within 3%.

| Link, kbit/s | Rows × bytes | Subjects | Delivery, s | Commands that ran before | Now |
|---|---|---|---|---|---|
| 300 | 200 × 4,000 | 1 | 28, 29 | 134, 190 | 200, 200 |
| 25 | 800 × 200 | 40 | 174, 178 | 289, 560 | 800, 800 |
| 25 | 200 × 4,000 | 1 | 357, 333 | 20, 28 | 200, 200 |
| 9.6 | 1,000 × 200 | 1 | 552, 555 | 1,000, 1,000 | 1,000, 1,000 |
| 9.6 | 1,000 × 200 | 500 | 555, 554 | 997, 999 | 1,000, 1,000 |

On real daemons, each of the six scripts, their three variants and their controls passed in one run, without a skipped command.

## Work

The orders that await one missing order share a gap. When it arrives and has a gap itself, the smaller set of dependents joins the larger. So an arrival examines no other gap, and a chain that arrives newest first moves nothing.

## Several predecessors

An order signs one predecessor. In the rows north, south, all, the last one signed only south, so a northern station had no proof of its own row. This was found by reading, while fixing B3304.
On real daemons with the new wait, 1 and 2 of 900 northern commands never ran. With the change below, none did in two runs.
Drafting now makes south sign north whenever a later command needs both. A list of predecessors would be exact, but needs a new field.
The price is that such a row waits for the headers of other stations' rows, and no longer signs the order that it replaces. For that, it is like a row that was drafted without `--data`. In `order cancel` it was not, until [B3507](bugs/B3507-cancellation-of-rechained-row.md).

## Cost

- A command whose predecessor is lost is 5 minutes late instead of 10 s, and up to 10 s more if the header is known. Its receipt is `held`. A relay that withholds a row can cause that delay, where it caused a skip before.
- A station that returns waits for the chain through its expired commands too, within the same bound.
- Each command that arrives before its chain costs two journal writes, now also at peers that it does not target.

## Regressions

The next tester found commands that were late without need: after the predecessor's [expiry](bugs/B3503-expired-predecessor.md), and behind other groups' orders in a [cell](bugs/B3509-cell-predecessor-behind-body.md) or a [catch-up](bugs/B3510-predecessor-behind-backlog.md).
The wrong guess was that offers and comparisons bring a predecessor soon enough. Seven mutants of the wait had also survived its tests, and each now fails a unit test.

## Limits

- A predecessor that is [cancelled instead of published](bugs/B3502-cancelled-predecessor.md) is awaited for the 5 minutes.
- A fault of over 5 minutes still lets a command overtake, which is reported.
- If the expiry ends the wait, all waiting rows have only 10 s to run.
- A restart begins the 5 minutes again. It forgets the predecessors of setpoints, and of other stations' commands of which only the header was known.
- The first row of a batch signs only the highest earlier order. Orders of earlier batches for other targets have only a neighbor's name.
- The publisher still uploads rows in any sequence. In rank order, an interruption would leave fewer rows waiting, but relays reorder them anyway.
