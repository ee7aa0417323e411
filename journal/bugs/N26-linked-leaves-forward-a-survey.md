# N26: a leaf with another leaf as its neighbor spends tens of kilobytes on a survey

- **Found by** the short form of `TestSurveyNamesExactlyTheCutOffStations`, after unrelated changes of timing. All figures are simulated.
- **Symptom.** 2 of 58 leaves used 16 and 19 kB instead of under 2. The report was right.
- **Cause.** `isForwarder` is true beside any responsive neighbor that is not a relay, since that one may have no other path. One of the two had chosen the other 27 s after its start, when the relays were full.
  It marked the link for replacement at 54 s, but closed it only when all its slots were full, at 322 s.
- **Wrong guess.** It was first taken for [N23](N23-leaf-forwards-survey-after-a-race.md), until an independent reader (a model) asked for the trace.
- **Fix.** A leaf closes such a link at once if relays fill most of its slots, the link has offered nothing, and a bootstrap peer has answered since it opened. Without that answer, the link may be a site's only path.
  A leaf still forwards beside a leaf that is pinned, on its LAN, or short of relays.
- **Test.** `TestSurveyNamesExactlyTheCutOffStations` is strict again, and its short form fails without the fix.
