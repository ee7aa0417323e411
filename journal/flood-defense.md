# What a flood of forged envelopes costs

## Problem

The target is 15% of one core at 20,000 forged envelopes a second, and 25% for a controller that needs 2.2 ms for a signature.
The expectation was that signature checks would dominate. They do not: bans end them within the first second, and
the first measurement was still 44 to 62%.

## Real daemon

`quorumcast-lab flood --rate 20000`, real processes. Each row is one run of 4 to 10 s on a shared virtual machine, and includes the rows above it.
Runs of the same code differed by up to 6 points, so small steps are not significant.

| change | outsiders | enrolled | evasive |
|---|---|---|---|
| none | 43.9% | 55.7% | 61.9% |
| poll the socket every 1 ms above 2,500 wake-ups a second; budgets for acknowledgements and pongs | 30.9% | 17.4% | 30.5% |
| poll every 1 to 4 ms and run timers on those polls; real orders moved out of the CPU measurement | 26.4% | 12.7% | 19.7% |
| one unfinished handshake for each address, down from three attempts | 16.5% | 14.6% | 21.0% |
| halve the budgets for acknowledgements, pongs, stale replies and handshakes without a cookie | 12.5% | 11.4% | 14.5% |
| no change here, but all 1,000 identities now got neighbor slots instead of 373 | 12.7% | 7.7% | 17.8% |
| drop envelopes unread from a neighbor that exceeds its budget of refusals | | | 14.5% |

The changes within one row were not measured separately. The third row partly changes the measurement: until then it included
storing four real orders a second and relaying them to the attackers.

- **Wake-ups.** Evenly spaced packets each wake the process. The Go runtime wakes a thread for every datagram on a descriptor that it watches,
  so sleeping in the reading goroutine would not be enough. The socket leaves the runtime's poller during a flood.
- **Replies.** In the profile of the evasive flood, sending acknowledgements took a third of the time, and receiving the packets a twentieth.
- **A wrong figure.** With acknowledgements deferred, the senders' own links slowed down, and the daemon read 17,600 datagrams a second
  while the benchmark reported 20,000. The senders now bypass their links, and the report shows both rates.

Closing links that send useless messages was rejected: an attacker can switch to pings or unknown message kinds, and each reconnection costs a handshake.

### Repeated envelopes

In the profile of `duplicate`, receiving took 20% of the time, decryption and dispatch 30% (much of it, probably, cache misses over 1,000 links), acknowledgements 13 to 19%, and
the Go scheduler about 25%. The variants below ran alternately with their baseline, at times when the host differed, so compare only within a row.

| change | before | after | kept |
|---|---|---|---|
| poll up to 8 ms apart instead of 4 | 17.0, 18.2, 16.8% | 18.0, 16.3, 16.1% | yes |
| that, and no allocation for the nonce | 18.1, 19.6% | 16.8, 18.4% | yes |
| 8 ms, sleeping in a raw `nanosleep` that bypasses the scheduler | 17.1, 18.0% | 16.4, 17.7% | no: little gain, and it holds one of two threads |
| the same as an ordinary system call | 17.1, 18.0% | 18.9, 21.1% | no |
| 250 shared acknowledgements a second, and 4 s instead of 1 s between those of a link over budget while many are | 12.7, 12.8, 11.9, 12.7% | 11.8, 11.2, 11.5, 11.4% | no: it also delays an honest link's acknowledgements, and that effect was not measured |

Dropping a flooding link's packets before decryption would save about a third. It was rejected on paper: an honest neighbor that is late in a burst can exceed
the same budget, and would then lose its pieces and acknowledgements too.

### The first release, and 32730106

Real processes of the first release (1d30abd), `--executable` with a static build, on otherwise idle 8-core AMD EPYC virtual machines.
Each cell is the range of three runs, on three machines.

| envelopes a second | source | CPU | CPU in the first second | resident MB, middle and end | slowest real order |
|---|---|---|---|---|---|
| 20,000 | `outsiders` | 10.8–13.7% | 29–39% | 16.7–17.2 | 54–64 ms |
| 20,000 | `enrolled` | 6.6–10.3% | 30–34% | 16.8–17.2 | 52–58 ms |
| 20,000 | `evasive` | 10.6–14.1% | 26–34% | 19.8–20.2 | 57–70 ms |
| 20,000 | `duplicate` | 10.0–12.3% | 31–34% | 20.2–20.5 | 55–69 ms |
| 200,000 | `outsiders` | 37–39% | 51–61% | 16.9–17.4 | 49–61 ms |
| 200,000 | `enrolled` | 21–28% | 36–43% | 16.9–17.0 | 42–58 ms |
| 200,000 | `evasive` | 55–59% | 76–78% | 19.8–21.1 | 53–87 ms |
| 200,000 | `duplicate` | 50–58% | 76–78% | 20.0–21.1 | 55–75 ms |

The target at 20,000 is 15%; a busy host has reached 18%. No run logged more than three lines.
Verifying every envelope would cost 73 to 93 µs each, or 1.45 to 1.85 cores at 20,000 a second.

Three runs of 32730106, on a Xeon at a load of 47 to 82, used no more CPU time. But a peer took 9 to 12 MB more, and under `evasive` and `duplicate` the slowest real order took 0.4 to 0.7 s.

## Deferred acknowledgements held back real orders

That delay was real, and 4abc533 already had it. The first guesses were wrong: the socket dropped nothing, and the 64 KiB orders were not the slow ones. A trace showed that one push in ten expired in the *publisher's* queue.
A link may cause one acknowledgement of a short packet each second, and then draws on a budget that all links share. The flood exhausts that, and four orders a second exhaust the honest link's own.
Its acknowledgements were deferred by a second, so the publisher's link held back orders until a probe was answered.

Now a new verified order refills the budget of the link that delivered it first. An attacker cannot forge or repeat that, and all links together gain at most 16 acknowledgements for each real order.
A credit for every link at each order would also cover offers, but 1,000 hostile links would get it too; it was not built.

Real processes on an idle AMD EPYC, with eight cores for each of the four floods. Each cell is the range of 12 runs, or 6 for the CPU. The first two commits alternated.

| Commit | Slowest real order | CPU at 20,000 a second | At 200,000 | Resident MB |
|---|---|---|---|---|
| 4abc533 | 0.06 s once, otherwise 0.41 to 0.76 s | 9.9 to 12.1% | 58 to 65% | 27 to 29 |
| eeea773b | 0.36 to 0.75 s | 10.0 to 11.5% | 59 to 65% | 30 to 33 |
| With the refill | 0.06 to 0.10 s | 10.3 to 12.7% | 50 to 68% | 30 to 33 |

## Controllers

Simulated: `forged-flood` with 1,000 forgers at 10,000 envelopes a second against 50 controllers, in a fleet of 2,858. That keeps the full scenario's
load on each controller. A plain `--scale 0.1` is milder, because the controllers soon ban all 200 forgers.

| change | busiest controller, busiest 10 s |
|---|---|
| the budgets of a fast peer | 29.6% |
| handshake share of 4.6% instead of 11%, and 45 shared acknowledgements a second instead of 500 | 22.2% |

A ban does not stop the cost. Each fresh identity is worth one handshake to each victim, so the handshake budget, not the ban list, is the bound.

At `--scale 0.1`, seeds 1 to 5, the last peer outside `joining` was 1.05, 1.05, 1.12, 1.05 and 1.28 times slower than with the attackers made honest.
Large orders set that figure. For small orders alone the ratios were 1.19, 0.82, 1.16, 1.25 and 1.99, on times of 0.2 to 0.65 s.
Seed 5 was above 1.5 for small orders in all three versions that were run. In the one that was examined, its slowest deliveries were
one order at three cellular peers, not at the flooded peers. The cause was not found.

## A bug found by reading

A certificate with an unknown issuer may open a link for the chain only, unless its serial number has a link. That was checked when the handshake
began. An outsider could begin one with an honest serial number, wait for the real peer to connect, and then finish it, which replaced the real link.
The check now runs again before a link with another key is replaced.
