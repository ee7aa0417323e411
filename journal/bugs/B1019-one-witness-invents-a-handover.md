# One device of a new list could invent a handover

**Found** by a review of the code at 29166018 (by a model). A restored station was then confirmed without a fence, and repeated a command.

**Cause.** Handovers are not signed, and a station believed any one answer.

**Fix.** A handover, and that a superseded list was in force, count only if most of the list state them. Signatures would have changed the format, and a hostile majority of a list can hide any token anyway.

**Test.** `TestOneWitnessOfAListCannotInventAHandover`.

**Cost.** A station fences if the old witnesses are gone and it reaches only one of the new ones that have recorded the handover.
