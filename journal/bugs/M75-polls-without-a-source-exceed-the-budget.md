# M75: a metered station polls for orders that no peer has, at 100 kB a minute

**Found by** an independent tester (a model) of the pruned-order fixes, on real processes. The fix of [E73](E73-abandoned-orders-hide-pruned-ones.md) had caused it.

**Symptom.** A metered station had missed 1,500 orders that every peer had pruned. In an idle fleet it used about 100 kB a minute. By reading, that was 1.6 GB a month.

**Cause.** Each group of 64 orders was polled for a minute at each witness, and again after an hour. Every change of a report restored the shortest interval.

**Test.** `TestPollsWithoutASourceFitTheBudgetOfAMeteredStation`, an expected failure.

## Why it stays open

Failed attempt: after 20 s without progress, a metered station polled only every 20 s, and the pause of an order doubled up to 32 hours. In virtual time with one gateway, that cut the polls of six hours to 47, from 88 or 96 with only one of the two changes.
On real processes with three witnesses, three runs used 30 to 42, 58 to 101 and 37 to 177 kB a minute in minutes 2 to 4, against 93 to 102 kB before. In the two worse runs the station lost neighbors, and each new link lists the backlog again. That was not traced, and the change was reverted.
