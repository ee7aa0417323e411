# An order that was published at a second peer lost its job at a restart

**Found by.** An independent reviewer (a model), by reading.

**Symptom.** After `publish` had exited with 4 and the peer had restarted, the order was no longer unconfirmed, nor offered to the witnesses.

**Cause.** Only orders that entered the log by a publication were restored as jobs.

**Fix.** Such an order is saved among the republications.

**Test.** `TestUnconfirmedRepublicationSurvivesARestart`.

**Cost and limits.** One write. Revocations still have no job: no cap prunes them, and every link compares them.
