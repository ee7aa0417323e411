# Collecting receipts

**Problem.** An operator needs a signed receipt from each of 60,000 stations within a minute. A fifth of the peers are hostile, a fifth of the packets
are lost, and a leaf should pay under 2 kB. All figures are simulated, with `quorumcast-lab survey` on `basin-flood`'s fleet, scaled down.

## Options rejected on paper

| Option | Why not |
|---|---|
| Push the signed request to every peer | About 350 bytes on each of a leaf's 11 links is already 3.8 kB |
| Let leaves fetch and verify the request | It costs about 600 bytes with acknowledgements, and a second round trip of 3 to 5 s on NB-IoT. Leaves answer unauthenticated polls of neighbors instead, under a rate limit |
| Reliable polls | An acknowledgement is as large as a poll. Links gained unacknowledged messages |
| One tree | With a third of the relays hostile, a path of three relays works 30% of the time |
| Relays forward without verifying | A third of the bytes, but garbage would reach the operator, and a forgery could displace the real receipt as a duplicate |
| Ban the sender of an invalid receipt | An operator who reuses a nonce for two orders could make honest relays ban each other, so a survey could harm delivery |

**Choice.** Signed rounds that list the pending stations, as request and acknowledgement in one. Relays keep their neighbors' receipts, so rerouting
costs a leaf nothing, and a hub polls only once its own receipt has proved its route.

## What the runs showed

9,000 peers and one order. The rows are from different commits, and the count of costly leaves varied from 11 to 24 between commits that differ little.

| Variant | Exact after | Leaves at 2 kB or more, of 4,320 | Worst leaf |
|---|---|---|---|
| First version | 36 s | 15 | 3.2 kB |
| Faster retries from 33 s | 34 s | 11 | 2.5 kB |
| The same, with `drop` and `eclipse` silent instead of attracting receipts | 40 s | 1 | 2.1 kB |
| The same, with the operator on a 4G tablet | 38 s | 19 | 3.0 kB |
| A later overlay, no detours | never: 1 peer wrong | 18 | 2.8 kB |
| Detours (current) | 41 s | 24 | 3.5 kB |
| Detours, and a leaf ignores polls for 3 s after each answer | 52 s | 71 | 6.2 kB |

- **Retries.** A test with one honest neighbor for each leaf failed on one of its first seeds. Five polls, each failing 36% of the time, lose one
  station in 170. With about ten polls, 60 seeds passed.
- **Detours.** The wrong peer held the order, but all ten of its relay neighbors were hostile. Its only honest neighbors were leaves, which do not forward.
  Making them forwarders would cost each of them the rounds; carrying one receipt costs under 1 kB. It does not help if the hostile neighbors also
  withhold the rounds.
- **Ignoring polls** was meant to save the answers that overlap with the feedback. It was a wrong guess: the ignored poll is often the first from an
  honest relay, which then waits for its retry.
- **The tail stays above 2 kB.** An attempt costs 211 bytes, of which 64 are the signature and about 100 are headers, so nine fit. It fails 36% to 50% of
  the time when droppers look like honest relays. A hard cap would meet the byte target by reporting those stations wrongly, so there is none.
- **A slow operator** moves the load to the hubs: up to 14 MB with the tablet, against 6 MB. The likely cause is that forwarders take more parents while
  routes form, and send each receipt to all. Dividing receipts among the parents while many stations are pending is the next thing to try.
- **Delivery.** At 1,799 peers, the scenario missed one deadline with a survey during the burst, and one with the survey after it.

## The tail at full size

All 60,000 peers, with the scenario's own events. Every run ended with the exact list. Traces of each leaf's messages gave three causes for the 138 costly leaves
of the first row: 101 paid only for polls and answers, 31 carried detours, and 6 were neighbors of the operator, which announced every round to them.
At 150 s the slow downlinks are still full of bodies, so feedback takes far longer than in the small runs above.

| Variant | Seed | Exact after | Leaves at 2 kB or more, of 28,800 | Worst leaf |
|---|---|---|---|---|
| Each poll is answered | 1 | 43 s | 138 | 4.8 kB |
| The neighbors to which a leaf subscribes poll first; cheaper detours; one announcement to the operator's leaves | 1 | 52 s | 71 | 4.2 kB |
| The same, paced by the number of subscriptions; relays behind NAT join early; shorter rounds | 1 | 47 s | 37 | 3.0 kB |
| Instead, the leaf sends bursts to recipients of its choice, and polls are rarer | 1, 2 | 47, 40 s | 2, 0 | 3.8, 1.9 kB |
| A poll soon after the first burst schedules the second (current) | 1, 2, 3 | 45, 40, 46 s | 2, 1, 2 | 2.7, 2.05, 4.7 kB |

The rows are from different commits of the other packages, and the last has [stronger attackers](traffic-cap.md) on `uhf`. Changes within a row were not measured separately.

- **Scheduling the pollers was the wrong lever.** At 9,000 peers with a light load it left 1 or 2 leaves, but pollers cannot see each other. Once the first choice
  failed, ten neighbors polled within one feedback time. Only the leaf sees all polls, and knows which neighbors relay orders.
- **Ignoring polls works now,** unlike above, because the answer does not depend on who polled, and ignored pollers wait about 18 s.
- **The scheduled second burst** closes gaps of 12 to 14 s without a poll, which both costly leaves of seed 1 had. The counts are too small to show a gain.
- **The cost** moved to relays: the operator receives 39 MB instead of 32, and a hub spends 2.1 MB instead of 1.6.
- **What remains** is mostly chance. Six copies to honest relays are all lost for one leaf in 16,000. A smaller receipt would buy more copies, but the signature and headers
  are 118 of its 141 bytes. A leaf that stayed silent after its eighth copy would be reported wrongly, and would still pay for the polls.
