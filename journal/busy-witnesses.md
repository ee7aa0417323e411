# Busy witnesses

A start's wait ended after 10 s whether the witnesses were down or only slow. A restored station then ran an old setpoint
([B1801](bugs/B1801-saturated-witness-ends-the-wait.md)), and a wiped one let a command overtake one ([R263](bugs/R263-command-overtakes-deferred-setpoint.md)).
Silence must end a wait, since an intact station needs no witness for a setpoint. An answer must not.

## Choices

- **One busy answer holds old orders until the evidence is complete, or 100 s have passed.** A hold that needs recent answers would end just when a saturated witness drops everything.
- **The hold is an input of the decision, not a longer start.** So orders that are known to be new keep the bound of 25 s.
- **Confirmed with an open fence counts too,** for a command above a held setpoint. Witnesses that are sending heads are not silent, although none is busy.
- **A witness limits its backlog.** The first version only reported it, and the first run of the script passed. That was a wrong conclusion: a second run failed, since a backlog of over 10 s delays the report beyond the wait.
  The test of that limit then showed that the answer which reveals a restored disk is too large for its request, and that its escalation said nothing about being busy.

## Measured on real processes

300 stations restart at 20% loss, 60 of them from an image. Each of three witnesses has 2% of a core. The host had 32 cores, and other work kept its load average between 40 and 240.

| Code | Stations that ran the old setpoint again, in each run |
|---|---|
| 29166018 | 21 |
| The backlog is reported | 0, 9 |
| It is also limited | 0, 0, 0 |

## Simulated cost

One seed each, so small differences are noise. Times are the median and the last station, in seconds.

| Scenario | Measure | 29166018 | After |
|---|---|---|---|
| `fleet-restart --scale 0.1` | End of the wait, LTE-M | 1.81, 8.84 | 1.82, 7.03 |
| | The same on NB-IoT | 9.47, 16.62 | 9.34, 14.62 |
| | Missed deadlines | 0 | 0 |
| `mass-wipe --scale 0.1` | End of the wait | 10.16, 10.79 | 10.16, 10.79 |
| | Live order | 0.14, 0.36 | 0.13, 0.30 |
| | Catch-up | 10.92, 27.09 | 10.92, 27.27 |
| | Start timeouts; overtaken orders | 800; 0 | 0; 0 |
| `fleet-restart --scale 0.015`, 6 ms for each signature at the witnesses, and one order during the outage | Confirmed, LTE-M | 15.16, 19.74 | 14.74, 22.43 |
| | Missed deadlines, of about 3,600 | 255 | 336 |
| The same with 25 ms | Confirmed, LTE-M | 73.15, 99.61 | 66.34, 89.01 |
| | Start timeouts, of 900 | 900 | 140 |

The timeouts fall because they now count at the end of the deferral, not because starts are faster. In the last case the old setpoint is held until the confirmation, instead of 25 s.
Nearly all deadlines are missed there in both versions. The 81 further misses at 6 ms were not traced.

## What remains

- A station that hears no answer within its first wait cannot tell saturation from silence. At 25 ms, 121 of the 140 were on NB-IoT or UHF. The simulator then reported no backlog to its witnesses.
- The witnesses still collapsed in a mass recovery (B1807, [since fixed](saturated-witnesses.md)). In `TestSaturatedWitnessesServeAMassRecoveryAtTheirRate`, 40 stations need 1,191 datagrams at one witness. They took 8,938 at 20 a second, and 18,179 at 10.
- A neighbor that was resumed with a station still hides the snapshot (K90). Beginning a start when the newest link fails would not help, since that neighbor's link stays up. Asking every new link for its clock would let any neighbor force starts.
