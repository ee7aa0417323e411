# N9: a dual-stack station took its own dial for a clone

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** About one starting station in ten reported `cloned_identity`.
- **Cause.** Two dials of one witness completed in opposite sequences at the two ends. The witness closed the link that the station had kept, and stated a clone as the reason.
- **Fix.** A peer remembers for 50 s each link that it dialed and closed before it had heard the responder. In that time, that responder's report counts as a replacement, and the peer dials again.
- **Rejected.** Dropping the second dial saves a handshake, but the station would not learn that both addresses are one witness.
- **Test.** `TestOwnConcurrentDialIsNotTakenForAClone`, which also checks that a real clone is reported.
- **Cost.** One neighbor's report of a real clone can be ignored for those 50 s.
