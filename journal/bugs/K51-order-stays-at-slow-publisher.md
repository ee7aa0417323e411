# K51: an order that is published on UHF takes over 30 s to reach a relay

- **Found by** the promise check; an independent tester (a model) reproduced it on real processes.
- **Symptom.** Six UHF peers restart and publish 4 KiB each, and most relays restart 2 s later. On real processes, 14 of 72 orders took 30 to 44 s.
- **Causes,** from two simulated traces:
  1. Relays presume that every neighbor holds a missing body. Their requests for the other publishers' bodies fill the room that they allow a slow source.
     One publisher got the first request for its own body after 12 s.
  2. A relay that has the header from another relay selects pieces of 1,100 bytes for that link. The publisher sends each in three fragments, and a lost one is repeated a round trip later.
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

The simulated fleet lacked two things: its links were declared, and its relays restarted before the publication was stored. See [the traces of real processes](#traces-of-real-processes).

- **Test.** `TestOrderPublishedOnUHFReachesWiredPeersInTime`.

## A small order behind bodies

In [a simulated schedule](K77-K51-excluded-schedules.md), an order of 512 bytes was 82 s late. Its envelope was queued for one relay at catch-up priority,
behind live pieces, and `admitUpload` refused every live request while that copy was pending. If only copies of at least the request's priority count,
the first relays have that order after 21 s (at a9935ea). The test is `TestQueuedCatchUpEnvelopeBlocksNoLiveRequest`.
That part is fixed. It costs at most one further queued copy of the envelope.

Seed 27 of `TestSlowLinkSchedulesAreSafeAndDelayNoSmallOrder` then failed: a wiped NB-IoT peer waited 10 s for chain heads, and its order needed 15 s more to reach a relay.
The trace showed two further defects, which are fixed:

- A queued push, which yields to every other order and expired unsent, made the publisher refuse requests. `TestQueuedPushBlocksNoRequest` fails without the fix. Alone, it did not cure the seed.
- A measurement of the uplink blocked it for over 3 s. A slow peer now postpones that while no relay has its publication. That seed is the test.

Of 400 other seeds, 23 failed before these changes and 21 after them, which is within the spread.

## Traces of real processes

They showed five defects, which are fixed. Each test fails without the fixes.

| Defect | Fix | Test |
|---|---|---|
| After a restart, every link opens behind a full modem queue, so no rate adds delay. The pacing gain ran up to 4: one peer sent 37 kbit/s into 9.6 | A slow peer with a measured uplink does not probe for more on links under a minute old | `TestFullQueueBehindANewLinkRaisesNoPacingRate` |
| Presumed requests for other bodies filled the room of a slow source for up to a minute. One witness asked for the publisher's own body, one piece at a time, after 14 s | Such a request asks for one piece, and takes no room once it is overdue | `TestPresumedRequestsLeaveRoomForTheBodyOfASlowPublisher` |
| A relay kept its upload turn after its link had closed | Only responsive links count | `TestUploadTurnEndsWithItsLink` |
| The publisher's own catch-up requests and their copies took a fifth of its uplink | No copies until a relay has the body | `TestSlowPublisherSavesItsUplinkUntilARelayHasTheBody` |
| MTU probes took 7% of it | They wait as long, like trains | `TestReservedSlowUplinkSendsNoMTUProbe` |

With undeclared links and relays that fail during the upload, the simulated latest order of a seed took 38.3 s on average. Adding the second, third and fourth fix gave 37.2, 36.1 and 32.8 s
on 32 seeds, with a standard error of about 1 s. The last gave a further 1.7 s, and the first nothing there.

**Cost.** A slow uplink that is underestimated grows only by trains in the first minute of its links. A slow publisher's catch-up loses more requests for up to 30 s.

## Why it stays open

Failed attempt: the fixes reduce the late orders, and three further changes did not remove the rest. Real processes at 20% loss, on a busy machine:

| Build | Orders over 30 s |
|---|---|
| Before | 26 of 90 |
| The five fixes | 9 of 108, the latest after 41 s |
| And compact pieces whenever a slow peer is the only holder | 19 of 72. Relays cannot share those, so each needs a whole copy |
| And proven pieces from every leaf | 16 of 72 |
| Three of the fixes, with and without a pause of the publisher's catch-up | 10 and 7 of 36 |

In the late cases that were traced, the relay with the turn had died. A round trip takes 3 to 5 s then, so the publisher sends it pieces for about 10 s before it can know.

## A second attempt

At 6362f89f with the fix for [starved sources](../starved-source.md), 5 of 18 orders took over 30 s on real processes, the latest 46 s. The link does not force that: nine pieces and the envelope
are 5.1 kB on the wire, or 5.3 s at 9.6 kbit/s and 20% loss. In a simulated trace, the publisher's downlink had a queue of 4 s from its own catch-up, its requests and acknowledgements went
ahead of its pieces, and both relays that had a turn were dead for 10 s or more before their resets came through that queue.

The figures are simulated, with undeclared links, on 24 seeds: the mean of the latest order in seconds, and the misses at the two witnesses. Nothing was kept.

| Attempt | Relays restart | No relay restarts | Why it was dropped |
|---|---|---|---|
| None | 38.5; 152 | 26.1; 6 | |
| The publisher fetches only live envelopes until a relay has the body | 37.4; 124 | 25.2; 2 | Within the spread |
| It fetches nothing | 34.4; 86 | 22.9; 0 | Its own small orders would wait for up to 30 s |
| A witness takes over the turn | 33.9; 50 | 32.6; 52 | It discards the upload so far, and gains only because the script spares the witnesses |
| No presumed request to a slow peer if another claims the body; none at all | 38.9; 150 and 38.6; 142 | 27.2; 12 and 24.5; 4 | Within the spread |
| No copies of such requests | 38.8; 138 | 26.4; 10 | Within the spread |
