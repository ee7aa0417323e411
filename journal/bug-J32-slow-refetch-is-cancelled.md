# J32: on a slow link, the refetch timeout discards transfers before they complete

**Found by.** An independent tester (a model) of the second storage fixes, on real processes.

**Symptom.** A station with a cap of 1 MiB and 9.6 kbit/s got a new consumer that needed 20 pruned setpoints of 60 kB. None ran in 300 s, although 239 kB arrived. With 2 setpoints, both ran in 136 s.

**Cause.** `requestOrders` times out a request after 30 s whatever its progress, and selects other orders. `SetDamagedOrders` then cancels the fetch, which loses its pieces.
Every group of orders passes through 30 s, 60 s and so on, until the timeout covers a transfer.

**Test.** `TestRefetchOnASlowLinkKeepsItsProgress` is the expected failure. It runs the real `refetcher` against a model of the link and the core, so a fix in the core also needs a change to that model.

## Why it stays open

No fix has been attempted, and nothing shows that none exists. It was found too late for an independent test of a fix.

An untried idea: let the core report the received bytes of each fetch, and restart the timeout when they grow.
`item.progressAt` does not suffice, because a new source advances it too, so offers alone could keep a request from yielding.
