# Status 303 made the webhook repeat an event for good

**Found by** an independent tester (a model).

**Symptom.** The receiver never got the next one.

**Cause.** Every redirection counted as a failure.

**Fix.** 303 accepts the event. 302 does not, since a login page answers so too.

**Test.** `TestWebhookAcceptsSeeOtherOnANewConnectionAndNamesPlainStations`.

**Cost.** None.
