# Z24, Z25: the special cases of the reordering delayed or overtook commands

**Found by** an independent tester (a model) of the second consumer fixes.

**How it showed.** A new command waited behind the whole backlog, and "start-pump" overtook "open-valve".

**Cause.** The fixes of Q24 demoted or postponed an order, which hid it from the other rules.

**Fix.** Both were removed for one rule, `mustPrecede`, which is applied until no unread order must precede the selected one.

**Test.** `TestUnreadOrdersKeepTheirSequenceUnderRandomPermutations` and `TestNewOrderWithLateArrivalOvertakesBacklog`.

**Cost.** A new order takes its subject's unread predecessors with it, ahead of other new orders, as it does if the log has them in sequence.
On a loaded machine, 2,000 commands of one subject that were logged newest first took 58 s before this change, since each handout scans them.
