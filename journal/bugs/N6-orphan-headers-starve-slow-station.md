# N6: headers without bodies starved a station on a slower link

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** After a publisher had failed with 50 orders of 64 KiB, a station with 300 kbit/s got a new order of 4,000 bytes after 93 to 162 s.
- **Cause.** The older bodies kept their rank however often they failed, and their unanswered requests held all credit.
- **Fix.** That of [N1](N1-orphan-headers-block-bodies.md). Stalled bodies are requested last, and one at a time. A neighbor that has not
  claimed the whole body loses no score for not serving it.
- **Test.** `TestHeadersWithoutBodiesStarveNoSlowerStation`, which fails without the fix.
