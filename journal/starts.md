# Starts without sessions

## Problem

A start needs the chain head, the time, a registration, the heads and a checkpoint from the witnesses. Each witness spent a session on each station:
1.9 ms of CPU, at a cap of 310 handshakes a second. In a restart of 60,000 stations, the wait for the registration timed out at 99% of them (simulated, 4abc533).

## Roofline

A witness has one core and an uplink of 20 Mbit/s. At 20% loss it sends 1.25 answers for each of a station's two exchanges. The rows are calculated, for 60,000 stations, with 70 µs for a signature check and 22 µs for a signature.

| The answer is authenticated by | Bytes for each station | Uplink | Public-key work | A forged request gets |
|---|---:|---:|---:|---|
| A signature of its own | 320 | 7.7 s | 7.5 s | an answer, since a read is anonymous |
| One signature over a Merkle tree of 16, as in Roughtime | 480 | 11.5 s | 4.4 s | the same |
| **A MAC under the key that the two link keys agree on** | 200 | 4.8 s | 4.2 s, and 8.4 s after the witness's own restart | nothing but a rate-limited hint of 14 bytes |

The design proposed the tree. But the uplink binds before the CPU does, and a path costs more of it than the tree saves of the CPU. Only the MAC was built.
It also authenticates the request, so a flood cannot claim priority, take a queue slot or name a witness. Its price is one key for each station, and that relays cannot merge requests, which the measurements did not need.
The remaining public-key work is the check of each token's signature. The disk takes 300 bytes for each station, in at most 50 syncs a second, and never binds.

Checking a token only when it is stated would halve the CPU time. It was not done: a stolen unit could then replace the evidence of its serial number with a token that nobody can verify.

## What each change gained

Simulated: `fleet-restart` with 3,000 stations, and witnesses with a twentieth of the CPU and of both link rates. Each row adds to the one before it, on one seed.

| Change | Timeouts | Confirmed on LTE-M, median / 99%, s |
|---|---:|---|
| Datagrams, a queue and busy answers | 1,705 | 11.8 / over 22 |
| No checkpoint query while the start asks for one; a visit only after 12 silent datagrams, not 6 | 20 | 9.0 / over 22 |
| A witness's certificate by datagram, not by a visit | 0 | 10.7 / 15.2 |
| No query for addresses while the witnesses are busy; tokens only to a bare majority of busy witnesses | 1 | 11.6 / 16.5 |
| Stores before reads, 70% of the uplink for answers in place of 60%, and half as many busy answers | 0 | 7.7 / 13.5 |

- The first row failed on the witness's *downlink*. Stations that got no answer dialed, a relay repeats its initiation every 90 ms, and that displaced more requests. Every fallback to a session needs a reason other than silence under load.
- The fourth row gained nothing that this run can show. The guess was that the CPU bound. In fact the reads filled the uplink first, and the stores the CPU afterwards. The last row overlaps the two.
- One datagram for each backoff of 20 s lost what a handshake's retransmissions had given: an order was 11 s late after a partition. Up to three copies now precede a long backoff.

At full size, the protocol of the third row, with the pause of the address queries, had 19 timeouts and no miss. It confirmed 99% within 15.3 to 17.5 s on LTE-M or faster. The last row was not run at full size.

A real witness spends 0.17 to 0.20 ms on a known station, against 1.9 ms before. About half of that is the token's signature. The last 1% of 60,000 starts take another 6 s, in which the stations only repeat lost exchanges.
After its own restart it needs 0.3 ms. Deriving the keys of the stored tokens while idle, or saving them, would remove that; neither is done.

## An ephemeral key for the answers

With a MAC from the two link keys alone, [a copy of a station's key answered as its witnesses](review-of-the-start-exchange.md#k120). The figures above are from before this change.
A station now generates one X25519 key for each start. Its agreement with the witness's link key enters the key of the answers, as `es` does in Noise.

- A request keeps the static key, so a forged one still costs one MAC. The witness does the new agreement only for an authentic request, in its queue, and caches it for the rest of that start.
- A delay keeps the static key too, since a busy witness sends it without a public-key operation. So it can be forged with the station's key. It only prolongs a wait, and no longer identifies or pins a witness.
- Replays of two starts in turn cost an agreement each, within the device's 4 datagrams a second.
- The key fits the padding of a plain read, of 80 bytes. A store grows from 116 to 148 bytes, and a request with a certificate by up to 32. Answers keep their size.
- The key comes from a generator that is seeded with the bytes that were the cookie key, so no other random draw moves. The simulator counts its generation as one handshake of the station.

It costs a witness one key agreement for each start, about 0.1 ms. These are `BenchmarkStarts` on real processes, one run each on a busy machine:

| 60,000 starts | CPU for each, ms: before / after | 99%, s | Last, s |
|---|---|---|---|
| of known stations | 0.19 / 0.29 | 13.9 / 18.5 | 21.0 / 25.2 |
| after the witness's own restart | 0.38 / 0.42 | 34.0 / 29.4 | 39.8 / 35.5 |
| of new devices | 0.42 / 0.54 | 26.3 / 33.4 | 32.4 / 41.9 |

The second row's earlier figures are an outlier: two other runs took 0.29 to 0.30 ms, and 25.4 to 27.9 s for the last. `fleet-restart` was not run again.

The larger requests flip one seed each of two peer tests. So do 32 bytes of padding without the key, and both tests failed as often before (simulated):

| Test | Failing seeds before | After |
|---|---:|---:|
| CatchUpFetchesOwnOrdersFirst | 20 of 60 | 22 of 60 |
| SlowStationReplacesDeadStandbyWitnessesAfterAnOrder | 4 of 100 | 4 of 100 |

## Heads

Equal digests replace the comparison of a routine start, and close a fence. Asking by digest alone would hold every setpoint until the whole catch-up has ended, which takes hours on UHF.
So a witness invites lists up to a tenth of its uplink and always for slow stations, and defers the rest to their neighbors. It caches the heads without a target by the set of orders before the fence time, which the stations of a mass recovery share.

## Witnesses that resume from their shutdown

A witness states how long it has run with a clock that nothing synchronizes. If all that agree have started after the station did, the station's own clock dates its start, if that is later.
A wiped station with a fast clock then fences, and reports, the commands until that time. The rule ends at a lead of 30 days, so a clock that is wrong by a year is still outvoted.

## Found on the way

- A datagram brought the time one round trip before a link brought the rotation that it announced. A wiped station ran an order of removed keys in between, on 1 of 3 seeds. An answer now counts only with its rotations.
- A witness that had just copied the fleet's heads named old ones in its checkpoint. A station refuses those of other targets, so it was not current until the next order.
- An audit that used a visit of the overlay was lost when that visit ended, and the next one came up to 90 minutes later.
- The scope of a routine comparison passes over the whole window. Computing it at each timer was 11% of the full-size simulation.
