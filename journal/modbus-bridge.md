# The Modbus bridge

## Problem

A trial from the manual needed a handler of its own for each valve. The payload `clsoe` passed three signatures and failed at the station, a valve that was
forced from 40% to 100% still counted as applied, and an emergency "close" waited 24 s behind the read-back of a jammed "open".

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Library | simonvetter/modbus 1.6.4. Its source sends each request once and never reconnects. | go.bug.st/serial for the line: the library's transport is not exported. |
| Format of the map | A sheet, read by the roster's parser, which already takes what spreadsheets save and knows line numbers. | TOML: point lists are kept in spreadsheets, and its decoder has no lines for semantic errors. |
| Unknown columns | Refused, apart from a few descriptive names. | Ignoring them: with a misspelled `scale`, write and read-back are wrong alike, so nothing reveals it. The word order has no default for the same reason. |
| `holding 40011` | Refused; an address in that range is written in hexadecimal. | Accepting it: manuals mean register 10 by it, and a write to the wrong address passes its own read-back. |
| A dead connection | Each attempt reads first. A failure there certainly had no effect, so even a command is retried. | Writing at once: after each restart of a PLC, the first command would have an unknown effect. |
| A command after an exception | Fails. | A retry: exception 4 does not say that nothing happened. |
| A lost reply | A setpoint checks the written address. A command needs a read-back that has changed. | The read-back alone: it may have matched before, or be passing through. |
| A unit that is down | Reads that waited behind a failed one share its failure. The peer's retry delay is the only backoff. | A backoff for each unit: it would refuse a new order after the unit has returned. |
| Drift in receipts | A reason of `applied`, encoded after the last field, since the released format gives that state none. Every survey, saved result and courier then carries it. | A bit beside the value in state surveys, the first design: `coverage` showed no drift, and an unreadable PLC or a stopped bridge raised no alarm. |
| A preempted setpoint | The result `interrupted`, which counts as superseded. | `failed`: each change of target during a valve's travel would raise an alert. |
| A higher command | Ends a wait that has lasted 2 s, unless both orders are of one batch. The write itself is never dropped. | No preemption, the first design: a one-shot "close" waited for the whole timeout of a jammed "open". Preemption at once: a backlog of quick commands would kill each other. |

RTU has no transaction number, and the library never discards its input while the line is open. One reply that came 1.5 s late therefore shifted every later one
by a request, and two valves swapped their values in a test. The first fix reopened the line for 30 timeouts after a timeout. It missed a reply without a timeout
before it, such as that to a killed bridge. The bridge now discards the input before each request, and leaves the line idle for one timeout at its start and after an error.

## Measurements

Real processes on a shared machine at a load of 30 to 50, three runs each.

From the publication of a superseding order to its write at pymodbus: 10 to 42 ms over TCP or RTU. With a silent unit on the same serial line, which is retried
without a pause, it took 2.0 s: one timeout and the idle time.

With 10,000 rows at one station and pymodbus on loopback (one run each), a round of rereads takes 0.2 s of the bridge's CPU time. The loss of that PLC was reported for every row
after 15 s, and after 8 s once 16 reports overlapped; up to 10 s of each are the two rereads. Drafting 1,000 orders against a subject with 10,000 rows took 8.3 s, and 0.2 s once equal rows were checked once.

`BenchmarkSlowFlash` with `-consumer`, slowest handout in seconds. Modbus includes the write and the read-back. The forwarded and running results now travel
with the next request, like the applied ones. Before, the MQTT bridge made the requests of the last row.

| | 50 commands a minute (target 5) | 1,000 setpoints (target 10) |
|---|---|---|
| MQTT | 1.8, 1.9, 1.8 | 5.5, 4.6, 4.4 |
| Modbus | 1.8, 1.8, 1.8 | 5.9, 5.0, 4.6 |
| exec | 1.8, 1.8, 1.8 | 8.4, 9.6, 6.7 |
| `Next` and `Acknowledge` ([earlier](shared-syncs.md), one run) | 8.6 | 66 |

That last loop cannot meet the second target: `Acknowledge` promises a sync before it returns, which alone takes 30 s for the batch.
