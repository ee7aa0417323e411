# U3: the image of a recovered disk went unnoticed

**Found by.** An independent tester (a model) of the recovery fixes.

**Symptom.** At the second restore of one image, a command ran again as a first attempt.

**Cause.** A statement of any other epoch, from a witness that the image did not list as a holder, counted as one of the disk whose loss had begun the epoch. Adopting its count also hid the other witnesses' evidence.

**Fix.** Statements name the store's epoch, which a restore of an image does not change. An adoption without a recovery leaves the comparison open. An epoch that began under a release without a counter explains no statement.

**Test.** `TestImageOfARecoveredDiskIsNoticed`.

**Cost and limits.** If the station was also wiped after the image, the evidence must come from a witness that the image lists as a holder (K2).

## Why it stays open

Proof: the disk began with a recovery, and a witness that never stored one of its statements shows a higher count of another epoch. That is either the lost disk before this one, or a later disk that this image has replaced.
Epochs are random, and a disk that never reached that witness may have counted from anywhere, so the statements do not differ. A recovery in the first case would skip commands at an intact station.
`TestImageFromBeforeAWipeIsNoticedByAWitnessThatItNeverReached` is the expected failure.
