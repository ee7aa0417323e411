# The Go client returned a handout that it had failed to check

**Found by** a review of the code (by a model).

**Symptom.** After two failed checks, or with a successor for another group, an expired or superseded order was returned.

**Cause.** The flags of an order ignore the consumer's groups and cursor, so the client accepted any repeated handout whose flags had not changed.

**Fix.** It returns only an order with a fresh `valid` ([one check of a handout](../one-check-of-a-handout.md)). One that it could neither check nor give back is given back before the next request.

**Test.** `TestNextReturnsOnlyAHandoutWithAFreshAnswer` and `TestUncheckedHandoutIsReturnedBeforeTheNextRequest`.

**Cost.** None.
