# B2807: the tunnel's hold made a batch skip stored commands

**Found by.** An independent tester (a model) of side paths, on real daemons.

**Symptom.** Stations without UDP at 150 kbit/s reported 112 of 480 commands of a batch as `overtaken`, without any fault. Each was on disk before a higher one ran.

**Cause.** The fix of B2015 holds a delayed order for its names, for up to 10 s. A higher row waited 10 s from its own arrival, so one that had arrived earlier ran first.

**Fix.** While a lower order of its subject is held, a command's wait counts from 1 s after that order's arrival, and so outlasts the hold.

**Test.** `TestCommandWaitsForAStoredLowerOneThatATunnelHolds` fails without the fix. The tester's script skipped none of 480 commands, without loss and at 5%.

**Cost.** A command can wait until 11 s after the last arrival of a held lower order.
