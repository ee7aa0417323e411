# H1, T6: a refused order superseded the sealed one

**Found by.** Two independent testers (models), of recorded histories and of trust and ceremonies.

**Symptom.** `publish` exited with 1, but the station skipped the confirmed order of that subject.

**Cause.** The order was accepted and spread during the comparison of heads. The rotation withdrew its write, but not its header.

**Fix.** A publication is accepted only once the chain is confirmed. Until then its predecessor is held, not skipped.

**Alternatives and wrong guesses.** Deleting the header afterwards would not recall the copies at other peers. The first version had no
hold, and `TestPublicationSupersedesBeforeItsWrite` showed that the predecessor was then handed out. That test now checks the actuator
instead of the assessment.

**Test.** `TestRefusedPublicationSupersedesNothing`.

**Cost.** An order that is published just after a start or an outage spreads only after the comparison.
