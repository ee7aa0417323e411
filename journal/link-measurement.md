# Measuring links instead of declaring them

## Problem

Every rate, MTU and role came from the certificate. With enrollment's defaults, a small `basin-flood` missed 20,960 of 240,000 deadlines.
A path MTU of 1,200 stopped every order of 1,000 bytes, and no 4G peer joined from a round trip of 2.5 s.
Figures are simulated unless marked as real.

## Rates

| Option | Why not |
|---|---|
| Delivery rate alone, as in BBR | A link is idle until the burst that matters, and roles must be known before it |
| Loss | 20% is normal |
| **Packet trains, lowered by a standing queue, raised by arrivals** | Chosen. A train is unaffected by random loss and by a queue before it. It costs up to about 100 kB for each direction at a join, and a quarter of that if metered |

On the classes of `undeclared-links` (600 honest peers, 150 to 300 s after their start), downlinks were within 7%, and uplinks of 200 kbit/s or more within 19%.
NB-IoT's uplink came out at 12 to 36 of 20 kbit/s. A hub's downlink is only a lower bound, because no neighbor sends faster than 20 Mbit/s.
Of 30 random link classes, those whose jitter is several times their queue, or lasts longer than 48 KiB do, underestimate their uplink up to sixteenfold. They stay leaves or weak relays.

Wrong guesses:

- **Jitter grows with the round trip.** On real processes behind a relay with 10 to 50 ms of reordering delay, a short train's spread was all jitter. Unlimited links
  measured 58 to 270 kbit/s, and 64 KiB took up to 48 s. "Stop when the rate stops growing" still failed 18 of 160 peers in the unit test. Now a train must last half a second, or have
  the largest size, to set a rate: 0 of 2,400, and 10 to 20 Mbit/s on that relay.
- **The sender's own clock bounds a lying receiver for free.** Behind a queue it also made an honest 2 Mbit/s into 106 kbit/s. The bound now limits only increases.
- **A single link can show a fade.** It cannot say which end has the queue, so other links are probed first.
- **A standing queue is always our own.** The rate during another program's queue is far too low, so a train follows, and that queue then counts again only when it doubles.

## Fades

Detection took 2 to 4 s from the start. The damage came afterwards, at public 4G relays with 40 to 70 links that fell to 30/60 kbit/s.
Worst small order at those relays, in a shortened `fading-links` at scale 0.15, each row on top of the earlier ones:

| Change | Worst, by seed |
|---|---|
| Estimates only | 27, 24 s |
| Pace the closes, drain the uplink at half its rate, and dial nobody | 22, 11 s |
| No long train and no MTU probe into a queue | 17, 12 s |
| The same, after checkpoints made more peers dial | 29 s |
| Repeat an unanswered initiation slowly | 19, 22, 24, 20 s |
| One request for each header whatever the credit (not kept) | 24, 22, 25, 20 s |
| Answer initiations with `busy` | 14, 15, 13, 15 s |

At full scale that still left 38 s. New links, whose least delay included the queue, hid the fade for 10 s, and dials without a pong took 60% of the downlink.
Ignoring those links and sending two such initiations instead of five gave 20 s.

The closes had been sent at once into a full queue, so the evicted neighbors never heard them, and kept sending.

## Other flows

A returning peer starts behind a queue that TCP has already filled, so its least delay includes that queue, and a delay target sees nothing.
With that target alone, CUBIC fell to 2% of a 2 Mbit/s link (real). A queue at partial load found the flow at 500 ms of buffer, but lost it again at 60 and 120 ms.
Adding loss above the uplink's kept TCP at 59 to 64% on average for buffers of 60 ms to 2 s. With the first form of the detector, `catch-up-mixed` changed by under 3%.

## Path MTU

Probing each link would cost an NB-IoT peer 4.5 s of downlink, so the access link is probed, and links start from both ends' results.
Frames that are queued when the MTU shrinks are wrapped in a fragmented message, which left the fragment format alone.
In 1 of about 1,400 property runs a link closed during a black hole, because a large control frame took one of its two probes. Probes are now short.

## Reachability and NAT

A packet from a stranger proves a peer public, but a restarted peer does not know whom its last run contacted: 3 of 8 restarted peers became public.
Senders now say whether they have been in contact, and proofs within two NAT timeouts of a start are ignored.
Demoting after failed tests alone was wrong too: in a fleet of 72, every peer has soon contacted all others. It now takes an expired mapping.

Three keep-alives for each 25 s timeout would cost 44 B/s on 11 links (calculated). Idle links get one, and fail independently. A keep-alive from a new port
no longer causes four packets of address validation; the port gets copies of the next packets instead.

## Removed

With one scheduler, the link's separate window and repeated acknowledgements for slow paths gained nothing. `faults --slow-links` failed 54 of 150 seeds with them,
44 without the window, and 43 without both. Slow peers send 13% less without them.

A fleet of 20 metered LTE-M peers needed 57 to 70 s for 64 KiB, because leaves forwarded only whole bodies. Forwarding pieces where no relay exists gives 18 to 23 s,
and 26 to 30 s for 156 peers.
