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

## A burst at a starved source

The fix above covered only the first flush. A pacer admits 2 ms of its rate at a time, so a process that ran in short time slices sent about four pieces in each,
and found the others expired in the next. Its clients asked again, and it spent its slices on responses that it then discarded.

Now the time for which a flush is more than 30 ms late does not count against any queued message, up to 5 s at a time, and that flush may run up to 50 ms ahead of the pacers.
It is charged as usual, so the mean rate holds. The time of a disk read does not count against a response either ([B1043](bugs/B1043-responses-expire-at-a-starved-source.md)).

**Real processes,** on loopback and a host with a load of 35 to 60: `compare-burst` cut to 14 or 19 peers and 16 orders, with SIGSTOP and SIGCONT at random intervals for 24 s.
The figures are the seconds until the last 4G peer had the worst order. It takes 0.7 without pauses. Each figure is one run.

| Paused | Stopped / running, ms | Before | After |
|---|---|---|---|
| the publisher | 100 / 2 | 30.6 (paused for 50 s), 10.6, 6.5 | 1.4 (likewise, with a lead of 25 ms), 1.3, 1.7 |
| the publisher | 300 / 10 | 23.9, 20.7 | 10.8, 13.5 |
| the publisher | 300 / 3 | until the pauses end | about the same |
| each peer by itself | 300 / 30 | 15.9 | 11.9 |
| all at once | 300 / 30 | 21.1 | 17.1 |
| all at once | 2,000 / 2,000 | 3.2 | not run |

**Simulated:** a publisher that runs every 0.3 s ends a burst of 12 bodies 34 to 36 s late before, and without a backlog after (`TestStarvedPublisherKeepsUpWithABurst`).
After 29 s in which it ran every 1 or 3 s, its backlog is gone in 0.7 and 1.4 s, at up to two disk reads for each order.

**What remains** is capacity. A slice sends at most 50 ms of the uplink, so a peer that runs every 0.33 s has a sixth of its rate. In the third row, the publisher has 1% of a core and needs 3 s to store a publication.
A lead of 25 ms left the fifth row at 20.5 s. One above 50 ms was not tried, since it could overflow a modem's queue.

**Wrong guess:** that the clients' retry delays keep a source behind. Any piece resets them, and pauses of 2 s were made up for at once even before.
The run of 27.9 s on a disturbed host left no trace, so only its symptom has been reproduced.
