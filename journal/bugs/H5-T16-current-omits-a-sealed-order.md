# H5, T16: `current` omitted a sealed order after 30 days

**Found by.** Two independent testers (models), of recorded histories and of trust and ceremonies.

**Symptom.** At a station that had joined after a rotation, `current` lost a subject after a restart.

**Cause.** The seal was deleted once the window had passed it. The order then counted as unsealed, and that hold became an unknowable
history.

**Fix.** The pages stay, as for W1. Where the previous release has deleted them, an order before the window is valid unless the seal is
known to omit it.

**Alternatives and wrong guesses.** Fetching those pages again cannot work, since every upgraded peer has deleted them.

**Test.** `TestSealedOrderStaysValidAfterItsSealHasLeftTheWindow`.

**Cost.** That of W1.
