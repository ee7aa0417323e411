# The source that needed 28 s

In [the rerun](where-the-time-goes.md#the-rerun), the only holder of a 4 KiB body passed it on 33 s after its envelope. Its syncs took seconds, which suggested a sync on the forwarding path.

**That guess was wrong.** A body is served from memory until it is written. The peer's own record shows that it ran only in bursts about 2 s apart, and the body left when it stopped being live.

A response has the lifetime that its client states, which between wired peers is about one round trip. It counted from the request's arrival, and the daemon dates a datagram up to 40 ms before it reads it.
So a process that was scheduled late discarded every piece in the flush that should have sent it, while its acknowledgements and offers went out.

An expiry is now judged at the time of the first event since the last flush. A message that waits for the uplink expires as before.

| Simulated: 8 wired peers, a publisher that runs every 0.5 s, 5 seeds | Time to the last peer, s |
|---|---|
| Before | 7.5, 11.0, 11.5, 29.5, 30.0 |
| After | 1.0 to 1.1 |

The test is `TestStarvedPublisherServesItsBody`. Real processes on loopback, with the publisher stopped by SIGSTOP for 0.1 or 0.5 s at a time, took under 2 s with and without the change.
So the cause of the real case is inferred from the simulation's matching delay, and only a run on saturated machines can confirm it.
