# One neighbor's false clock closed all links of a settled station

**Found** by a developer (a model), while tracing the misses of fleet D in [slow restarts](../slow-restarts.md). All figures are simulated.

**How it showed.** A UHF station's last earlier link closed, so it probed its neighbors' clocks. A liar answered, and the station closed ten links. Its next link opened 15 s later, and it missed 36 small orders (seed 4, peer 132). Peer 103 in seed 1 missed 26 in the same way.

**Cause.** The fix of B1706 ends the sessions of a resumed snapshot, which would repeat their nonces. It trusted any neighbor's clock as it trusts the device's own.

**Fix.** After a neighbor's claim, the earlier sessions are suspended: they receive and queue, but encrypt nothing. So the use of their nonces ends at the same event as before.
They continue once a majority of the witnesses have stated a time that agrees with the earlier known time. They are discarded when one witness is ahead too, at a further step, or after 10 s without a further agreeing witness.
Links to witnesses are still discarded at once, since the questions would wait in them. So are all links where the questions need them: in a radio cell, and where neighbors serve as witnesses.

| option | result |
|---|---|
| Keep each session that has been heard since the claiming link opened | Not built. A rolled-back session still decrypts the packets of a remote peer that has kept it, or that was resumed too. It also saves no idle link. |
| Discard only after a witness confirms the gap | Not built. It would repeat nonces for one more round trip, or for good without witnesses. |
| Take the verdict from the samples of the known time | The suspension of peer 132 timed out. A round takes no further samples once it is complete, which can be before a majority has answered. |
| A fixed timeout of 10 s | Peer 132 needed 8.4 s for five of eight witnesses, so each agreeing witness restarts the timeout. |

**Results.** The drill has only a few claims, so a patched build forced one on 40 slow stations of that fleet, during 70 orders of up to 4 KiB without the other events.

| missed orders, seeds 1 to 3 | discarded | suspended |
|---|---|---|
| small | 115, 119, 224 | **6, 2, 19** |
| large | 87, 43, 84 | 74, 21, 64 |

All 120 suspensions ended with the sessions kept, after 4.6 s in the median and 8.8 s at most.

The unpatched drill did not improve overall. Seed 4 misses 23 small orders instead of 37, but **seed 1 misses 90 instead of 51**. Seeds 2 and 3 were not rerun.
In seed 1, peer 103 keeps its links after 3.6 s, and is then late for about 60 orders instead of 26. Its start coincides with a rotation. From 50 to 70 s its downlink is full, of the start, the forgers' initiations and 5 kB of chain parts from its many links, for 1 kB of records.
Another station, which received no false clock and was not traced, is late for 20 instead of 2.

**Tests.** `TestFalseClockOfANeighborClosesNoLinkToAnother` fails without the fix. `TestGapThatTheWitnessesConfirmDiscardsTheSessionsWithoutAPacket` and `TestMinorityOfTheWitnessesRefutesNoGap` guard the nonces, and fail if a suspended session sends, or if its verdict is weakened.

**Cost.** A false clock still costs a start, and a few seconds in which the station requests nothing. If no witness answers, the links are still lost, and their replacement begins 10 s later than before; that also applies to a real snapshot.
A real snapshot accepts packets on its earlier sessions until the verdict. If a majority of its witnesses were resumed with it, they refute a true claim, and its sessions with other resumed machines continue.
No format or message changes.
