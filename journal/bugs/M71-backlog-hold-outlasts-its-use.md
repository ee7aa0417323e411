# M71, M72, M73: the hold for a backlog let a command expire, or lasted a minute without a source

**Found by** an independent tester (a model) of the pruned-order fixes, on real processes. The fix of [E71](E71-pruned-commands-run-reversed.md) had caused all three.

**Symptoms.** A command was in the log after 3.5 s, and expired while it was held (M71). After each restart, a command waited 60 s behind a gateway of the second release (M72), or for over 64 orders that every peer had pruned (M73).

**Cause.** The hold ignored the expiry. It ended early only for entries with a report of no source, which an earlier release never sends, and which an entry outside the poll never gets.

**Fix.** The holds end 15 s before a held order expires. They also end once one polled order has had no source, or the witness has never reported, for 10 s in which no other has progressed.

**Wrong guess.** That every polled order would be reported as sourceless. The first fix required that, and the command still waited 60 s: a capped witness seeks a quarter of its cap at a time, and reports the rest as pending.

**Tests.** `TestHoldEndsBeforeTheExpiryOfACommand`, `TestHoldEndsIfThePolledOrdersHaveNoSource` and `TestSourcelessOrderEndsNoHoldWhileOthersArrive`.

**Cost.** An earlier command that arrives after such a release runs last, and is reported ([U12](U12-catch-up-reverses-orders.md)). The command of M71 ran after 30 s, and that of M72 after 14 s.
