# J32: on a slow link, the refetch timeout discards transfers before they complete

**Found by.** An independent tester (a model) of the second storage fixes, on real processes.

**Symptom.** A station with a cap of 1 MiB and 9.6 kbit/s got a new consumer that needed 20 pruned setpoints of 60 kB. None ran in 300 s, although 239 kB arrived. With 2 setpoints, both ran in 136 s.

**Cause.** `requestOrders` times out a request after 30 s whatever its progress, and selects other orders. `SetDamagedOrders` then cancels the fetch, which loses its pieces.
Every group of orders passes through 30 s, 60 s and so on, until the timeout covers a transfer.

**Fix.** The core reports for each requested order whether it has a verified header and a working source, or its witness has. Such a request neither times out nor is displaced by another order.
An offer alone does not count, since it proves nothing.

**Tests.** `TestRefetchOnASlowLinkKeepsItsProgress`, `TestPrunedOrdersOnASlowLinkAreReportedAsTransferringUntilTheSourceFails` and `TestNewOrderDisplacesNoTransferOfAPrunedOne`. `TestRefetcherLearnsThatAPrunedSetpointIsBeingTransferred` and `TestWitnessReportsItsTransferOfAPrunedOrder` cover the way of that state to the daemon and to a client. With the tester's script, 5 setpoints ran in 300 s, which is the rate of the link.

**Cost.** A displaced transfer can exceed the consumer's share until its order is acknowledged.
