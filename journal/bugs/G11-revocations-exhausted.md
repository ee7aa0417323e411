# G11: the printed revocation stopped working at the 105th replacement

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Each revocation repeated all earlier keys, until the generation's limit was reached.

**Cause.** Bulk enrollment printed `--replaced`, and the roster cannot know which keys are revoked.

**Fix.** Enrollment prints the keys that it has just replaced. `revocation create --data` omits those that a peer knows as revoked. Marking keys in the roster at drafting was rejected, because a draft may never be published.

That left bare `--replaced` failing, as a second tester showed. `publish` now keeps each confirmed revocation in the user's configuration directory, and `--replaced` omits the keys of
those that the chain's head verifies. Where another account publishes, a limit of 64 keys without `--data` keeps the repeats from using up the generation's capacity.
Letting peers drop subsumed revocations was rejected, because their digests would differ from those of the second release.

**Test.** The scripts `revocation_replaced` and `revocation_repeated`, and `TestManyReplacedKeysNeedAPeer`.

**Cost.** Over 64 replaced keys need `--data`.
