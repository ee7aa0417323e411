# The evidence of a start

## Problem

Package `witness` reconstructed what a lost disk had held from listings, datings, inquiries, verdicts, counters, clock votes and discounts.
The decision now needs three facts: the known time, a confirmed token, and how far a fence has passed. Packages `knowntime`, `registration` and `fence`
each derive one without links, and `witness` only carries their questions. All figures below are simulated.

## The margin between "has passed" and the date of a start

A command runs once its issue time has passed, and never if it is from before a fence. So no later start may be dated at or before a passed issue time.
A wiped station cannot know how wide its lost disk's interval was.

| Option | Result |
|---|---|
| Passed is the upper end, and a start adds the largest width | Safe, but a new station ignores commands for 5 to 25 s |
| Passed is the lower end, of the hull of the agreeing clocks | A device whose clock is 4 s slow delays each fresh command by 4 s |
| **Passed is the lower end plus 100 ms, a start the upper end plus 100 ms, of the median** | Chosen. With three clocks, the width is one round trip |

A fresh command therefore waits for the lower end's error, less its own latency and 100 ms. That matters only with two clocks that differ by seconds,
or a day after the last round on a metered link without a synchronized clock, where 50 ppm are 4 to 6 s. Other unsynchronized devices ask hourly.

One witness against the device's set clock is a tie, so the time stays unknown: the exception of the design covers only *most* clocks being wrong.

## Rules that changed

- **A token from before the saved fence time causes no second fence.** A wiped station that restarted before its registration found the lost disk's token again,
  and moved its fence by minutes: 17 of 100 seeds of `faults --slow-links` lost commands. Every new token is at least the fence time, so a lower one is covered.
- **The date is saved at once, but shown only after the witnesses' clocks.** Showing it at once let a wrong trusted clock fence valid commands for good. Saving it late lost it at a restart.
- **A tie withdraws a date, and a dispute prolongs the start's wait.** The station and one witness were a year slow, and outvoted the second witness before the third had answered.
  The fence was a year early in 38 of 50 runs, although only half of the clocks were wrong.
- **While the clocks differ, the first round waits up to 10 s for the next witness.** Two slow witnesses that answered just before the third had made a command run again.
- **A pause of the process is a start,** even without a step of the clock, since a restored memory snapshot can look like one.
- **A first start needs no confirmation** to end its wait. It has no earlier work that an image could replace.
- **Setpoints use the lower end of the fence's date;** see the long path below.

A fence time is never raised to a later token's value, and never lowered in a later start. The first would let one wrong clock poison every later fence, and the second can repeat a command.

## Witnesses that have lost their disks

A wiped witness needs a majority of the others. If too few have kept their disks, it needs an answer from all, and then the fleet.

- The first version took "all witnesses are empty and agree" for a new network. Three wiped witnesses linked before any relay had noticed their restart, and served no heads. They now wait 30 s, unless they have never run.
- A witness that had been read and was then wiped was never asked again, and both waited for each other: 7 of 30 runs on real processes, and none since a stalled comparison repeats the read.
- One wiped witness with a second one down waits, since a token may have been on exactly those two. H26 is the same choice.
- A slow or metered gateway does not copy the fleet's tokens. 60,000 of them are about 20 MB, or 5 hours on UHF, and its stations never register there.

A token carries its signer's certificate, since a spare must verify its predecessor's token, and a witness must not be able to invent one.

## A fence on a long path

30 wiped stations have a round trip of 2.4 to 3.4 s and 20% loss in bursts, and 4 of 6 witnesses are up. A setpoint is published at the instant of their start. The snapshot needed 3 answers, and the fence needs all 4.

| Change | Seeds of 20 with a late station | Late stations in those seeds |
|---|---:|---:|
| The snapshot of the previous release | 3 | 1 to 7 missed pairs |
| Read, then date, then heads | 17 | 9 to 19 |
| Heads beside the read; questions repeated each second | 17 | 1 to 7 |
| And copies of the request and of a small page (not kept: little gain) | 16 | 1 to 5 |
| Instead of copies, the request for heads repeated each second (not kept: a second retry rule) | 10 | 1 to 2 |
| Instead of either, a setpoint compared with the lower end of the date | 0 | |

The last row only exempts a setpoint from that instant. One from just before the start still waits for the fence.

## Backoff

Counting attempts was wrong. The start's wait asks each second, so the count implied a delay of half an hour once the wait had ended, and peers stayed unconfirmed. The delay itself is now stored, within its present limit.

Doubling it for each refusal was wrong too. A question is sent in two or more copies, and each is refused, so the delay grew at least fourfold on a path without loss. The wait of a first start ends with one witness's heads, so nothing limited it,
and a witness's recovery of 10 s left a peer unconfirmed for over 2 minutes. The time since the first refusal now limits the delay, whatever the number of answers.
Among 7 peers, of which four were wiped in turn, the last confirmation came up to 60 s after the witnesses served again (300 seeds), and now up to 11 s (1,000 seeds).

## Overlapping registrations

A store did not depend on the read before it, so it could replace a token that has arrived in between (R106). An answer that names the replaced token would not suffice, because that answer can be lost.
The store now states the token that its sender has seen at that witness, and the witness refuses it if it has another.
That alone left one history: a unit syncs the value 2000, another is confirmed with 1000, and the first restarts before it has stored anything. Its read then asked only for tokens above 2000.
So the disk keeps its latest 16 values, and any other value above the lowest of them causes a fence.

## Found on the way

A standby link that was dialed after a refusal was closed again, because the refusal stayed in force. A distant station lacked its second standby link in 5 of 100 seeds, in the previous release too, and now in none.

`TestBurstsCrossASlowGatewayInBothDirections` passed on UHF by the choice of its seeds: 30 of 180 other seeds miss the deadline, both in the previous release and now. That is Y41, and the test now says so.
An independent run of seeds 0 to 179 had 20 misses in the previous release and 39 now, so a regression is not excluded. Registration and heads add about 1.6 kB at the gateway in each run; whether that causes the difference is untested.
