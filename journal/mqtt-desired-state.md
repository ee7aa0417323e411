# The MQTT bridge carries desired state

## Problem

The earlier bridge inferred what the broker held, from retained markers, a will, a count of commands and short subscriptions to its own topics.
That took 1,460 lines, against 920 now, and left eight known issues (K17, B25, B36, T72, U73, V72, V73, T82). Each inference needed a right or a feature that some broker lacks:
the code "no matching subscribers" is optional, and two hosted brokers send no retained message for a wildcard.

## Decision

The bridge only writes. It keeps for each subject what this connection has written, compares that once a second with the cursors, and forgets it at each connection.
The subscriber orders messages by rank and fence, and its result is the only proof. The daemon reports a missing result, so that survives a restart of the bridge.

## One writer

| Option | Outcome |
|---|---|
| Put the device's name into the default prefix | Every released subscriber would lose its topic. Rejected; `{device}` is available on request |
| Refuse the default prefix for a broker that is not on loopback | Breaks a released station with a broker on its LAN. Exempting existing consumers fails after a wipe |
| A retained owner record, or a stored session as a lock | Reads the broker, and needs optional features |
| **Derive the client identifier from the prefix and the filters** | Chosen. Every broker must close the earlier connection of an identifier |

The bridge exits at the third consecutive takeover of a connection that lasted under 15 s. The established bridge's first takeover ends a stable connection and does not count, so the newcomer exits first.
One takeover is not enough, since the bridge's own delayed CONNECT causes one. Mosquitto 2.0.11 closes the connection without a DISCONNECT. Counting such closures too would end a bridge whose broker or proxy merely
restarts often, so they only log the likely cause.

## The subscriber's rule differs from the design

The design ignores a lower rank "unless it names a later fence than any that the subscriber has seen". Counterexample: order R9 is retained with fence F0, and a pin abandons it.
The bridge publishes R5 with F1. The broker crashes, and returns with R9, which the subscriber applies for its higher rank. The bridge then repeats R5 with F1, which is no later than any seen, so it is ignored for good.
Comparing with the fence of the last *applied* message ends at R5. The two rules agree whenever fences arrive in ascending sequence.

Ranks alone do not fix B25: the successor has expired at the broker, so the subscriber never sees a higher rank. It asks the daemon, which it needs for its results anyway.

The flags `superseded` and `expired` were not enough. On real processes, the example subscriber did each of these:

| Case | Wrong action | Rule |
|---|---|---|
| Two stations on one broker with the default prefix | applied the other's orders, and the other's repetition undid a command, since its fence was later | the order is `targeted`, and the fence equals the subject's |
| A command was queued while the station lost its disk | ran it, while the station reported that it does not run | the same test of the fence |
| A message waited in the pipe while the daemon was down | ran an expired command before the time was known | `expiry_unknown` asks for a retry. Waiting in the subscriber would delay setpoints without an expiry |
| A bridge with `--group`, and a higher order for another group of the device | refused the setpoint in force | the subject's `id` overrides `superseded`. A command is still refused in this case, and reported |

## Refusals by disconnection

Mosquitto with an unlimited queue disconnects after each refusal. A reconnection must repeat every setpoint, which was V72, and its delay held up the next order, which was V73.

- The bridge reconnects at once if a message ended the connection, and the delay moves to that message. The first failure has none, since it may be the path's.
- Such reconnections repeat the setpoints at most every 30 s. A failed connection attempt cancels that limit and the delays, since the broker has restarted.
- Passing the delayed subjects as `busy_subject` would also hold their new orders, so the bridge fails a retry during the delay without sending it.

## Smaller choices

- **Deletions without `--retain`.** Always sending them gives empty messages to subscribers that never had any. Never sending them leaves a stale setpoint after the flag is removed. The consumer stores `has_retained`.
- **A setpoint that the daemon cannot judge yet** stays if this connection wrote it, and is otherwise deleted until it can be repeated. Leaving it would keep whatever a crashed broker has restored.
- **The library's client is not used,** only its packet codec. It reports a DISCONNECT on another goroutine after the publication has failed, and takes a CONNACK of MQTT 3.1.1 for the end of the stream.
  A client that only publishes, with one request outstanding, is about 200 lines.
