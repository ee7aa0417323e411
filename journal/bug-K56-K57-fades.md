# K56, K57: orders are late after a fade

- **Found by** the developers (models), in simulations; [rate-lower-bounds.md](rate-lower-bounds.md) and [link-acceptance.md](link-acceptance.md) have the causes and the earlier attempts.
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
Together with the postponed trains, it left K57 within the spread: 5 misses instead of 8 on 200 seeds. [link-acceptance.md](link-acceptance.md#requests-in-the-faded-uplink) has three more attempts at K57, on 600 seeds.
