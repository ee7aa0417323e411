# K49: a third relay behind a leaf got orders minutes to days late

- **Found by** the manual, which stated it as a limit. An independent tester (a model) reproduced it among the known bugs.
- **Symptom.** The third station lacked two orders after 150 s.
- **Cause.** A leaf fed at most two subscribed relays.
- **Fix.** The limit applies only at a slow leaf, and only to relays that it does not pin.
- **Test.** `TestMeteredPeerFeedsEveryRelayBehindIt`, which fails without the fix.

## A slow leaf

- **Symptom.** Behind a peer on NB-IoT or UHF that did not pin them, a third station got orders late, a catch-up took hours, and `coverage` called the station `unconfirmed`.
- **Cause.** The first fix kept the limit and the ration there.
- **Fix.** A subscription counts at every leaf, so the limit is gone. The ration did not protect the leaf from a hostile neighbor, which can claim to be a leaf itself (K74).
- **Tests.** Three tests in `internal/protocol/peer/slow_path_test.go` failed without the fix, on each of 8 fleets. Another covers the other direction.
- **Cost.** A slow leaf uploads each order once for each subscribed relay, and forwards surveys for it. A hostile relay that subscribes can draw its quota there too (N4).
  With 12 leeches beside 10 UHF peers in a burst, each of those sent 128 kB instead of 114, and 1 of 18 seeds had a miss both before and after (simulated).
- **Not kept.** Taking a subscription alone as the reason to forward surveys. A leech then made a slow leaf spend 3,108 bytes in `TestSurveyNamesExactlyTheCutOffStations`, where 2,000 are allowed.
  The hints of leaves cover that case (`TestSurveyCrossesASlowPeerBeforeTheFirstOrderOnALink`).
