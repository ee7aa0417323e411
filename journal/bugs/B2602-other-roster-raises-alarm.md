# Another reader's roster gave a console a false alarm

**Found** by an independent tester (a model), on real processes. After one `state --saved` with an earlier roster, a running console showed `unexpected_order` until its restart. The [record of results](../record-of-results.md) had introduced that.

**Cause.** The record had one list of targets for each station, which every reader overwrote, and one verdict from it.

**Fix.** The peer decodes a state by each of the last 4 different lists, and each reader takes the verdict for its own. A reader whose list is absent sends it again.
The results are shared, since any list that matches the checksum gives the same heads. Sending again after each overwrite would have made two consoles alternate for ever.

**Test.** `TestReaderWithAnotherRosterChangesNoAnswer`, `TestReaderKeepsItsAlarmBesideOneWithAnotherRoster`.

**Cost.** Each record of `GET /v1/stations` has its targets. Only the newest list is saved, so the file's format stays.
