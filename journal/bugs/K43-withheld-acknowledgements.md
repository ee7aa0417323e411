# K43: a neighbor could make a peer repeat messages without end

- **Found by** a model's reading of the code (`specification-review.md`).
- **Symptom.** In virtual time, a neighbor that acknowledged only empty packets turned 12 kB of control messages into 735 kbit/s, for as long as it went on.
- **Cause.** Such losses are no timeouts, so neither the backoff nor the limit on timeouts applied.
- **Fix.** The 60th loss of one frame closes the link. In the test that ends it after 0.8 MB.
- **Test.** `TestNeighborThatAcknowledgesOnlyEmptyPacketsCannotKeepTheUplinkBusy`.
- **Regression.** On real processes behind a policer of 50 kbit/s, that limit closed honest links within 2 s, and the station redialed without end. Requiring
  10 s of losses only delayed that. From its 12th loss on, a frame now waits 400 ms for each repetition, and a link stays open while such frames
  arrive. `TestLinkSurvivesAPolicerFarBelowItsEstimatedRate` fails without that.
- **Cost.** A neighbor that acknowledges one such frame every 10 s can still have the others repeated every 400 ms.
- **Second case.** Each reconnection gave a client 128 KiB more at live priority. What it has drawn now outlasts its link.
  `TestReconnectingDoesNotRenewLiveCredit` fails without that.
