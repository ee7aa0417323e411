# E71, G75: a station behind a capped gateway ran a pruned command after a later order of its subject

**Found by** independent testers (models) of the core (E71) and of the operator's tools (G75), on real processes. The fix of [M45](M45-wiped-station-behind-capped-gateway.md) had caused it.

**Symptom.** A station missed "open" and "close", and its gateway pruned the command "open". The handler ran "close", and then "open".

**Cause.** Pruned orders came after all others, newest first and four at a time. Consumers got each group at once, although the peer knew that earlier orders would follow.

**Fix.** `reconcile/backlog.go` tracks all pruned orders that a witness lists. An order of the catch-up has `HoldBacklog` while the witness has or seeks an earlier one, for at most a minute.
A new order is never held, and ends the holds of its subject.

**Wrong guesses.** That fetching oldest first would do: an old setpoint waits for the header of its successor, which would then be last in the queue, and the orders that were never pruned would still come first. That was rejected by reading.
That a catch-up has no live orders: after an outage of 15 s, the gateway's offers were still fresh and its digest was stale, so the first version held nothing, and the tester's script still failed.
The second version failed for one of two stations. Answers now also list the orders that the gateway is fetching for another station, and a live order counts as new only by its age.
The third still failed for 4 of 16 stations. One had learned of "close" from a refused request, and had no fresh digest, so a digest now precedes such a refusal.
The fourth failed for 7 of 16: that digest waited for its retransmission, or the gateway had already fetched "close" for the other station. It now sends both messages in these cases too.
By reading, four such refusals also kept a station from asking for the orders that an answer omits. The script then passed for 20 of 20 stations.
A gateway whose uplink has just returned can briefly report no source, so the hold outlasts such a report by 10 s. Without that, a test of the sequence failed in 4 of 44 runs, and with it in none of 120.

**Tests.** `TestCommandWaitsForAnEarlierOneThatACappedGatewayHasPruned`, `TestOrderOfACatchUpIsHeldUntilTheEarlierPrunedOnesAreInTheLog` and `TestHoldForABacklogEndsEarly`.
`TestCommandsThatAGatewayHasPrunedAreReleasedInSequence` and `TestCommandThatArrivesDuringABacklogHoldPrecedesTheHeldOne` assert the sequence.

**Cost.** The orders of such a catch-up reach consumers up to a minute later, and `current` fails meanwhile. A witness can cause that delay at will, but not for new orders.
The command still runs last, and is reported, if the later order has waited for a minute, the station has restarted, a new order of the subject has arrived, or the later order came before any listing of a pruned one: that is [U12](U12-catch-up-reverses-orders.md).
The last case showed for 1 of 6 stations in later runs of the script. The hold caused [M71 to M73](M71-backlog-hold-outlasts-its-use.md), and now ends early in those cases too.
