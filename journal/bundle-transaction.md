# A bundle is one transaction

**Problem.** `courier apply` published a bundle's records one batch at a time, while consumers and neighbors acted on each.
Three fixes (B1414, B2401, B2705) looked for a sequence in which every prefix is harmless. An independent tester (a model) then found six wrong actions on real processes (B3101 to B3103, B3110, B3112, B3114), of which the last of those fixes had caused three.
No such sequence exists: the right one depends on each consumer's fence and each neighbor's groups, and a supplement must precede the order that it adopts, but follow that order's cancellation, which may need the same rotation.

| Option | Result |
|---|---|
| A better sequence | Refuted above. |
| The courier opens and closes a hold | Not built. After a killed courier, a timeout releases a part, and no timeout holds the station until the next visit. |
| One append for all orders | Not built. The chain, the pages and the log are separate files, and a bundle has up to 256 MiB. |
| Drop all outgoing packets meanwhile | Not built. After a restart, the start's wait could end without the witnesses' answer although they are reachable. |
| **The daemon stages the bundle and finishes it by itself** | Chosen. All six scripts pass, and so do those of the earlier bundle bugs. On real processes, `SIGKILL` of the station after 101 of 1,003 orders, or of the courier after 51, ended with all stored and no wrong action (one run each). |

**Design.** `POST /v1/courier/bundle` streams the bundle to `store/bundle.new`, checks its syntax, syncs it and renames it. That file is the commit record.
While it exists, the core reports the wait of a start, which actuators, observers, handout checks and the system actuator already obey. It serves no heads, drops messages that reveal an order or the chain, and broadcasts nothing in a cell.
The daemon stores the records, removes the file and ends the hold. A start that finds the file does the same. Certificates are decided before the consumers wake.
Links that lost a message about an order get new offers and a digest. Those that lost one about the chain are closed, since only a handshake repeats that.

A refused order is a verdict, and omits the dependent orders of its subject as before. Any other error is retried every 5 s, and reported as `bundle_incomplete`.

**Cost.** The disk needs room for a second copy of the bundle. While a connected peer stores one, its consumers and its relaying pause. A new `courier apply` refuses a daemon of an earlier release.
The courier of an earlier release still works with a new daemon, with its old faults. The courier still ends the wait of a join, so after a crash that takes a second `apply`.

**Tests.** `bundle_test.go` in `internal/protocol/peer` and `internal/node/daemon`.
