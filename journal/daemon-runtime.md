# Driving the core: threads, timers and memory

All figures are from real processes on loopback, on an amd64 virtual machine (AMD EPYC) that was busy with other work,
with six cores for each comparison. Nothing here was measured on an ARM device.

## Problem

The core is single-threaded, and a device has 32 MiB and a slow disk. A disk sync must not delay forwarding, an idle
peer must stay under 0.2% of a core, and one core must fill 100 Mbit/s.

## One lock instead of an event channel

The socket reader, the timer, the disk writer and API requests each lock the core, apply their event and send the
resulting packets. A loop that reads a channel would add a goroutine switch and a buffer hand-over to every packet;
it was not built. The disk writer takes everything that accumulated during its previous sync, so 50 concurrent
publications need only a few syncs, and they reach a neighbor while the local sync is blocked
(`TestBlockedSyncHoldsDeliveryButNotRelaying`).

Go's timers fired 0.64 ms late at the median and 1.6 ms at p99 (1,000 sleeps of 0.1 to 3 ms), because the runtime waits
in whole milliseconds. A timerfd would be finer, at a system call for each change of deadline. Round trips start at
10 ms and the pacer reaches 94 Mbit/s as it is, so it was not built then. It was later, to save wake-ups:
see [gossipsub-comparison.md](gossipsub-comparison.md).

## Garbage collection and threads

`go test ./internal/processtest -run NONE -benchtime 1x -bench 'Footprint/9000_|Uplink/loss_0'`, three rounds with all
variants in each, as ranges. The burst is fifty 64 KiB orders in a minute at a relay with 9,000 stored orders and 20% loss.
The transfer is 590 MB at 94 Mbit/s.

| GOGC, GOMAXPROCS | burst: peak MiB | burst: CPU | idle CPU | transfer: receiver's peak MiB | sender's CPU | receiver's CPU |
|---|---|---|---|---|---|---|
| 100, 2 | 26.3 to 27.1 | 1.8 to 2.0% | 0.03 to 0.04% | 28.2 to 28.8 | 21 to 26% | 27 to 29% |
| **50, 2** | 23.6 to 23.8 | 1.9 to 2.1% | 0.02 to 0.03% | 23.0 to 23.5 | 25 to 27% | 31 to 38% |
| 50, 1 | 21.8 to 22.6 | 1.5 to 1.7% | 0.02 to 0.03% | 22.2 to 24.8 | 17 to 19% | 35 to 38% |

Stations [now use 30](retired-entries.md#the-last-mebibyte). GOGC 50 buys 3 to 5 MiB, which the limit needs more than it needs the CPU time. A memory limit was not used: the live
heap grows with the number of IDs, and the collector would run continuously once that reached the limit.

One thread uses less CPU. The first argument for two was that a blocking sync would hold the only thread, and that
guess was not confirmed: a UDP echo beside a goroutine in 30 ms system calls had a p99 of 1.3 to 2.2 ms with one thread
and 1.2 to 1.6 ms with two. Two remain because reading a whole log keeps one thread busy for seconds, and the runtime
preempts only every 10 ms. That effect was not measured.

With 90,000 stored orders the peak is 46 MiB (one run), since every entry's metadata stays in memory.

Two early readings were wrong. An uplink of exactly 50 Mbit/s was the receiver's certified downlink, which the sender
respects. A burst at 7% CPU was the benchmark's new consumer working through a thousand stored orders.

## The slowest interfaces

`-bench Interfaces` times each operation through the command, curl and the Go client. Medians, one run before and one after:

| Gap | Cause | Change | Before | After |
|---|---|---|---|---|
| Client reads 9,000 orders of 64 KiB; curl takes 1.5 s | encoding/json scans each payload twice | Decode the base64 separately | 8.2 s | 2.2 s |
| Client reads 90,000 ordinary orders | The same, and a write for each 4 KiB | That, and a 64 KiB buffer | 4.2 s | 1.7 s |
| Client publishes 64 KiB | A regular expression searched the whole armor | Match only at keywords | 9.3 ms | 4.4 ms |

## Libraries

The metrics are written directly in the text format. They are a copy of the status, and `promtool check metrics`
requires a help text for each, so a registry would add size and no function. The MQTT bridge uses only the `paho`
package of paho.golang, with its own short reconnection loop, which also keeps the consumer from counting attempts
while the broker is down.

An HTTP server and client built on `http.ReadRequest` and `http.ReadResponse` would drop TLS from the binary: a stub
of it took the plain ARM build from 10.75 to 9.24 MB. It was rejected, because it means owning HTTP framing and losing
`mqtts://`, and build flags reach the limit too.
