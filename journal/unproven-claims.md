# What one neighbor's unproven claims cost

## Problem

The first fixes for false offers were tested with one link a minute and one small order. Some older tests had also become milder in the port
to the single scheduler. An independent review restored those, read the decoders for values that carry no proof, and tested each doubtful bound.
All figures are simulated, with three honest relays and one hostile peer that dials the station.

## Results at 4841834

| Lie | Measure | Honest | With the lie |
|---|---|---|---|
| A withheld listing on a new link every 4 s; also with a false round trip, "the body is coming", or only the header | Worst catch-up of one order, 10 seeds, on 4G / LTE-M / NB-IoT | | 1.3 / 2.2 / 10.4 s |
| 25 orders offered and withheld on one link | Catch-up on NB-IoT, 10 seeds | 44 to 53 s | **149 to 172 s** on 3 seeds |
| A false head on a new link every 5 s | The same | | 96 to 115 s |
| Timestamps that feign a queue, in 15% of the downlink | The same | | 68 to 81 s |
| A random byte in every other message | The same | | 69 to 90 s |
| Four withheld listings on a new link every 4 s | Time not `synchronized`, wired / 4G / NB-IoT | 0 | **37 / 39 / 75%** |
| A stolen key draws its quota | Catch-up of its replacement | 4 s | **560 s** |
| An age of 63 s, pushed first to every relay | A small order on UHF, behind three bodies | 1.3 s | 11.2 s |
| 500 forged proofs a second | Signature checks in 2 s | | 15 |

The three bold results were defects. Orders that only the liar claimed counted as known in comparisons with honest peers. Each new link was believed
afresh. The quota was the last table that was keyed by serial number.

## Wrong guesses

- A false round trip seemed to cost 108 s. The test had raised the delay of the hostile *host*, and the station then heard nothing from its honest relays either.
  With a peer that handles its packets late instead, the cost is 1.3 s.
- Forged proofs seemed to have no limit on a fast link. They have one for each link.
- A slow neighbor draws 1.7 MB from a metered leaf. That is intended, since a leaf is a full source for other leaves, and the quota bounds it.

## Restored tests

| Test | Result at 4841834 |
|---|---|
| A silent partner is left after two timeouts; a partner that only postpones is replaced; the reason is logged without a further minute | Pass |
| One subject for all orders of the peer harness | Two tests fail on bytes: 1.98 for each byte against 1.7, and 47 envelopes against 45 |
| Replays close a UHF link, with loss during the set-up | Fails: the credit for duplicates never expires |
| `TestLiveBodyOvertakesCatchUp` on 50 other seeds | 2 fail, by 0.1 s. Catch-up refills the queue while the last piece is repeated, or a lost request holds the credit |
| Small orders below the nominal rate, on 60 seeds | 1 fails |

## Results at 7e0646a

Simulated, with the seeds of the tests in `internal/protocol/peer`.

| Test | Slowest catch-up |
|---|---|
| `TestWithheldListingDoesNotDelayCatchUp`, four tactics, on 4G / LTE-M / NB-IoT | 1.1 / 1.7 / 10.2 s |
| `TestLyingNeighborCostsNoDeadline`, four tactics, 25 orders on NB-IoT | 93 s |
