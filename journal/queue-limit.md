# A limit on the modem's queue failed, and deadlines in attempts did not

All figures are simulated at 20% loss, and times are in seconds. "Last" is the mean over seeds of the slowest small order.
Fleet L is `basin-flood` and fleet S is `slow-burst`, each cut to about 160 peers, 100 of them on NB-IoT or UHF. Each cell has six seeds.
Treat 0.4 s in a 99th percentile, 2 s in "last" and a factor of two in misses as noise.

## The problem

The window for bodies is multiplied by 1.5 when a body is due, and again by 1.33 when it is at risk, under five further conditions.
Traces of the slowest deliveries on NB-IoT showed few lost requests: five or more were all answered, 6 to 12 s later, behind a queue of pieces.
A lost push crosses that queue twice, as an offer and as a response. Late responses then drew further copies. On UHF, one source after the other failed, at 3 to 6 s each.

## Options

All misses are in S, and nearly all are orders of 16 KiB on NB-IoT. *Urgency* is the share of the downlink that the bodies need until their deadlines, mapped to 0 to 1.

| option | L NB-IoT p99 / last | L UHF p99 / last | S NB-IoT p99 | S UHF p99 | missed |
|---|---|---|---|---|---|
| before | 10.5 / 16.6 | 11.7 / 17.5 | 10.5 | 11.6 | 26 |
| the window follows the urgency | 10.4 / 16.2 | 10.9 / 16.1 | 10.4 | 11.3 | 31 |
| and slower pacing, with both rules for retries | 9.4 / 16.0 | 10.5 / 18.0 | 9.7 | 10.6 | 21 |
| the least window while the downlink has had no gap | **8.7 / 13.3** | 10.9 / 17.2 | 9.7 | 10.8 | 70 |
| that rule without any urgency | 8.9 / 16.3 | 11.5 / 17.1 | 9.5 | 11.6 | 66 |
| urgency lifts that rule, from three attempts before a deadline | 11.2 / 18.2 | 10.3 / 17.0 | 10.5 | 10.3 | **7** |
| and a margin for a body after a failure, with shorter timeouts | 11.4 / 20.2 | 10.0 / 15.7 | 10.5 | 10.6 | 13 |
| urgency does not lift a limit on the measured queue | 10.7 / 17.1 | 10.7 / 16.8 | 11.0 | 10.8 | 9 |
| and applies only to the urgent bodies | 10.4 / 16.6 | 10.9 / 17.1 | 10.5 | 10.4 | 10 |

On NB-IoT, every setting traded small orders against bodies. The deadline of 16 KiB in a burst needs about 85% of that link, and with a round trip of 3 s and bursts of loss, only a queue keeps it so busy.
The option that met the target of 15 s nearly tripled the misses. Deadlines rank first, so the last row was the candidate. Eight fresh seeds of S did not confirm it:

| seeds 7 to 14 | NB-IoT p99 / last | UHF p99 / last | missed |
|---|---|---|---|
| before | 10.1 / 16.4 | 11.4 / 17.0 | 7 |
| the candidate, with the rule for retries | 10.6 / 17.6 | 10.5 / 16.7 | 13 |
| the rule for retries alone | 10.2 / 16.8 | 10.8 / 17.3 | 11 |

Its fall from 26 misses to 10 came from choosing among a dozen settings on the same six seeds. So the old factors stay, and the commits 4917840c and a394b3a0 have the options.
The rule for retries gains 0.6 to 0.8 s in the 99th percentile on UHF, for under 1% more bytes, and nothing in the last delivery.
In the fleet of 400 peers it gained nothing (12.2 / 22.2 on UHF), and it made a small order late in the seeded fault schedules. So it applies only to own orders among mostly other ones, which yield to its copies.

## Deadlines in attempts

| fleet of 400 peers, 4 to 6 seeds | LTE-M last | NB-IoT last | UHF median / last |
|---|---|---|---|
| 16 s | 1.68 | 17.0 | 2.7 / 18.4 |
| 2 attempts, and 3 on slow links | **1.22** | 17.9 | 3.4 / 20.2 |
| 1 attempt, and 2 on slow links | 1.25 | 17.1 | 3.5 / 22.5 |

Slow links have no idle time to spend, so they keep the 16 s.
Two rules for their retries were each left out of the candidate once, in S:

| | NB-IoT p99 | UHF p99 | missed | rule kept |
|---|---|---|---|---|
| both | 10.7 | 10.7 | 13 | |
| without two or three sources after a failure | 10.6 | 11.4 | 25 | for own orders |
| without a cap on the sources while the modem has a queue | 10.9 | 11.0 | 16 | no: within the spread |

The first raised the idle traffic of one seed on NB-IoT from 39.1 to 40.6 MB a month, above its budget. That fleet has no targets, so the rule no longer applies there.
