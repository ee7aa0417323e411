# N41: peers were not synchronized for minutes after their witnesses had recovered

- **Found by** the developers (models), when a change of timing failed the test of H26. It had passed by its seed.
- **Symptom.** Two witnesses ended a recovery of 10 minutes, with the third down. Peers took over 2 minutes to be `synchronized` on 8 of 15 seeds, and up to 5 (simulated).
- **Cause.** No proof spreads before a peer has asked for it. The rounds of queries had backed off to a minute, half of them went to the dead witness, and a third of the rest were lost.
- **Fix.** A fast peer that lacks a proof asks a linked witness that has refused one every 14 s. All 16 seeds now take at most 41 s.
- **Test.** `TestPeersSynchronizeSoonAfterALongRecoveryOfTheirWitnesses`.
- **Cost.** A recovering witness answers each of its fast links every 14 s, if no other witness issues proofs.
