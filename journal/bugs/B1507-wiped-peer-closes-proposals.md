# A wiped peer made the console close its proposals

**Found by** an independent tester (a model).

**Symptom.** After a rotation, they became `obsolete`, inboxes exited, and a removed key could log in.

**Cause.** The console replaced its chain by a prefix of it.

**Fix.** It keeps the longer chain, also over a restart, since a pin never shortens one. Only a later generation makes a proposal obsolete, and a publication waits for the peer's generation.

**Test.** `TestChainSurvivesAPeerThatHasLostARotation` and `TestRefusalThatTimeEndsIsRetried`.

**Cost.** The database has a copy of the chain.
