# Couriers

A cut-off station needs orders and the chain from a file, and the operator needs its results. `docs/procedures.md` has the procedure.

## The chain

The first plan was a bundle of ordinary record files for `publish`. A peer cannot rebuild a rotation's file, since it releases old seals and the revoked
pages of earlier generations. `publish` also refuses a rotation that strands orders, which is right for its author and wrong for a station.
A pin would override a fork alarm. So the bundle has the chain, the held pages and the amendments in wire form, and `Synchronizer.Import` takes them together.

## The sequence of orders

In the sequence of the log, a station would run each superseded setpoint before its successor arrives. By descending rank, the highest command would overtake the others.
So superseded orders stay out, setpoints descend, and then commands ascend.

## The time of a receipt

| Option | Fault |
|---|---|
| The time of collection | A week-old `applied` looks new |
| The bundle's time | Never too new, but too old by the whole outward trip |
| The station's clock | A fast one could replace a later survey's result |
| **The station's clock within those two times; precedence without it** | Chosen. A clock that is wrong within the trip's duration misdates the receipt by that much |

A receipt replaces a saved one only if the bundle is younger than that, the same process has signed it later, or both are carried and its time is later. Otherwise it is refused.
The bundle is unsigned: whoever can sign a receipt at the station can read its key too. A state receipt names only four orders, so the file also has receipts for the bundle's orders by ID.

## Measured

Real processes on loopback, one run on a loaded machine with 4 threads: `go test ./test/process -run '^$' -bench Courier -benchtime 1x`.

| Small setpoints | pack | apply | apply again | receipt | collect | Bundle | Receipt |
|---|---|---|---|---|---|---|---|
| 10 | 0.03 s | 0.07 s | 0.06 s | 0.06 s | 0.03 s | 2.7 kB | 1.2 kB |
| 10,000 | 1.3 s | 8.2 s | 5.5 s | 1.2 s | 0.17 s | 2.1 MB | 672 kB |

In the first 10 s after its start, a cut-off station makes `apply` wait for the comparison of chains; the table excludes that.
