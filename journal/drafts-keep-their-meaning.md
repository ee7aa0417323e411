# A draft keeps its author's meaning, and the console claims only what it knows

Independent testers (models) found drafts that meant something else than their authors did, and answers that claimed too much. Each has an entry in [bugs](bugs). Four decisions cover most of them. None was timed.

## What a cancellation repeats

The drafting peer knows neither which certificate a device has installed, nor its consumers' group filters (B1501, B1519).

| Option | Result |
|---|---|
| Tombstone if the device's groups have different setpoints | Wrong if the obeyed group has none: that consumer gets a setpoint that it had ignored |
| Publish the group's setpoint again, for the group | It would outrank every other device's exception |
| Ask the station | A cancellation is most urgent when stations do not answer |
| **Repeat only what addresses the device under each certificate and each single group** | Chosen. A device with several groups, or a changed one, gets a tombstone and the reason |

## What follows a refused order

The courier stops a whole subject at its one station. Doing so in `publish` would let one bad row stop 999 other devices, and would withhold a higher setpoint that needs no predecessor.
So an order depends on an earlier one only if they may share a station, and it is a command or ranks lower. Only dependent orders lose their shared request.

## The sequence of waiting proposals

Ascending time suits commands, but published an order before its cancellation (B2302). Descending rank would make stations skip commands. So setpoints and tombstones descend, and commands then ascend.
Sorting alone is not enough, because the first proposal's attempt is already running when its cancellation is signed. That attempt is ended.

## Versions without a signature

An open proposal, or an order whose body is in transit, has a version that no record proves (B1502, B1515). Trusting it would let a hostile console exhaust a subject's versions. Ignoring it drafts below it.
The draft takes it within 5 minutes of the clock or of the proved orders, and fails beyond that.

## What I guessed wrong

I expected the refusal of a second flag value to affect only mistakes. The tests' harnesses overrode their own defaults that way in seven places, so users' scripts may too. The changelog has the step.
