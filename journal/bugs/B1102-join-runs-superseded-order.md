# A station that joined a group ran an order which that group had superseded (B1102, B1202)

**Found** by two independent testers (models), on real processes of 29166018. The valve went half, open, close. `current` answered with the superseded setpoint meanwhile.

**Cause.** The new groups applied at once, and nothing waited for their heads.

**Fix.** A join opens the fence again. Older orders wait until the heads have passed their rank, for observers too, and `current` fails until then.

**Test.** `TestJoinHoldsOldOrdersUntilAWitnessAnswers`, `TestInstalledCertificateAwaitsTheHeadsOfItsGroup`, `TestReaderWithoutACursorAwaitsTheHeadsOfANewGroup`, `TestCurrentOrdersAreUnavailableUntilTheHeadsOfANewGroupArrive`.

**Cost.** Without witnesses, those orders wait until `recovery close`.
