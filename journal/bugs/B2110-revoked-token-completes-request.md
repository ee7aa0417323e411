# A revoked token completed a request

**Found** by an independent tester (a model), on real processes of 29166018. Its headers arrived before the revocation, and its body 20 s after.

**Cause.** The console authenticated only before it read the body.

**Fix.** It does so again after the body.

**Test.** `TestTokenThatIsRevokedDuringTheBodyChangesNothing`.
