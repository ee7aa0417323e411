# G21: a returning unit, or a spare that had run before the swap, repeated a command

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Two units of one station each ran a one-shot command as `attempt` 1: after a replacement was undone, or if the spare had been started once in the workshop.
- **Cause.** A unit with an intact store takes the time in which another served its station for an outage. Witnesses keep counters by key, not by serial number.
- **Fix.** The enrollment file that undoes a replacement says so, and its installation starts a recovery. For a spare, `device enroll` prints the remedy, which is no fix.
- **Tests.** The script `device_restored_key`. `TestSpareThatRanBeforeTheSwapTakesNoCommandOfItsPredecessorAsNew` is the expected failure.
- **Cost.** A unit whose spare was never installed has a needless recovery, and its daemon must be stopped for the installation.

## Why it stays open

Proof: take a spare that has run, stops, and starts again, while the unrevoked old key runs a command in between. In one history the spare was in the workshop, and must skip
the command. In the other it is installed and had a power cut, while the old unit runs in the workshop or with a thief; then it must execute the command. Its disk
and its packets are the same in both. Letting the old key's counter start a recovery would choose the skip, but a stolen key could then make its replacement
skip commands and repeat setpoints at every start, which the threat model excludes.
