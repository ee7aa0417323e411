# `publish` exited with 0 for an overtaken setpoint

**Found by** an independent tester (a model).

**Symptom.** The same call published an exception for one device, which hid another desk's command.

**Cause.** The peer named one higher order, and `publish` disregards one of its own call.

**Fix.** The peer names an order that was not published there afterwards, if one exists, whatever its kind.

**Test.** `TestPublishReportsAnotherDesksCommandBesideItsOwnException`.

**Cost.** None.
