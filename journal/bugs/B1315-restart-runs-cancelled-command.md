# A bridge ran a cancelled or expired command after a restart of its daemon

**Found by** an independent tester (a model) of the bridges.

**Symptom.** The daemon stopped just after a handout. The bridge kept the order, and ran it when the daemon returned.

**Cause.** The client checked a handout with two requests. The second waited for the daemon without a limit, and nothing checked the order afterwards.

**Fix.** The daemon answers in one request, which is the last step before the effect: [one check of a handout](../one-check-of-a-handout.md).

**Test.** `TestCommandThatIsCancelledAfterItsHandoutDoesNotRun` for each bridge and example, and `TestNextReturnsOnlyAHandoutWithAFreshAnswer`.

**Cost.** None in the client, which makes one request where it made two.
