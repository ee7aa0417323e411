# R9: `publish` missed a successor that arrived before the confirmation

**Found by** an independent tester (a model) of the control room's commands.

**Symptom.** After a short outage, `publish` printed `confirmed` for an order that the rest of the fleet had already superseded.

**Cause.** The peer looked for a successor only when it stored the order.

**Fix.** The API and the command assess each order last, the command through `/v1/effects`. That alone is not enough, because the confirmation can overtake the successor (1 of 4 seeds in the test).
So a witness names later orders in its answer, and the call waits for their headers, within its usual timeout. The publisher asks for that with a flag that earlier releases ignore.

Three leads about `publish` are fixed with it. An order whose wait fails has the status `local`, never one that implies a confirmation. A revocation is confirmed before a rotation in the same command ends its generation.
An amendment that later rotations have taken over counts as a duplicate, and the chain's head confirms it.

**Tests.** `TestConfirmationWaitsForASuccessorThatAWitnessHolds`, the case "sequence" of `TestPublishReportsHowFarLaterOrdersCoverTheTargets`, and `TestAmendmentsArePublishedBeforeAndRepeatedAfterARotation`.

**Cost.** Up to 32 bytes in an answer. A hostile witness can delay a successful `publish` until its timeout.
