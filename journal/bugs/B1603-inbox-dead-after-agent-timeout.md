# The inbox never logged in again after a timeout of ssh-agent

**Found by** an independent tester (a model).

**Symptom.** It kept running, and showed nothing.

**Cause.** The timeout closed the only connection, and the inbox printed only the first error of a series.

**Fix.** A key replaces a broken connection, and the inbox prints each new cause.

**Test.** `TestKeyConnectsToTheAgentAgainAfterATimeout`.

**Cost.** None.
