# The local API on the core's actuators

## Problem

Package `delivery` decided which order a consumer gets, outside the core, through 11 callbacks and four levels of locks. With the decision in package
`actuator`, it only has to add payloads, let requests wait, and serve observers. It now has about 1,200 lines, and one lock besides the core's.

## Decisions

**Flags come from the decision.** `/v1/orders`, `/v1/events`, `/v1/current`, `/v1/heads` and the offline `log` ask `Set.AssessOrder`, which runs `DecideSubject` for a reader without a cursor.
The offline `log` builds a `Set` over the index of the disk. Reading 20,000 orders took 0.39 to 0.46 s at 4abc533, and takes 0.56 to 0.59 s with 19% more bytes
(real daemon, three reads each, not alternated, on a host with a load of 30).

**An entry is in the store before the core knows that.** A follower could therefore see a new order as `held: repair`. Limiting readers to the reported entries would let
`status` count an order that `log` then lacks. So a reader of such an entry waits for the report, for at most 1 s.

**`recovered` means "issued before the latest fence".** A first draft excluded the fence of a device that has never run, and added a flag `fenced`. But released readers know only the rule
"skip a recovered command", and 4abc533 flags a new device's backlog too. While a first fence has no date, only commands are flagged, since a lone peer may never learn the time.

**An observer is registered as an actuator that matches no subject.** Names, epochs and the limit then have one owner, and a change from observer to actuator is a change of filters, which fences.
With a separate table, that change would have run every unexpired command again. A single position was the first plan, but one postdated or unsealed order would block the log for good, and the
handler bridge needs `running` and retries. So an observer has a position and up to 256 pending entries. That costs 340 lines. Its results appear in no receipt.

**The daemon tells a client when to open its consumer again.** A 404 follows both a wipe and `consumer delete`, and a restored store answers 409. Options:

| Option | Result |
|---|---|
| The client compares the store's epoch | Misses a disk image, which keeps the epoch |
| The client compares the daemon's start time | Takes a deletion after any restart for a loss |
| The error has `reopen`, unless the name was deleted or opened since the start, or has a later epoch | Chosen: no further request, and any language can use it |

A deletion that is followed by a restart before the client's next request still looks like a loss. The consumer then returns with a fence.
The client discards the results of handouts from before the loss, and drops `start_at_end` when it reopens.

**A shutdown waits up to 1 s for handouts that await their sync.** A command is no longer repeated, so SIGTERM during that sync would report one that never ran.

**`/v1/current` qualifies every answer across a gap.** It used to answer 200 for a subject whose order was issued after the gap. Issue times no longer rank orders, and the gap
now ends with the comparison of heads, so the exception was deleted.

## Limits

`/v1/heads` lists all heads under the core's lock before it filters them. For 10,000 subjects, a request for one of them took 22 to 80 ms on the same host.
