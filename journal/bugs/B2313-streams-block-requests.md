# Event streams blocked a token's other requests

**Found by** an independent tester (a model).

**Symptom.** With 32 streams, `propose` got status 429.

**Cause.** Both shared one limit.

**Fix.** Streams have a limit of their own.

**Test.** `TestEventStreamsDoNotBlockOtherRequests`.

**Cost.** None.
