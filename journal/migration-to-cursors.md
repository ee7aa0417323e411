# The migration to cursors

## Problem

The earlier upgrades inferred a consumer's former groups, filters and names, and nine known issues came from that. The migration now copies what the state records: each cursor is the highest matching order that was handed out or passed.

## Decisions

- **One batch, then the removal.** An empty journal means that the migration is due. A start that finds both the journal and old states syncs the journal again before it removes them, since a killed process may have left it unsynced.
- **Old programs must refuse the directory.** All three releases fail on a state named `consumer*` with an unknown version, so the store writes one before anything else, also in a new directory. A version in the segment headers would have needed a new segment.
- **Versions of old records.** A released peer stores an order with the version extension under a header without it. Reading the envelopes at each start costs a read of the whole log, and a pruned or damaged record would lose its rank. They are read once, and saved in `log/versions`.
- **"Recorded success" includes an acknowledgement without a result,** unless the consumer awaits one. Otherwise every head at every station with a plain MQTT bridge would be reported, and the real reports would be lost among them.
- **A recorded success does not count** for a discounted or reversed head, or one that was reported as possibly repeated or expired. Counterexample: a postdated "open" was applied, and then its correction "close". The cursor is at "open", whose success says nothing about the valve.
- **Abandoned orders set no cursor.** Their generation can outrank the true branch, and a void cursor would repeat the setpoint.
- **`discounts` stays,** so that `doctor` can name those heads after the upgrade too.
- **U4.** A store of the second release names no owner. The upgrade's fence now covers its commands, and a `never-run` file beside a used store counts as another device's enrollment.

## The drill

21 real processes at 20% loss, one order about every 0.6 s, from 4abc533, with a rotation by each program, two wipes, a kill and an offline station: 195 orders, nothing lost, repeated or reversed.
44 of 1,358 deliveries of commands were fenced and reported, nearly all at the offline and wiped stations. Each other station missed at most one order, which is the price of a fence without inference.

The generic check of the released fixtures failed on 4abc533's own directory under 4abc533, which hands its observer an abandoned order first after a restart. That fixture is `version3-pinned`.
