# K56, K57: orders are late after a fade

- **Found by** the developers (models), in simulations; [rate-lower-bounds.md](../rate-lower-bounds.md) and [link-acceptance.md](../link-acceptance.md) have the causes and the earlier attempts.
- **Symptom.** At a9935ea, 9 public relays that fade from 4G to UHF miss 19 to 27 deadlines on each of 4 seeds (K56). A fade into a buffer of 25 s just after the start makes one small order late on 2 of 30 seeds (K57). Both are simulated.
- **Tests.** `TestPublicRelayMeetsDeadlinesAfterAFade`, `TestFadeIntoADeepBufferJustAfterAStartDelaysNoOrder`.
- **Cause of K56** (one trace). The faded downlink is full for a minute. Packets of former neighbors and offers fill much of it, and the peer measured its rates
  every 10 to 20 s. The MTU also falls to 576, which took 33 s to find; with an unchanged MTU, 20 seeds have 102 misses instead of 428.
- **Fix, in part.** After its first train, a faded slow link postpones trains while it is busy, unless packets arrive too fast for its estimate. On 60 seeds, the misses
  fell from 1,369 to 830 (simulated). The end of a fade of the uplink alone can now show later. Test: `TestFadedPeerPostponesTrainsDuringABurst`.
- **Cause of K57** (one trace; 7 of 200 seeds miss). An uplink train of 48 KiB leaves as the link fades, and blocks it for 8 s. The requests wait behind it,
  and the responses to their repetitions then fill the downlink's buffer for 20 s.

## Why it stays open

Failed attempt: using the base MTU after a fade to under a quarter, until the next measurement. It cut K56 from 428 to 216 misses on 20 seeds, but every seed still failed.
It also hit wired peers that took a neighbor's longer route for a fade, which failed `TestFirstVisitBecomesAStandbyLinkWithoutAHandshake`, so it was reverted.
Together with the postponed trains, it left K57 within the spread: 5 misses instead of 8 on 200 seeds. [link-acceptance.md](../link-acceptance.md#requests-in-the-faded-uplink) has three more attempts at K57, on 600 seeds.

## Late offers

Since the fix of [N5](N5-order-stays-at-leaf.md), a leaf offers each order to the relays that have not offered it. A faded relay closes its leaves' links, but those closes wait in its uplink's queue of 6 s.
Meanwhile each leaf sees a silent relay, and sends and retransmits offers into the faded downlink. In a reduced `fading-links`, LTE-M and weak 4G leaves sent a faded relay 10.2 kB in 30 s, against 4.2 kB at f9d45ab.

At full size on seed 1, the order of 64 KiB took the 81 faded relays 26.3 s on average, and 12 missed the deadline of 31.6 s. Without any late offer it took 22.7 s, and 3 missed it.
The standard errors are 0.5 and 0.4 s (simulated, one run each, with the fix of N71). Those offers stay, since a leaf may be a relay's only path.

Failed attempt: no further late offer on a link while one is unacknowledged. That cut the 10.2 kB to 8.2 kB, and left the mean latency of that order at 20.2 s in the reduced fleet, so it was not kept or run at full size.
