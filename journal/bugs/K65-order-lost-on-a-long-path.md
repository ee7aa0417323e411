# K65: an order that entered on a long path reached no other peer

- **Found by** the developers (models), in simulations; see [random-fleets.md](../random-fleets.md).
- **State.** It no longer shows: `faults --seed 5166` passes at a9935ea, as it has since ae02630. The cause was never found.
