# Review of the start exchange

An independent reading of [starts without sessions](starts.md), and a check of the tests that changed with it. All figures are simulated.

## Construction

| Question | Verdict |
|---|---|
| Standard primitives | Yes: `crypto/ecdh`, `crypto/hkdf`, keyed BLAKE2s-128 of `x/crypto`, and a constant-time comparison. |
| Separate from the handshake | Yes. Noise IX never combines the two static keys, and the HKDF has its own label and the network as salt. |
| Directions | Separate. The key names the asker's certificate, and the kind is the first byte under the MAC. |
| Low-order points | Refused by `crypto/ecdh` at both ends. That had no test, and now has one. |
| Coverage | The MAC covers every byte and the whole nonce. The station reads the question from its own copy. An escalation has no MAC, needs the 32-bit tag, and leads only to a certificate check or a link. |
| Replayed answers | A final answer counts once. Each process seeds its nonces from the kernel, so a disk image repeats none. A machine resumed with its memory and its clocks can (K90). **A delay counted repeatedly: fixed.** |
| Replayed requests | **They prevented a registration: fixed.** A rest remains, below. |
| Key-compromise impersonation | **New: K120, fixed since.** |
| Revoked devices | Refused at both ends, also if the request was already queued. One can still get a delay. |
| Amplification | No reply exceeds its request. A busy witness sends a delay and an answer for an authentic one, which is about 1.5 times its bytes on the wire (calculated). |
| Secrecy | Less than before. Both messages are cleartext, and any peer gives its certificate to a holder of the genesis record. |

### Fixed

- A request has no freshness, so anybody who has captured one can replay it from any address. That used up the station's 4 datagrams a second, and the witness silently dropped the real ones. It now escalates, so the station opens a link.
- That alone did not help: a replayed store also used up the budget of stores, which links share. The table now charges only a token that it would store.
- Each copy of an answer with a delay postponed the next request and reset the count of silences. One lost answer then left the station unconfirmed for as long as the copies came. A delay now counts once.

By reading, and without a test: a replay can still replace the station's queued request at a *busy* witness, and a replayed digest takes invitations, which defers other stations to their neighbors. Both cost time only.

### K120

Both ends can compute a MAC. So the holder of a copy of a station's key, who could read its requests, answered as each of its witnesses. A session needs the witness's own key.
The registration relies on that: with all witnesses hidden, a restored station ran its command once, and with such answers twice, on 3 of 3 seeds. The time, the chain head and the verdict on the heads rest on the same MAC.
Orders, tokens and checkpoint proofs have signatures, so the effect stays at that station. A witness's stolen key likewise poses as any station toward that witness, but stores no token.

The remedy is an ephemeral key of the station for each start, whose agreement with the witness's link key enters the answer's key, as in Noise K or KK. It is [built](starts.md#an-ephemeral-key-for-the-answers).

## Changed tests

Before is 4a743a21^, and after is 4a743a21.

| Test | Failures of the original bound, before / after | Verdict |
|---|---|---|
| LeafWithOneNeighborReports | 41 / 73 of 6,000; at most 38 / 53 s | **The product got worse,** and was already late at times. A late seed is now the expected failure K121, and over 3 of 200 still fail. The median is 10 s in both. The cause is not established: the links' mean round-trip estimate rose from 189 to 217 ms, and their loss estimate did not change. |
| RequestedOrderOvertakes | 1 / 1 of 700 | Seed 1 became that one. But 60 s was too loose, since the slowest run takes 39 s and the median 24 s. Now 40 s on each of 9 seeds, and a median of 30 s. The unchanged check of the order's index fails on 3 / 7 other seeds. |
| IdleHourFits | History adds 2.4 / 3.5% to the mean of 16 seeds | Within the spread between seeds. The lowest of three runs against a single one favored passing. Now the means of the same three seeds, at the original 10%. |
| BurstsCrossASlowGateway | 16 / 17 of 120 on NB-IoT; at most 72 / 55 s | Accepted as Y41. The sweep omitted the test's 30 earlier orders. |
| InventedClaims | Cap: 0 / 0 of 60. Under 2%: 7 / 9 | Accepted. The cap now covers three seeds, and the lower bound only shows that the attack ran. |
| TimelineAttributes | 6 / 8 of 40; with the longer warm-up 0 / 0 | Accepted. It tests the instrument, and its bound is unchanged. |
| ReplaysCauseNoDelivery | not measured | Accepted by reading: the count of checks of orders is still exact. |
| YearOfOrdersKeepsMemoryFlat (69f8ea47) | 106 B for each order before, 139 after, and 1 with `Forget`; one seed | Accepted: the daemon calls `Forget`, and the test fails without it. But a retained entry costs 33 B more, and nothing bounded that any longer. `TestEntrySizeIsLimited` now bounds its structure. |

## Two tests that the ephemeral key changed

Its 32 bytes moved two seeded tests across their limits. Both already failed on other seeds without it: `TestCatchUpFetchesOwnOrdersFirst` on 20 of 60 (22 with it),
and `TestSlowStationReplacesDeadStandbyWitnessesAfterAnOrder` on 4 of 100 (4 with it). So each had hidden a bug, and these are now K122 and K123. Neither cause is traced.
The original limits mark the known issues, and both tests also gained a wider limit that no seed may exceed. Nobody has checked these two changes independently.
