# Ranking a postdated order

## The model

P is postdated. O has the same subject and a lower signed time. O is a *correction* if it was really issued after P, and otherwise a *predecessor*. The signed bytes are the same in both cases.

A station knows the signed times, when each order arrived by its own clocks, the present clocks of its witnesses, and their statements. An arrival only bounds the real issue time from above. So a station proves a correction only
if it held P before O's signed time, and O arrived while P was still ahead. Witnesses are always online, so they usually have that proof, and a station that catches up does not.

| The station sees | History with a correction | History with a predecessor | Result |
|---|---|---|---|
| O caught up before its own signed time | O's clock was fast (Z11) | the same, and O was drafted first | two witnesses decide |
| O caught up after P's signed time | an outage (I7) | the clocks were slow when P came | two witnesses decide |
| P and O caught up, P still ahead | P entered before O | P entered just now | two witnesses decide |
| P not ahead at its arrival, and witnesses state a correction | a disk loss (I7) | P is an ordinary order, and the witnesses lie | signed times; reported |
| O arrives live after P, and was signed before P's arrival | P waited at a cut-off peer (S1) | O waited for its signatures | signed times; reported |
| P far ahead of most clocks, O arrives at its signed time | the usual case | the clocks are slow, and O is as late (S1) | O wins; not reported |

## Options

| Option | Result |
|---|---|
| Draft the correction 1 ms after P, so that the signed bytes rank it | Rejected by reasoning. Drafting is offline and does not know P. Every later order of the subject would be postdated too, for a year if P is, and could not expire before then. |
| Rank P lowest | Reverses two real orders at a station with slow clocks (S1). |
| Adopt the effective times that witnesses state, also after P's signed time | Rejected by reasoning. A witness with a slow clock that has yet to get a predecessor states a time below it. |
| Let witnesses alone decide | Their device keys could revert any setpoint, and a log without a postdated order would be ranked by clocks. |
| Witnesses state proven corrections, which apply where the station's own clock saw P ahead; report the rest | Chosen: `witness/corrections.go` and `witness/disputes.go`. |

The local rules stay, because they need no live witness. The result is more mechanism, not less: one message and one problem.

## Cost and limits

A dispute starts a clock round, for which orders that can expire wait up to 10 to 20 s if a witness is silent. A witness that holds a discounted setpoint adds 1 byte to each time answer, and about 37 for each corrected order.
A correction that was skipped first is handed out as `attempt` 2. A station can execute P before its witnesses answer. Corrections beyond 256 for one device are not stated, so a full list leaves the dispute open.
A dispute that rests on a live arrival ends at a restart, if two witnesses rank the orders alike. A survey has no alarm for a dispute, but shows O as `skipped` unless the operator's peer ranks P above it too.
