# K51: an order that is published on UHF takes over 30 s to reach a relay

- **Found by** the promise check; an independent tester (a model) reproduced it on real processes.
- **Symptom.** Six UHF peers restart and publish 4 KiB each, and most relays restart 2 s later. On real processes, 14 of 72 orders took 30 to 44 s.
- **Causes,** from two simulated traces:
  1. Relays presume that every neighbor holds a missing body. Their requests for the other publishers' bodies fill the room that they allow a slow source.
     One publisher got the first request for its own body after 12 s.
  2. A relay that has the header from another relay selects pieces of 1,100 bytes for that link. The publisher sends each in three fragments, which all arrive 51% of the time.
  3. Handshakes and envelopes for restarted relays compete for the uplink, which then carried about one piece of 468 bytes in 1.5 s.
  4. After a restart, the publication itself was stored only after 3 to 7 s.
- **State.** Open. None of these attempts was kept. The figures are for the latest order of each simulated seed.

| Attempt | Mean, s | Late seeds of 64 | Why it was dropped |
|---|---|---|---|
| None | 27.4 | 18 | |
| A: no presumed request to a slow peer | 24.0 | 7 | If its offers are lost and a relay withholds the body, that takes 19 to 41 s instead of 5 or 6. `TestRelayGetsAWithheldBodyFromASlowPeerWhoseOffersWereLost` now guards this |
| A, and compact pieces when the publisher is asked | 23.3 | 6 | Within the spread of A |
| Asking the only whole holder first | 26.6 | 15 | Within the spread |
| B: one presumed request at a time | 25.4 | 11 | On 128 fresh seeds, 14 were late instead of 43. But on real processes, 24 of 90 orders were late, which is no gain |

So the simulated fleet lacks something that decides on real processes. Trace those next.

- **Test.** `TestOrderPublishedOnUHFReachesWiredPeersInTime`.

## A small order behind bodies

In [a simulated schedule](bug-K77-K51-excluded-schedules.md), an order of 512 bytes was 82 s late. Its envelope was queued for one relay at catch-up priority,
behind live pieces, and `admitUpload` refused every live request while that copy was pending. If only copies of at least the request's priority count,
the first relays have that order after 21 s (at a9935ea). The test is `TestQueuedCatchUpEnvelopeBlocksNoLiveRequest`.
That part is fixed. It costs at most one further queued copy of the envelope.

Seed 27 of `TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder` then failed: a wiped NB-IoT peer waited 10 s for chain heads, and its order needed 15 s more to reach a relay.
The trace showed two further defects, which are fixed:

- A queued push, which yields to every other order and expired unsent, made the publisher refuse requests. `TestQueuedPushBlocksNoRequest` fails without the fix. Alone, it did not cure the seed.
- A measurement of the uplink blocked it for over 3 s. A slow peer now postpones that while no relay has its publication. That seed is the test.

Of 400 other seeds, 23 failed before these changes and 21 after them, which is within the spread.
