# One check of a handout

## Problem

Four functions decided whether a handout still held: in the Go client, the Modbus bridge, the MQTT bridge and the example subscriber. Each copied another part of the decision from an order's flags,
and none was the last step before the effect. B1002, B1014, B1301, B1315 and B1711 are their gaps.

## Decision

`GET /v1/consumers/NAME/handout` runs the decision with the order at the cursor as if it had been returned unstarted. So the check has no rule of its own, and follows each later change of the decision.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The answer | One request with four states | More fields in `supersession`: a daemon of the fourth release would omit them, and so appear to say "valid". |
| Its age | Repeated if it took over 100 ms, with a limit that doubles. The wall clock counts too, since the monotonic one stops in a suspension. | A fixed limit: a device on which each request is slow would never act. |
| No answer | The client keeps the order. An attempt that holds a connection waits 2 s, and then returns it as `unstarted`. | Dropping it: the next request would report a command as interrupted. |
| A subscriber's held order | It keeps the message. | Sending it again: the cursor has passed it, and lowering that lets a command follow its successor. |
| The handout's number | A counter in the cursor | One in memory: a duplicate can follow a restart of the daemon. |
| A daemon of the fourth release | The client derives the answer from the order and its supersession, and repeats both after any failure. Where the flags can hide a hold, it trusts a handout for 5 s. The examples do not act. | Refusing that daemon: bridges are often upgraded first. |

## A wrong guess

The first version took `valid` at the end of the start's wait for enough. That wait does not include the catch-up, and a subscriber applied a cancelled command in 1 of 4 runs.
The second version held only a subscriber's orders until the catch-up, for fear of delaying every setpoint of a station without links. A handler had the same race.
The hold is now [in the decision](bugs/B2320-start-ends-before-catch-up.md), and applies only once a witness has answered.
