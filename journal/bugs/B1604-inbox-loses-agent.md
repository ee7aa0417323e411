# The inbox lost a restarted ssh-agent

**Found by** an independent tester (a model).

**Symptom.** `sign N` failed with `EOF` for good.

**Cause.** That of B1603.

**Fix.** A request whose connection fails is repeated once on a new one. A refusal or a timeout is not.

**Test.** `TestKeyConnectsToARestartedAgent`.

**Cost.** None.
