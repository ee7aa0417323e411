# A mass recovery stalled at saturated witnesses

**Found** by an independent tester (a model), on real processes of 29166018. 300 wiped stations returned to witnesses with 2% of a core, and none recovered for minutes. The witnesses also saved an uplink of 298 kbit/s instead of 20,000.

**Cause.** A witness admitted every link, and then lost most packets of each. The stations repeated those, and dialed again. The backlog in the socket looked like a queue of the access link.

**Fix.** Dials state whether they can wait. An overloaded witness admits those at a rate that follows its socket, relays first, and the others back off. A backlog lowers no estimate. See [saturated witnesses](../saturated-witnesses.md).

**Test.** `TestSaturatedWitnessesServeAMassRecoveryAtTheirRate`, `TestOverloadedResponderDefersDialsByPriorityUntilItRecovers`, `TestLastingOverloadAdmitsRelaysBeforeLeavesAndNeverStops`, `TestInitiationsThatNeverCompleteTakeNothingFromTheAdmissions`, `TestBacklogInTheSocketLowersNoRate`.

**Cost.** For up to 12 s after an overload, a starting station may be told to dial again. Stations of earlier releases are never deferred.
