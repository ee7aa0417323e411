# Q53: `order_reversed` names a recovered command that never ran

- **Found by** an independent reviewer (a model) of the narrowed promises, in the journal of B48. It was then reproduced on real processes.
- **Symptom.** "Close" is published while a station is off, and the station loses its disk. An earlier "open" is then published and runs. The station reports `order_reversed` for "close", which it never ran.
- **Cause.** The fix of B48 reports each command that may have run. The reason in the report says "may have run".
- **Fix.** None.
- **Test.** `TestCommandThatNeverRanIsNotReportedAsReversed` is the expected failure.

## Why it stays open

Proof: in a second history the station got "close" from a neighbor, ran it, and lost its disk before a statement reached a witness. The empty disk, the listings and the later orders are the same in both.
There "open" has undone "close", and silence is the false all-clear of B48. In both, the equipment is not at the latest order, so the operator's check is needed either way.
