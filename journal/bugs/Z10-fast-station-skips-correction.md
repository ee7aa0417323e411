# Z10: a station's fast clock made it skip a correction

**Found by.** An independent tester (a model) of the third fixes of ranking and consumers. It is a regression from the fix of I2 to I7.

**Symptom.** A station that was 2 hours fast executed an order postdated by 2 hours, and skipped its correction, although three witnesses outvoted its clock.

**Cause.** `isStillAhead` required the device's own clock to lag.

**Fix.** A majority of at least three lagging clocks replaces the device's clock, unless that is trusted. Two do not, since two clocks can be slow alike (L1, I2).

**Test.** `TestOutvotedFastStationExecutesACorrection` fails without the fix.

**Cost and limits (S1), by reading.** A correct station with three slow witnesses sees the same clocks, so it can now take a late predecessor for a correction. A fast station with only two witnesses still skips the correction, and reports `ranking_disputed`.
