# K38, K10: an unsealed header suppresses the sealed order (open)

**Found by.** The first promise check, on real processes.

**Symptom.** A station skips the sealed order and gets neither.

**Cause.** No peer can tell a header that removed keys forged from a genuine one of another partition.

**Fix.** None. Ignoring the header would hand out an order whose genuine successor the station has verified. Accepting the order would trust
removed keys. Only the administrators can decide, by a supplement or a new order. The skip is now reported until they do.

**Test.** `TestHeaderOfRemovedKeysSuppressesNoSealedOrder` is an expected failure.
`TestHeaderOfRemovedKeysSupersedesNoOrderOfTheCurrentGeneration` shows the limit of the effect.

**Verdict** of an independent tester (a model) of the trust fixes: K10 breaks no promise. Orders of a superseded generation may be refused, an unsealed order needs adoption, an incomplete order supersedes, and the skip is reported. This does not cover K38.

## Why it stays open

Proof: in one history, M administrators sign "close" in a partition before the rotation, and it misses the seal. In the other, a thief signs the same header afterwards. The station has the same sealed "open", header and chain in both.
In the first it must not hand out "open", whose successor it has verified. In the second it must. It takes the choice that is reported and that a supplement or a new order ends.
