# The webhook reused a dead HTTP/2 connection

**Found by** an independent tester (a model).

**Symptom.** No event arrived for 15 minutes.

**Cause.** A timeout ends only the stream.

**Fix.** Each request has a connection of its own.

**Test.** `TestWebhookAcceptsSeeOtherOnANewConnectionAndNamesPlainStations`.

**Cost.** One handshake for each notification.
