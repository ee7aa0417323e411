# Review of recovery and of slow-link failover

An independent review read the changes from 91e4389 to f8a61ab in `broadcast`, `ledger`, `overlay`, `reconcile`, `link`,
`chainsync`, `store`, `delivery` and `daemon`. It did not read those in `record`, `client`, `cli`, `lab` and the enrollment tools.
All figures are simulated, in the harness of `internal/peer` at 20% loss, and describe f8a61ab.

## Defects

| Defect | Evidence | Proposed fix |
|---|---|---|
| A partner that started after a recovering peer reports the orders on its disk as no older than that start, which is no vote. One hostile partner of three then makes an old one-shot command live | 5 of 5 seeds | Report such orders as older than any start |
| For a second after it resumes, a relay sends a UHF neighbor neither an offer nor a digest, even for its own publication | A peer with one gateway took 32 to 43 s in 8 of 20 runs; none was late at fcce482 | Send a digest in place of the offer |
| `restoreTransfer` serves any held body outside the budgets of reconciliation, and each new link of a slow peer has 32 credits for it | A metered leaf sent 8.1 MB on one link in 21 minutes, against under 0.1 MB at fcce482. A fast accomplice pulled 6.2 MB of day-old bodies from a relay at live priority | Only at relays, and only for orders within 10 minutes of the newest |

0964b19 fixed all three, the first by counting every *late* report against the *prompt* ones. At that commit, one of two honest partners that
gets a new command by reconciliation ties the vote, and the command is skipped in 4 of 5 seeds. The proposed fix passes both cases, but
one restarted partner would then veto a new command. Instead, a fifth kind of report now tells an unknown age from a repaired push, and only the former counts against. It passes both cases too.

One documented limit is easier to reach than it reads. Three restored stations form a line behind a gateway that is down, and each pins only
its predecessor. The second reports *local*, so the third ends its recovery and later repeats a one-shot command, in 10 of 10 seeds.

## Suspicions that did not hold

| Suspicion | fcce482 | f8a61ab |
|---|---|---|
| Giving up on silent partners slows a catch-up from one source (100 orders, UHF, 10 seeds) | 125 to 162 s | 124 to 135 s |
| False announcements make a slow peer probe its neighbors (one every 3 s for an hour, UHF, bytes sent) | 513 to 517 kB | 513 to 522 kB |
| An order that a gateway gets by reconciliation is late at its UHF spur (worst of 20 seeds) | 3 s | 7 s |

## Changed tests

| Test | Verdict |
|---|---|
| `TestRequestedOrdersOvertakeNewerPushes` | Its text was unchanged, but the backfill delivered the order before the request. Removing the rank of envelopes failed it at fcce482 and not at f8a61ab. Restored |
| `TestLateBroadcastIsBacklogAndNewOrderIsNot`, `TestRepeatedPublicationIsBacklogAndNewOneIsNot` | Easier: a new order had 30 s to become live, and a poll delayed by 20 s passed. They now allow 1 s and 5 s. A needless filter of announcements is gone |
| `TestOldOrderPresentedAsLiveIsBacklog`, deleted with its function | Its backlog cases are covered in `internal/peer`. No test of the daemon failed if it flagged every order during recovery, or never cleared a flag. `TestOrderPublishedDuringRecoveryIsNotRecovered` now does |
| `TestBacklogThatIsLeftToBroadcastDelaysEndOfRecovery` | As strict: it fails if deferred orders do not delay the end |
| `TestNetworkWithoutRecoveredPeerBecomesSynchronized` | As strict on five mutants, and only the new form fails if recovery ends on any digest. The dropped assertion, for orders at a peer that is no contact, was no promise |
| `TestNewestOrdersArriveFirstWhenPacketsAreHandledLate` | As strict: its filler is still of an unknown kind |
| `TestReleasedDataDirectoriesOpen` | Stricter, by reading. It skips only records that the peer cannot return |
| Deadlines of the promise check | Unchanged for peers without a slow link, by reading |

`TestQueuedOrderWaitsForItsSealPage` is new: the seal and rotation tests of `ledger` and `peer` passed if a queued order was delivered while its page was pending.
No test of `peer` or `reconcile` fails if older digests are not cancelled, and no recovery test of `peer` fails if an uncompared contact counts as complete.

## From f8a61ab to 1d46107

Another reader found the [two ways to repeat a one-shot command](recovery.md#backlog-or-live) that b7e46c2 had opened, and nothing in broadcast, overlay, link or chainsync.
No existing test had become easier. The lab's code and most new tests were not read.
