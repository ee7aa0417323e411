# A large token was never registered on a path with an overstated MTU

**Found** by a test of the [larger notes](../group-changes.md), in a simulation. A station that is enrolled with an MTU of 1280 had a path of 576. With a note of 428 bytes, its start was not confirmed within 30 s.

**Cause.** Requests and answers on a link were never acknowledged, and only acknowledgements reveal a black hole.

**Fix.** One that may not fit in the smallest packet is acknowledged.

**Test.** `TestTokenWithAFullNoteIsRegisteredOnTheSmallestPath`.

**Cost.** One acknowledgement for each such message.
