# G1: an export made an archive with a lost order valid again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the file of a pruned order was lost, the next export removed the order from the audit.

**Cause.** `archived` was derived from the file's existence at each export.

**Fix.** A new statement keeps `archived` from the one that it replaces.

**Test.** `TestExportDoesNotHideTheLossOfAPrunedOrder`.

**Cost.** Such an archive stays invalid until the file is restored.
