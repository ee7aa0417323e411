# `propose` refused a correct draft for a group in NFD

**Found by** an independent tester (a model).

**Symptom.** It blamed the console, which had resolved the name to the roster's NFC spelling.

**Cause.** `hasRequestedTargets` folded the case, but not the normal form.

**Fix.** It compares in NFC.

**Test.** `TestConsolesDraftMayHaveAnotherNormalFormOfAGroup`.

**Cost.** None.
