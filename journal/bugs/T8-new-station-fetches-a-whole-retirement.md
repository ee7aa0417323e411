# T8: a new station fetched a whole retirement first

**Found by.** An independent tester (a model) of trust and ceremonies.

**Symptom.** Its first order took 212 s at 100 kbit/s.

**Cause.** The page that a link waited for had no priority over the others.

**Fix.** Needed pages are requested separately and first. The prefetch runs only while the peer is not a leaf. The same case now takes 2 s
on real processes.

**Test.** `TestNewStationFetchesTheRetirementPageOfItsWitnessFirst`.

**Cost.** None known.
