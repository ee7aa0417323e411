# The example handler refused a command for which it had never been started

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The handler could not be started for 3 s. It then failed the retry for good, with "an earlier attempt may have taken effect".

**Cause.** `QUORUMCAST_RETRY` was true for any attempt above 1.

**Fix.** A delivery has `was_undelivered` if all earlier attempts of a command certainly had no effect, and `QUORUMCAST_RETRY` is then false. `attempt` still counts them, since the delay and `--max-attempts` need that.

**Test.** `TestHandoutSaysWhetherAllEarlierAttemptsOfACommandWereUndelivered` and `TestExampleHandlerRunsACommandForWhichItCouldNotBeStarted`.

**Cost.** One optional field. At an earlier daemon, the variable is as it was.
