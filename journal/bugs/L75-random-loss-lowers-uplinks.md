# L75: heavy random loss counted as an overloaded uplink

**Found by** an independent tester (a model) of the measurement fixes, on real processes.

**Symptom.** 10 peers lost 60% of all packets at random while 25 orders of 32 KiB were published. Hubs of 20 Mbit/s showed 10 to 200 kbit/s. In five runs, 585 of 1,125 deliveries took over 30 s, against 194 at ff4ce500.

**Cause.** A regression of the fade fix for [K29](K29-uplink-under-jitter.md) in 1809edb8. `isDroppedByOverload` let a train without an echo refute the uplink rate at any loss above 55%, also at random loss.

**Fix.** An overloaded uplink drops packets in one direction, and random loss in both. Such a train now counts only if the downlink delivers over twice the uplink's share of packets.

| simulated | 1809edb8 | without `verifyOtherDirection` | without `isDroppedByOverload` | threshold of 88% | fix |
|---|---|---|---|---|---|
| wired peers of 96 that became leaves in 30 s at 60% loss | 83 | 82 | 71 | not run | 71 |
| the same at 70% | 91 | 91 | 69 | not run | 69 |
| overloaded fades that were not detected | 1 of 48 in 30 s | not run | 47 of 48 in 30 s | 2 of 3 in 60 s | 1 of 48 in 30 s |

**Real processes,** seeds 1 to 6 of the tester's case. 126, 130, 89, 73, 1 and 136 deliveries of 225 were late before the fix, and 7, 8, 35, 44, 7 and 0 with it.
The spread is wide: seeds 1 to 3 gave 50, 64 and 10 without `isDroppedByOverload`, and 5, 2 and 109 without `verifyOtherDirection`, so only the simulation separates those two.
At 20% loss, independent or in bursts of 8 packets, no peer lowered its uplink tenfold and no delivery took 1 s (one run each).
A publishing relay that faded to 200 kbit/s lowered its estimate within 10 s and settled at 291 kbit/s. Without `isDroppedByOverload`, it still showed 1,877 kbit/s after 61 s.

**Test.** `TestTrainsWithoutAnEchoDoNotLowerTheUplinkAtSymmetricLoss`.

**Cost.** By reading, a train without an echo again refutes nothing while both directions overflow alike. Random loss above 55% in the uplink alone still counts as an overload.

**What remains.** At 60% loss, 7 to 9 of the 10 peers still lower their uplink tenfold and some orders are late, as at ff4ce500: a train with too few echoes for a sample still refutes the rate.
That is beyond the promised 20% loss, so it is no known issue. In the tester's runs, no order was late at 50% loss, and orders were in time again 5 s after the loss ended.
