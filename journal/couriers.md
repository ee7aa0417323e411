# Couriers

A cut-off station needs orders and the chain from a file, and the operator needs its results. `docs/procedures.md` has the procedure.

## The chain

The first plan was a bundle of ordinary record files for `publish`. A peer cannot rebuild a rotation's file, since it releases old seals and the revoked
pages of earlier generations. `publish` also refuses a rotation that strands orders, which is right for its author and wrong for a station.
A pin would override a fork alarm. So the bundle has the chain, the held pages and the amendments in wire form, and `Synchronizer.Import` takes them together.

## The sequence of orders

In the sequence of the log, a station would run each superseded setpoint before its successor arrives. By descending rank, the highest command would overtake the others.
So superseded orders stay out, setpoints descend, and then commands ascend. That did not suffice: a bundle is now [one transaction](bundle-transaction.md).

## The time of a receipt

| Option | Fault |
|---|---|
| The time of collection | A week-old `applied` looks new |
| The bundle's time | Never too new, but too old by the whole outward trip |
| The station's clock | A fast one could replace a later survey's result |
| **The station's clock within those two times; precedence without it** | Chosen. A clock that is wrong within the trip's duration misdates the receipt by that much |

A receipt replaces a saved one only if the bundle is younger than that one's arrival, the same process has signed it later, or both are carried, both times lie within their trips, and its time is later. Otherwise it is refused.
The bundle is unsigned: whoever can sign a receipt at the station can read its key too. A state receipt names only four orders, so the file also has receipts for the bundle's orders by ID.

## Measured

Real processes on loopback, one run on a loaded machine with 4 threads: `go test ./test/process -run '^$' -bench Courier -benchtime 1x`.

| Small setpoints | pack | apply | apply again | receipt | collect | Bundle | Receipt |
|---|---|---|---|---|---|---|---|
| 10 | 0.03 s | 0.07 s | 0.06 s | 0.06 s | 0.03 s | 2.7 kB | 1.2 kB |
| 10,000 | 1.3 s | 8.2 s | 5.5 s | 1.2 s | 0.17 s | 2.1 MB | 672 kB |

In the first 10 s after its start, a cut-off station makes `apply` wait for the comparison of chains; the table excludes that.

## An independent check

Real processes on loopback, except where a row says unit test. No daemon ran with a wrong clock: a bundle or an order that is dated ahead has the same effect as a slow one, and fast clocks have only unit tests.

| Trial | Result |
|---|---|
| A trusted clock is an hour behind the newest setpoint | **Wrong action, fixed.** The station refused it as postdated, and ran the setpoint for all stations that it supersedes. `apply` now stores the station's orders of a subject one at a time, and stops that subject at a refusal. Skipping the time check instead would let an unsigned bundle publish a postdated order |
| Two receipts of a wrong clock, collected in reverse | **Fixed.** The older replaced the newer, since the bundle's time was compared like a reading of the clock. It is only a lower bound, and the collection is the upper one. The price: after a restart of such a station, a receipt is refused if its bundle precedes the previous collection |
| `coverage` of an order outside the bundle, and then a receipt of a fast clock (unit test) | **Fixed.** Only the bundle's orders were checked for later results, but a state speaks of all |
| Two commands of one subject, collected while the page runs | **Fixed.** The first stayed `unconfirmed` until a restart of the page |
| A revoked station | Its receipt is refused. **Fixed:** loading its saved state ended the condition `revoked` in `state --survey`. **Open:** D111 |
| The roster moves a station to another group, or a head misses a seal, while the page runs (unit tests) | **Fixed.** With over 4 heads, orders that the station had never stated took the common result of its last receipt, as `applied` with the condition `ok` |
| A wiped station in `state --survey` | Correct. "It had reported applied" remains only for orders that a receipt has named, the 4 highest |
| A rotation that retires the enrollment key, with a revocation; 4 kills during the import | Three left nothing, and one the chain with both revocations and no order. A repetition stored all 42 orders. No kill is known to have fallen between two writes |
| Expiring orders without a clock | Held as `awaits_time`, also the expired one |
| An order of removed keys; a longer false branch that seals it; a rotation with a wrong signature | Refused. Unlike a neighbor's, a bundle's fork raises no alarm at the station; `apply` reports it |
| A spare beside its running predecessor and after it; a group that only the roster gives | Correct in `state --survey` and on the page, after the fixes above |
