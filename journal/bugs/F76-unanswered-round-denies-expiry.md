# F76: a round without an answer made stale samples deny an expiry again

- **Found by** an independent tester (a model) of the delivery fixes, on real processes. It is the remainder of [E53](E53-unset-clock-keeps-stale-samples.md).
- **Symptom.** Two slow witnesses went down. A station without a clock handed out a command that its third witness called expired, without `expiry_unknown`.
- **Cause.** The age of the samples was measured from the start of the last round, although a round keeps the samples of the witnesses that do not answer.
- **Fix.** Each sample has its own age. The start of the round only limits how often a handout waits.
  Consumers get no estimate of the wall time while that round is unanswered. With only the first change, the stale samples dated the handout before the expiry, which ended `order_suspect` at once.
- **Test.** `TestUnansweredRoundLeavesAContestedExpiryUnknown`.
- **Cost.** Such an order is still handed out, with `expiry_unknown`, as in K11. Deliveries have no `expires_in_s` until the round ends.
