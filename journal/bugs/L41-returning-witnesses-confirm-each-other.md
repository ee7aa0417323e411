# L41: two returning witnesses confirmed each other's stale head

- **Found by** an independent tester (a model) of the link, gateway and start changes. It was a regression of 9d45528, the fix of M24.
- **Symptom.** Two of three witnesses were suspended during a rotation, and resumed 7 s before the path to the third. Both delivered an order of the removed keys after 1 s, and a starting station ran it.
- **Cause.** A link's flag of a confirmed head had no time, and only `queryHead` cleared it. The renewal of a confirmation asked without clearing it, and the answer made the flag from before the outage look fresh.
- **Fix.** The flag counts only if the link has opened, or `queryHead` has asked, since the comparison began. That also covers a request that was in flight when the outage began.
  The packet that ends an outage is processed before the comparison begins, so a witness could also answer it with its old confirmation. It now states none from when it sees the outage. That case was found by reading; `TestResumedWitnessConfirmsNoHeadInItsFirstHandshake` shows it.
- **Test.** `TestReturningWitnessesDoNotConfirmEachOther`; its four cases with a suspension fail without the fix.
- **Cost.** One more round trip after an outage that began with a request in flight.
