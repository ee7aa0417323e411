# Consumers: holds, retries, outcomes and lost state

## Problem

A handler's order was dropped after three attempts in 2 s, and every later order waited meanwhile. Skips left no trace. The recovery
rule lived in the daemon, so the simulator could not run it. Two Mosquitto settings blocked the MQTT bridge for good.

## Holds

Any appended order can change the core's assessments, and the core does not say which. Rescanning every held entry each time costs
n²/2 assessments, 40 million for 9,000 orders (computed), each under the event loop's lock.

| Option | Result |
|---|---|
| The core lists the changed orders | Rejected: a closing snapshot changes all of them |
| A minimum interval between rescans | Rejected: it also delays the first release, which is the urgent one |
| A token bucket of assessments | Chosen: 226,256 assessments for 9,000 held orders that arrive 1 ms apart and are then all delivered (`TestHeldBacklogCostsLinearTime`, virtual time). Once the burst is spent, a release waits up to 1.8 s |

## Retries

The rule is in `delivery`, behind `"retry": true`, so a plain `failed` of API 1 stays final. `failed_count` first counted every order
that had failed once. An existing test showed that this would fire the published alert on each transient failure, so it counts final failures.

A blocked handler cannot be passed without either killing it or running another beside it. Killing interrupts an actuation. Always running
in parallel breaks handlers that share a file, as our own example did. So a handler runs alone for 2 s, and is then acknowledged as `running`.
No retry starts while four are running, which keeps 12 of the 16 slots for new orders.

The MQTT bridge does not retry a one-shot command after "no matching subscribers": that code speaks only of subscriptions, not of
a plugin that acts on the message.

## Outcomes

Storing a reason for each skip grows without bound. Instead the state has the sets of applied, failed and acknowledged entries, and
any other entry that was passed was skipped, for a reason that is derived again when asked. That needs complete sets, so their
limit rose from 512 ranges in JSON arrays to 16,384 in varints.

## Lost state

A changed epoch says that sequence numbers may name other orders, but not from where. Cutting the state at the log's end, as before,
is wrong if the log has since grown on another branch. Resetting it repeats every setpoint and loses every result. The state now has
fingerprints of entries at exponentially growing distances below its position, and keeps the prefix that they prove.

A registry of consumer names detected lost state files at first. The store's epoch does that too, so only tombstones of deleted names remain.
