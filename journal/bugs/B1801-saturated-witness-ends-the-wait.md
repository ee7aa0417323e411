# A saturated witness counted as a silent one

**Found** by an independent tester (a model), on real processes of 29166018. With 2% of a core for each witness, 21 of 60 restored stations ran an old setpoint after a later command.

**Cause.** The witness counted only its own queue, and its backlog was in the socket. A station also discarded the answers to all but its last 8 requests.

**Fix.** The daemon passes each datagram's age and the socket's drops (`SO_RXQ_OVFL`) to the server of starts, which then says that it is busy. It also discards datagrams that have waited for seconds, so that this answer comes in time. A station accepts late answers, and takes one as the same statement, since a witness of the earlier release makes none. A setpoint that may predate the start then waits for the confirmation, up to 100 s. See [busy witnesses](../busy-witnesses.md).

**Test.** `TestOverloadedWitnessAnswersBeforeTheWaitOfAStartEnds`, `TestLateAnswersOfAWitnessProlongTheWait`, `TestBusyWitnessSaysSoBeforeItEscalatesALargeAnswer`, `TestRestoredStationRepeatsNoSetpointWhileItsWitnessesAreBusy`, `TestWitnessThatDefersForGoodHoldsOnlyOldOrdersWithinTheLimit`, `TestBacklogOrDropInTheSocketMakesAWitnessBusy`, `TestFirstDatagramAfterAnOverflowReportsTheDrop`.

**Cost.** A setpoint that was issued while a station was off can be 100 s late instead of 10 to 25 s.
