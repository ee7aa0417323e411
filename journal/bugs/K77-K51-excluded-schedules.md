# K77 and K51: the simulator's checker and generator excluded some failures

**Source:** [the checker's rules](../checker-rules.md) and [the consumer checks](../consumer-checks.md).

`internal/lab/faults/unrestricted_test.go` runs the excluded schedules again. A violation of safety fails it, and none occurred. Missed deadlines are expected failures.

| Schedules (simulated, at 7dec72e) | Seeds with misses | Cause |
|---|---|---|
| An empty disk while no bootstrap peer is reachable | 1 of 22 | The disk has no other address, so the peer waits to be dialed (K77) |
| An order at a peer that is cut off from its rotation | 1 of 85 | The peer cannot verify the order, and refuses it (K77) |
| Orders of 4 KiB that enter at slow peers | 4 of 6 | Not found (K51). Fast peers were up to 166 s late; in a later run, an order of 512 bytes was 82 s late |

A trace of that order (seed 1, peer 15, order 56) shows its envelope queued for three neighbors within 10 s, and requested again and again.
Three bodies of 4 KiB from the same UHF peer arrived before it, one of them published 18 s later. No fix was tried.

The checker now owes a command from 5 s after a new log began, as the manual does, and no longer from 10 s.

**Not changed.** A command that arrives in the 5 further minutes already fails the run as a miss. Promise 5 allows the refusal of an
unsealed order. The exemptions for K3 and K12 stay, and each of those bugs has a deterministic expected failure in `internal/protocol/peer`.

## Why it stays open

Proof: for K77, each of the two cases has a history that the peer cannot tell from it, and that demands another action.

- An empty disk holds only the enrolled addresses. While none answers, the station's input is the same wherever the other peers are, so it cannot know whom to dial (K33).
  Others can dial it only if they know it and no NAT is in the way, which no protocol can ensure for a new device.
- Without the rotation, an order of the new generation has signatures of unknown keys, exactly like a forgery. The peer must deliver and relay no forgery, so it can do neither.
  It waits 30 s for the rotation, and then tells the operator that it has refused the order.

K51 has [its own entry](K51-order-stays-at-slow-publisher.md).
