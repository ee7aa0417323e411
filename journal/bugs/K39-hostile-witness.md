# K39: one hostile witness confirms an order that it discards (open)

**Found by** the developers, by analysis; see [the accepted threats](K33-K39-K41-K42-K44-K46-threat-model-limits.md).

**Promise.** It breaks that a confirmed order survives its entry peer, and that `synchronized` claims no more than is known. The reported skip breaks none.

**Test.** `TestOrderThatAHostileWitnessConfirmsIsOnAnotherDisk`, an expected failure.

## Why it stays open

Proof: take a peer whose only path is one witness. An honest witness of a network of two stores the order and says that it is alone; `publish` must succeed. A hostile one sends the same packets, answers
any proof of storage, and deletes the order afterwards. Likewise, an honest witness that has no new order and a hostile one that hides it sign the same checkpoint, and the station must be `synchronized` in the first history.

With several witnesses, requiring two would tolerate one liar. But a peer cannot tell a dead second witness from one that the liar's accomplices block, and one live witness must suffice.
A signed receipt of the second holder would stop a witness that has only its own key from vouching falsely in a larger network. That was not built: it can claim to be alone, or use a second device.

**A later attempt.** A confirmation that needs a majority of the witnesses failed three tests in which one witness must suffice. It also leaves the test of this bug failing, whose only witness is the publisher's only link. It was not kept.
