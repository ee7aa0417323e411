# N43: requests for headers filled the uplink of a slow publisher

- **Found by** the developers (models), when a change of timing failed seed 3 of `TestSlowPublisherKeepsUpWithASeriesOfOrders`.
- **Symptom.** A UHF peer published 512 bytes of one subject every 3 s. On 3 of 100 seeds, an order reached the wired relays after 22 to 43 s; on the others, within 7 s (simulated).
- **Cause.** Once one order was late, each envelope named a successor that no relay held. Every relay then requested that header from the publisher. A header is as large as its envelope,
  went ahead of all envelopes, and is not passed on, so the backlog grew.
- **Fix.** A slow peer answers such a request of a relay with the envelope itself, while no relay holds that order. The three seeds now take 11 to 19 s.
- **Test.** That test, whose seed 3 fails without the fix.
- **Wrong guess.** Sending headers at the priority of envelopes made it worse: 30 and 49 s instead of 22 and 36 s.
- **Cost.** None was measured.
