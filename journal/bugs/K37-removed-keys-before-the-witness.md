# K37: a returning station trusted removed keys before a witness had answered

**Found by.** Run 3 of the first promise check. An independent tester (a model) of the known bugs then showed it with reachable witnesses.

**Symptom.** A station that had missed a rotation ran an order of removed keys 5.5 s after its start.

**Cause.** The comparison of heads ended as soon as no handshake was in progress, which a failed dial brings about. An outage that the links
survived began no comparison at all.

**Fix.** The comparison also needs a witness's head, from a handshake or from a question on a surviving link. It ends 10 s after the first link, or after up to 20 s with a long saved round trip or while a witness answers. The witness service
opens the links, and its questions about clocks and recovery share them.

**Alternatives and wrong guesses.** The round trip was not saved anywhere, and a LAN neighbor lowered the overlay's guess below the time
that a distant witness needs, so it has a state now. Counting from the start instead of the first link would leave no time after a modem
that attaches in 9 s. A peer that hears only the attacker until the timeout sees exactly what it would see with dead witnesses and no
rotation, where orders must flow. That case has no fix, and stays in the known issues.

**Test.** `TestReturningPeerWaitsForTheHeadOfAWitness`, `TestSavedRoundTripExtendsTheWaitForAWitness` and
`TestReconnectionsDoNotExtendTheWaitForADeadWitness`. `TestStalePeerThatHearsOnlyRemovedKeysActsOnNothing` shows the rest.

**Cost.** Without a live witness, the first delivery after a start or an outage waits 10 to 20 s instead of 1 to 10 s. An outage costs a
handshake with a witness.

## Why it stays open

Proof: take two histories. In one, nobody has rotated, all witnesses are dead, and a neighbor offers a genuine order. In the other, the rotation is beyond the station's reach, and a neighbor offers
an order of the removed keys. The station's disk and packets are the same. The first demands a delivery within 30 s, and the second forbids it. A device's first start beside a new witness, with another address silent, is the same pair with a shorter wait.
