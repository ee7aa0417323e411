# Modem queues of one or two packets

All figures are simulated, from one run each. 7122 and 8002 are reduced to a twelfth and a fifteenth of their peers.

## Problem

Among 88 random fleets, mostly small ones, groups whose queue holds at most three pieces had 92% of the misses below 100 kbit/s.
Seed 7122 had also regressed: reduced, it missed 11 deadlines at 593c00c and 106 later. Its peers state 3.2 times their rate. They used to keep that
estimate and to overload the queue; with a true one they offered 109% of the downlink and received 57%. Each sender's pacer let two packets leave
back to back, and the queue dropped the second.

## Options

| misses | 7122 | 8002 | 8132 | 8058 | 8007 |
|---|---|---|---|---|---|
| before | 88 | 27 | 57 | 130 | 378 |
| no burst at any priority | 12 | 2 | 6 | 112 | 338 |
| the same, and no pace above a slow downlink's rate | 0 | 0 | 4 | 101 | 298 |
| before, at edab058 or just earlier | 107 | 19 | 61 | 130 | 362 |
| **no burst for bodies and catch-up** | 36 | 2 | 8 | 119 | 363 |

The first two options gain more. A form of the second changed neither `slow-burst` (scale 0.05, four seeds) nor 200 seeds of `--slow-links`. But each failed three or more tests of small
orders on slow links; in one, 50 envelopes arrived for 36 orders. We did not find out how much of that is chance, and kept the option that leaves
small orders alone. Removing the burst from the sender's own uplink too gained nothing.

## What is left

Jitter that exceeds the queue bunches packets however they are sent (8058, and the catch-up of 5035 at 103 kbit/s). Such a link needs an offered load well above
its rate, which would also drop small orders. That is not built.

## A test that passes by chance

`TestPublishedOrderSpreadsAfterItsPublisherHasRestarted`, with 32 KiB, failed on 15 of 40 other seeds before this change and on 12 after it.
In one, a relay had asked a neighbor before that had the body, and stayed at one piece every 10 s after its offer. A first whole offer now ends the backoff, which leaves 10 of 40.
In the two others that we traced, a relay that drops what it fetches wins the leaf's upload turn and keeps it for 52 s. Halving the turn fixed only 3 of 12, and was not kept.
