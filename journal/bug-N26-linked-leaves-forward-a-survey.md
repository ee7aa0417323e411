# N26: a leaf with another leaf as its neighbor spends tens of kilobytes on a survey

- **Found by** the short form of `TestSurveyNamesExactlyTheCutOffStations`, after unrelated changes of timing. All figures are simulated.
- **Symptom.** 2 of 58 leaves used 16 and 19 kB instead of under 2. The report was right.
- **Cause.** `isForwarder` is true beside any responsive neighbor that is not a relay, since that one may have no other path. Why these two had such a neighbor was not traced.
- **Wrong guess.** It was first taken for [N23](bug-N23-leaf-forwards-survey-after-a-race.md), until an independent reader (a model) asked for the trace.
- **Test.** That test reports up to two forwarding leaves under 30 kB as this bug, in its short form only. Every other leaf above the limit still fails it.

No fix has been attempted.
