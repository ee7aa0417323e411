# L9: a witness of the second release ignores a repeated `publish`

**Found by.** An independent tester (a model) of the clock and witness fixes.

**Symptom.** The call kept exiting with 4, although that witness and a second peer had the order.

**Cause.** A repeated call relies on no earlier answer (S16), and that witness answers once on each link.

**Fix.** If a witness that was still seeking a further holder leaves the repeated request unanswered for four timeouts, and at least 1 s, the peer closes that link and asks on a new one.
Trusting the earlier answer would have brought back S16, a false confirmation.

**Test.** `TestRepeatedConfirmationCountsAWitnessThatAnswersOnce` fails without the fix.

**Cost.** One handshake, and that wait.
