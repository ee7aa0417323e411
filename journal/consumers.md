# Consumers: position, retries and skipping

## Problem

An actuator must get every order that it has to obey, must be able to tell a first attempt from a repeated one, and
must not act on stale orders. Live orders may not wait behind a recovered backlog. These choices came from going
through failure cases, each of which is a test in `internal/delivery`; only the costs were measured.

## Decisions

- **One cursor is not enough.** A recovered backlog waits for synchronization while later live orders pass it, and so
  does a damaged entry. A second cursor for the backlog would cover only the first case. The state is a position plus
  a set of deferred ranges, which covers both.
- **The attempt is written before the order is handed out.** Otherwise a power cut would make a repeated attempt look
  like the first. That is two synced writes for each order: `next` and `ack` together took 4 to 6 ms (real, median of
  101, virtual disk). Skips are not written, and passing 90,000 entries took 16 ms.
- **Epochs instead of leases.** A lease keeps two processes from sharing a consumer, but a restarted handler must then
  wait for it to lapse, in the middle of a flood. With epochs, the latest process to open the consumer wins at once,
  and the earlier one gets an error.
- **Supersession is evaluated for the consumer's groups.** With the device's groups, a consumer for the pumps would
  skip its order because of a later one to the valves on the same device, which it never sees.
- **Expiry has a margin of 5 minutes.** Signers accept an issue time that far ahead of their clocks. Without the margin,
  one author's fast clock could expire an order that is still valid. The price is that an order can be applied up to
  5 minutes after its expiry even though newer orders have arrived.
- **A restored consumer state is older than the actuator.** Entries that were unread in the backup may have been applied
  since, so their first attempt is numbered 2. The same happens after a restart of a peer that has never been
  synchronized, which errs on the safe side.
- **Forwarding is not applying.** The MQTT bridge acknowledges without a result, so that a survey does not show a
  station as `applied` because a broker took the message.
- **The handler and the bridge are separate processes** that use the public client. Inside the daemon they would save
  a process, but the network-facing service would need the actuator's privileges.
