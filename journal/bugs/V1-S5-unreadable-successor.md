# V1, S5: a neighbor served the predecessor of an order that it could not read

**Found by** an independent tester (a model), in the design review (V1) and in the data path (S5).

**How it showed.** A station returned behind a gateway whose copy of "close" was damaged (V1) or pruned (S5), and executed "open". In V1 it was also `synchronized`.

**Cause.** The order set had one notion of "held". A failed read removed the entry, so wrappers and checkpoints forgot the order. `BuildWrapper` also left out pruned successors, because it could not prove them.

**Fix.** The index now has every known order, with `Pruned` and `Damaged` flags. Only `HeldIndex`, which reconciliation uses, omits damaged ones. That direction makes the safe view the default for every other caller.
A wrapper names readable successors if they cover the order, and otherwise all known ones. The receiver already dropped data whose successor nobody proves, so the wire protocol is unchanged, and a liar still withholds only its own copy.

Keeping the envelopes of pruned orders was considered. It changes the format, grows the permanent metadata, and does nothing for damage.

**Test.** `TestStationDoesNotActOnOrderWhoseSuccessorItsNeighborCannotRead`.

**Cost.** The predecessor reaches that station's log only once some peer proves the successor. Until then the station is not `synchronized`. A damaged log keeps a second index in memory.
