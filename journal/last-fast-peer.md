# The last peer on a fast link

**Problem.** In `basin-flood`, the last small order took 7.0 s on LTE-M and 2.9 s on 4G, against limits of 0.7 and 0.2 s. All figures are simulated, at 20% loss.

## Dormant links

After two idle minutes, a metered peer kept the NAT mappings of only the six links that had offered most orders. Before any order, that is a random choice. With 30% hostile neighbors, about one peer in 1,400 keeps no honest link (calculated), and hears of the first order only from a checkpoint.

The fleet is `basin-flood` with 3,000 LTE-M peers and its first ten orders. The idle use is that of LTE-M behind a NAT with a timeout of 25 s, in `idle-carrier-nat --scale 0.25`. With 150 s it does not change.

| Rule | Last small order on seeds 1 to 4, s | MB a month, with three orders in the hour (seeds 1, 2) | Without any order |
|---|---|---|---|
| 29166018 | 8.0, 2.9, 1.4, 1.5 | 55, 57 | 46 |
| No dormant links | 1.5, 1.4, 1.4, 1.4 | 68 | not run |
| Dormant only once two of the six have offered an order (chosen) | 1.5, 1.4, 1.4, 1.4 | 60, 60 | 60 |

The budget is 80 MB. The chosen rule costs its bytes only until the first order after a start, which in that scenario comes after a third of the run. Slow peers are exempt, since their standby links name each order.
It does not help where all six neighbors relay until the flood and then turn. Only the first alternative would, at the full cost all the time.

## The clock probe

When the last link from before a probe closes, the actuators wait up to 1 s for the newest link's clock. A peer's first links count as such, so this happens about once after each start: at 8 of 3,489 peers in six minutes, and at 81 of 545 where the hubs turn hostile.
A hostile newest link does not answer, so the wait takes its whole length.

| Option | Result |
|---|---|
| A link counts as earlier if it has overlapped with one | Repeats commands when a neighbor was resumed with the snapshot |
| No wait if the closed link was heard after the newest one had opened | Covers only a fifth of these probes: the newest link is mostly the replacement, some 300 ms old |
| Probe before the last earlier link closes | Rejected by argument: each probe lets a neighbor with a false clock cause a start |
| The probe runs, but a setpoint ends the wait if a link that has overlapped has been heard since the newest opened (chosen) | Commands wait as before |

While the earlier link lasted, setpoints from those same links did not wait either, so the chosen rule adds at most that one second to a window that was already open.

## The 2.9 s on 4G

A trace of the full run shows that the peer had verified the order after 0.13 s. For over 35 s it had got only ticks of checkpoints, which are not authenticated by the link. It wrote the order exactly 3 s after its next authenticated packet, which fits the comparison of heads after an outage.
Which two links counted as failed was not traced. That wait keeps a station that has missed a rotation from running forged orders, so it was left as it is.
