# L43: a quiet witness's confirmation did not expire

- **Found by** an independent tester (a model) of the link, gateway and start changes. It is a remainder of M24.
- **Symptom.** A witness had been cut off from the other for 60 s, and had missed a rotation. The first station that dialed it delivered an order of the removed keys 1 to 4 s after its start.
- **Cause.** `BuildHello` compared the confirmation's age with the time of the chain package's latest own event. At a quiet witness, that was before the expiry.
- **Fix.** The peer passes the time to the chain package before each event, which covers all its methods that take no time.
- **Test.** `TestConfirmationExpiresAtAWitnessWithoutEvents`.
- **Cost.** None beyond that of M24.
- **Changed test.** `TestWitnessConfirmsHeadsAgainOnceItsOwnWitnessHasReturned` passed only through this bug: its witness was not in its own `bootstrap`, and so had no statement of the last 30 s. It now lists itself. The limit of 8 s is unchanged.
