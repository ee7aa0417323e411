# A witness is its key

**Problem.** A station learned its witnesses by address, and kept them in `store`. After a wipe it took any enrolled device at that address ([L7](bugs/L7-transient-device-replaces-witness.md)), and counted the two addresses of a silent witness twice ([X2](bugs/X2-witness-with-two-addresses.md)).
A host name that changed its address admitted any device too, even with the store intact.

**Choice.** One file, `witnesses`, beside the device key. Enrollment seeds it from `--bootstrap NAME@HOST:PORT`, and first contacts add to it. An entry lasts until its key is excluded, and remembers the host name that led to it.

| Option | Why not |
|---|---|
| Enrollment writes `witness_fingerprints` | Pins outlast a revocation, so each spare witness would need an edit at every station |
| An address column in the roster | Station sheets already have street addresses under that name, and earlier tools refuse to rewrite a roster with a new column |
| A separate, immutable file of enrolled witnesses | A wipe forgets the revocations, so the revoked unit would again outrank its saved replacement |
| Count only the witnesses that have ever answered | One answer would be a majority at a spare |

The file has one copy and a checksum, where a state has two copies. A damaged one is logged and learned again.

**Tests.** `witnesses_test.go` of the daemon, `witness_keys_test.go` of the peer, and `device_named_witnesses.txtar`. `doctor` now only warns of a witness with several addresses, since a wipe no longer loses what merges them.

**A second find.** Two of these tests never ended. Where neighbors stand in for witnesses, the links of a replaced device and of its successor shared an address, and so one contact. Each turn reset the exchange and set the timer to the present.
The contact now takes the link that was heard last (`TestNeighborThatIsReplacedAtItsAddressCausesNoTimerLoop`).

**What remains.** An enrollment without names leaves a first contact, for which the proofs of both bugs still hold. Their rows and expected failures now cover only that.
A host name without named witnesses admits a further device when it gains an address and has lost none: that is also what a witness looks like that was down at the first contact.
