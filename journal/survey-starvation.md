# Receipts that never left their station

**Problem.** On `basin-flood`'s fleet at scale 0.008, with one order, 8 of 16 seeds had a leaf above 2 kB, and 2 had a station wrongly unconfirmed. All figures are simulated.

**Cause.** The guesses were measured roles and dormant links, and both were wrong. In the traced case, two `leech` neighbors kept an NB-IoT leaf's uplink full with
requests. Priorities are strict and surveys had the lowest, so the leaf's answers stayed queued. Receipts can be routed around a busy forwarder, but not around
their own station. So a reply to a poll now has the priority of an envelope.

Traces of the remaining costly leaves gave smaller causes:

- After seven copies a leaf fell silent, and paid for 30 s of polls. It now goes on with single copies.
- A threshold on the offer rate told nothing after one order, and after four losses ranked silent neighbors above honest ones.
- A poll waited 20 s on an unresponsive link, and was then answered.
- A station with one honest neighbor lost all four copies to it. Repeated urgent polls now get extra copies.

| Variant | Seeds of `TestLeavesAmongDroppersSpendUnderTwoKilobytes` | Leaves at 2 kB or more |
|---|---|---|
| Cost linear in the offer rate, bursts of three | 250 | 4 |
| No third copy to a much worse neighbor | 250 | 1 |
| The same with a poll window of 22 s, or with a shorter pause between bursts (both dropped) | 250 | 1 each |
| The second row, with expiring polls | 1,000 | 9 |
| Cost logarithmic in the offer rate, and extra urgent copies (current) | 1,000 | 0 |

The runs of 250 seeds are too small to tell variants apart, except by the mean: the second row lowers it from 618 to 484 bytes. The preference for bootstrap peers
was not measured separately. `TestReceiptsRouteAroundHostileRelays` went from 1 failure in 300 seeds to none in 1,500.

**What remains.** The overlay sometimes keeps a link between two leaves that both have many relays. Both then act as forwarders, for over 20 kB. Neither can tell that the other
does not depend on it, and a wrong report costs more than the bytes. Chance remains too: one traced leaf lost seven copies in a row.
Of 42 fresh seeds (301 to 342), none had a wrong report. One had leaves above 2 kB: such a pair, and one at 2.1 kB.
