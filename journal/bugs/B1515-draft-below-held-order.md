# A draft ranked below the peer's orders while a body was in transit

**Found by** an independent tester (a model).

**Symptom.** `order create --console` exited with 0, and the order never ran.

**Cause.** The highest order's header had displaced the stored head, and its record could not be read.

**Fix.** The versions that B1502 added include such a header.

**Test.** `TestKnownVersionsIncludeAnOrderWithoutItsRecord`.

**Cost.** If that version is far ahead of the clock, drafting fails until the body has arrived.
