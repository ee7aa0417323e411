# An enrolled rate is only a first guess

All figures are simulated. "Before" is cf57633.

## Problem

The design made a stated rate an upper limit, but deadlines follow the real rate. Peers that stated a quarter of 11 to 14 kbit/s
requested at 3 kbit/s, and never got some one-shot commands during the run. An undeclared peer on the same link had no such limit.

## Decision

This departs from the design. A sample that exceeds the certificate's rate by more than the error of a train lifts the limit to that of an
undeclared peer: by 2 times. Smaller differences keep the stated rate, so exact declarations
gain no measurement noise. Neighbors accept the higher downlink, but still grant uplink and roles by the certificate.
A rate in `quorumcast.toml` is the operator's choice for that device, and stays an upper limit.

| `faults --seed` | before | samples lift the limit | also: no limit below 9.6 kbit/s, and a refuted downlink lifts the uplink's limit |
|---|---|---|---|
| 5011 | 2 skipped, 169 missed | 0 skipped, 14 missed | 0 skipped, 3 missed |
| 5019 | 25 skipped, 75 missed | 0 skipped, 13 missed | not run alone |

The second step was needed because a queue shorter than a train drops it: peer 57 of 5011 kept an uplink of 2.8 kbit/s, and its requests waited.

`slow-burst`, whose rates are exact, missed 0, 5 and 1 deadlines before and 0, 3 and 10 after (`--scale 0.05`, seeds 1 to 3). That is within the spread of seeds.

A first version lifted a downlink's limit at 1.2 times. Trains during a catch-up overstated an exact 1,000 kbit/s by that much, and the
estimates then ranged up to 50,000. The last weak 4G peer of `catch-up-mixed` took 349 s instead of 212 s, and 9 deadlines were missed.
With 2 times, a reduced fleet takes 211 to 229 s on three seeds. The table above was not measured again.

Lifting the limit only while a deadline is at risk was not built: a train in a burst takes the downlink when it is scarcest.
