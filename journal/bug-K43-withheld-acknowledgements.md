# K43: a neighbor could make a peer repeat messages without end

- **Found by** a model's reading of the code (`specification-review.md`).
- **Symptom.** In virtual time, a neighbor that acknowledged only empty packets turned 12 kB of control messages into 735 kbit/s, for as long as it went on.
- **Cause.** Such losses are no timeouts, so neither the backoff nor the limit on timeouts applied.
- **Fix.** The 60th loss of one frame closes the link. In the test that ends it after 0.8 MB.
- **Test.** `TestNeighborThatAcknowledgesOnlyEmptyPacketsCannotKeepTheUplinkBusy`.
- **Cost.** None on a usable link. A neighbor can still multiply what it is sent by up to 60.
- **Second case.** Each reconnection gave a client 128 KiB more at live priority. What it has drawn now outlasts its link.
  `TestReconnectingDoesNotRenewLiveCredit` fails without that.
