# Hostile behaviors for one scheduler, witnesses and checkpoints

## Problem

`delay`, `censor` and `lie` did not exist, and the older behaviors had been ported together with the new scheduler, without an independent review.
Each must do as much harm as its description allows, so each got variants, of which the worst was kept.

All figures are simulated, on the defenses of 38ebafd to b2561ec, and are missed deadlines on seeds 1, 2 and 3 unless they say
otherwise. The fleet is `insiders` cut to about 180 peers (10 NB-IoT, 10 UHF, a fifth hostile) and 50 orders of up to 16 KiB.
With honest peers in place of the hostile ones it misses nothing. Almost all misses are on NB-IoT and UHF.

## Older behaviors

| Behavior | Variant | Missed | Kept |
|---|---|---|---|
| `stall` | as ported: one message every 1.4 s plus 6 timeouts | 3, 27, 2 | for live orders on fast links |
| | every response at 80% of the request's lifetime | 70, 16, 12 | for slow links and catch-up |
| | at 130% | 42, 15, 21 | no |
| | at 80%, only the first piece | 51, 19, 15 | no |
| | the kept combination | 64, 17, 13 | |
| `forge` | as ported | 101, 40, 35 | |
| | plus a false first part of each real envelope | 110, 43, 51 | yes |
| | plus no provable forgery to a leaf before a piece without a proof | 114, 66, 54 | yes |
| `leech` | as ported | 4, 3, 3 | |
| | plus requests for successor headers and recovery listings | 52, 24, 19 | yes; 30 and 0 on seeds 1 and 2 after 0172d9d |

`stall` had got easier: its delay was tuned to a timeout that no longer exists, so it lost its rank at once, and it offered nothing on
new links. Answering in time took a wiped 4G peer's catch-up from 7 to 9 s up to 14 to 20 s. It also makes the attacker a working
path, which would make `hostile-hubs` easier, so live orders on fast links keep the long delay.

`drop`, `eclipse` and `replay` were ported without loss. `removed_keys` now also reports invented orders as unsealed. Honest relays must pass
those on, which the audit counted as 10,001 forgeries in `leaked-old-keys`. It now requires valid signatures of a report, not a publication.

## New behaviors

`delay` in every hostile group misses 55, 13 and 7. Its description leaves no choice of variant.

A `censor` that does not fetch the censored orders would never be current, and so would relay no checkpoint. It therefore fetches everything
and filters what it says. Orders are chosen by ID, because a real process does not know the orders of later generations.

For `lie`, each claim was measured alone on seeds 1 and 2, on top of withheld offers of real orders:

| Claim | Missed | Other effect |
|---|---|---|
| none | 1, 4 | a 4G peer sends 350 kB |
| age of 21 s; of 28 s | 9, 2; 10, 5 | |
| body still arriving | 11, 2 | not kept |
| 1 invented successor; 32 | 27, 9; 28, 9 | 32: 1.3 to 1.6 MB, and over 10 times the CPU |
| 32 invented offers in each packet | 14, 11 | 1.5 to 1.9 MB, and about 10 times the CPU or more |
| inflated digests and invented listings | 4, 4 | |
| 28 s, 32 successors, offers and listings together | 48, 21 | |

The first row gave 12, 2 and 3 a few commits later, so only the invented successors and offers are beyond the spread. The false age was
expected to be the worst, since honest peers pass it on, and was not. A hidden round trip adds no miss, but 50 to 80% to a 4G peer's upload.

With liars as most hubs of 170 peers, the slowest small order on LTE-M took 6.4 and 3.0 s with prompt checkpoints, 11.0 and 8.0 s with each
as late as is accepted (kept), and 9.4 and 8.8 s with overdue ones. One lying witness among four made it 15.6 and 14.0 s, with one missed body.

## Modes that had been lost

The port had dropped two modes of 1d30abd: a staller that serves slow victims serially, and a forger's unsolicited pieces.
Missed deadlines on seeds 1 to 6, on the defenses of 4841834, with every hostile group of the reduced `insiders` in one behavior:

| Behavior | Mode | Missed |
|---|---|---|
| `stall` | just before each timeout | 57, 30, 26, 8, 11, 8 |
| | serial, with drops | 18, 2, 9, 7, 0, 0 |
| | half of the attackers in each mode | 37, 9, 14, 3, 3, 2 |
| `forge` | false requested pieces | 13, 26, 38, 26, 21, 36 |
| | plus unsolicited pieces of an order in flight, as at 1d30abd | 30, 28, 34, 26, 15, 28 |
| | plus unsolicited pieces to leaves, up to the cap | 31, 27, 35, 26, 17, 30 |
| | true pieces while a leaf asks for proofs | 31, 33, 33, 16, 15, 27 |

The forger's modes do not differ beyond the spread, and the serial staller is the milder one today. A new defense can reverse that,
so all are kept. A mix of attackers would give each victim the mildest one, so the modes are divided among the victims instead.
