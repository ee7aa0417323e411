# Surveying a batch

**Problem.** Fifty orders needed fifty surveys, at one every 20 s. A receipt said `stored` for an order that the station had skipped or had yet to apply,
so `coverage --wait` gave a false all-clear. And states only rose, so a successful retry could not replace a failure.

## Naming the orders

A leaf gets up to eleven polls, and has a budget of 2 kB.

| Option | Poll for 50 orders | Verdict |
|---|---|---|
| The ID prefixes in every poll | 463 bytes | Rejected on paper: five polls exceed the budget |
| Only a range of issue times | 71 bytes | Rejected: a station that lacks one order shifts every later index, and the report would name the wrong gate |
| The range and a checksum, with the list on request | 79 bytes | Chosen. Only a station that holds something else in the range pays for the list |

Results are run-length encoded, since most stations have one state for nearly all orders. A revision number orders receipts. With the version, a receipt
for one order grew from 141 to 153 bytes. `basin-flood` at 3,000 peers, simulated, seeds 1 to 3:

| Variant | Exact after | Mean LTE-M leaf | Mean relay behind NAT | Operator |
|---|---|---|---|---|
| Before, one order | 28, 35, 24 s | 529 to 533 B | 48 to 51 kB | 4.5 to 4.7 MB |
| One order | 31, 24, 22 s | 576 to 580 B | 52 to 56 kB | 5.1 to 5.9 MB |
| 50 orders | 34, 46, 41 s | 587 to 594 B | 60 to 63 kB | 6.6 to 7.3 MB |

The first run with 50 orders showed 166 wrong stations. They were UHF radios that really lacked an order, so the measurement was wrong. Being asked again
costs those 4.4 kB on average. Sparing them the urgent polls has not been tried.

## Speed in a small fleet

Rounds were 3 s apart, and hubs spread their polls over 14 s so that a leaf is not polled while its receipt travels. Polling at once would cost every leaf
eleven polls. Instead the rounds of a small survey start 0.3 s apart, and each forwarder scales its window by the time that its own receipt took.

| Variant | 200 real processes, 160 of them leaves, 20% loss | Leaves at 2 kB or more, of 2,000 with 8 droppers among 10 relays, simulated |
|---|---|---|
| Before | not measured | 2 |
| Quick rounds and scaled first polls | 1.6 to 2.3 s, and once in five 15.8 s | 9 |
| Retries and the leaf's pause scaled too (current) | 1.6 to 4.3 s in fifteen surveys | 4 |
| The same with an eighth copy of the receipt | not measured | 5 |

The 15.8 s fit a leaf whose three copies were all lost. The eighth copy was a wrong guess.

## Memory of requests

Decoding stations one at a time was not enough: eight concurrent requests of 200,000 stations took the daemon to 109 MB, because each was decoded before the
core refused it. One limit that all open requests draw on while they are decoded brought that to 39 MB. One request of 60,000 takes it from 19 to 30 MB.
These are real processes, but those stations did not answer.

## The dashboard

It keeps no error or selection of its own besides the ID that the page asks for. A view shows counts only from a survey that contains every selected order,
so an old all-clear cannot stand beside a new order, and an error ends with its cause. A request for a survey is queued instead of refused.

## Real processes

On 200 real processes on one machine, `coverage --wait` for 50 orders takes 0.5 to 0.8 s (`go test ./test/process -run '^$' -bench CoverageOfABatch -benchtime 5x`).
With 160 of them enrolled as metered it takes 1.3 to 2.3 s, and with `--simulated-loss 20` as well, 1.6 to 4.3 s.
