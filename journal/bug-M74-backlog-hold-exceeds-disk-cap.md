# M74: the hold for a backlog lets a station exceed its disk cap

**Found by** an independent tester (a model) of the pruned-order fixes, on real processes. The fix of [E71](bug-E71-pruned-commands-run-reversed.md) has caused it.

**Symptom.** A station and its gateway had a cap of 1 MiB, and the station missed 120 orders of 60 kB. No order ran for 27 s, and its store reached 7.3 MiB instead of 1.3. It reported `disk_cap_exceeded`.

**Cause.** The backlog is fetched newest first, each order is held until the earlier ones have arrived, and the cap keeps the orders that a consumer has yet to get.

**Test.** `TestHeldOrdersFitTheDiskCap`, an expected failure.

## Why it stays open

Proof: for the present listing and sequence of fetches only. A listing states neither the subject of a pruned order nor whether it is a command. When the held orders fill the cap, the station cannot tell a backlog
with an earlier command of a held subject from one without. A release reverses the first, as in E71, and a further hold exceeds the cap. The hold is kept, since the excess ends within a minute of the last arrival, and a wrong action does not.
A listing with subjects would allow a fix, and was not tried.
