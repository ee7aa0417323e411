# A refused order omitted a command for a disjoint group

**Found by** an independent tester (a model).

**Symptom.** `publish --roster NORTH SOUTH` omitted the valid SOUTH because NORTH lacked a signature.

**Cause.** `DependsOn` had no roster, so any two groups could overlap.

**Fix.** `publish` and the console pass their roster.

**Test.** `TestPublishOmitsNoOrderOfAGroupThatTheRosterShowsAsDisjoint`, `TestRefusedOrderOmitsNoOrderOfADisjointGroup`.

**Cost.** None.
