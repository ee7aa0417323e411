# Whether an order has run

## Problem

A receipt said why a station *will* not act, and readers took that for "has not acted". In 23 of 25 random runs of an independent tester (a model),
`coverage` reported executed orders as skipped and exited with 0 (B1203). An interrupted or preempted setpoint read `cancelled` on an intact disk (B1212, B1302).

## Decision

`actuator.Set.findPossibleEffect` is the only function that tells "certainly not" from "may have". Every skip passes through it. It reads:

- the results and attempts of all actuators that move equipment, whatever their present filters;
- the device's fence, unless that is a first start;
- the date of the last deletion of a consumer, which is new in the journal's key `a/`;
- whether the witnesses have confirmed this start, since an undetected image equals a lost record.

The receipt has the state `uncertain`. Readers may only refine it: a setpoint below a higher setpoint becomes `replaced`, and is judged by that.

## Options

| Option | Outcome |
|---|---|
| Use the decision's `mayHaveRun` | Rejected by reasoning. It also counts the fences of a new consumer, a filter and a group, which lose no record. Each second consumer would have made an intact station's history uncertain. And it misses a consumer that is deleted beside another. |
| Keep a deleted consumer's results | It would answer `applied` after a rename, but needs a second table with its own retention. A date costs 6 bytes. |
| A ninth state on the wire | The state has 3 bits, all in use. Earlier operators' peers would refuse the receipt. |
| A bitmap of uncertain runs after the faults | 1,000 alternating orders would exceed the size at which earlier releases refuse a receipt. |
| `skipped` on the wire, with a longer reason, and one feature bit | Chosen. An earlier operator's peer shows "skipped (superseded, but may have run: record lost)" and fails `--wait`, which is right. |

A reason can lack room in a receipt. A skip without one is read as uncertain, so the reasons of certain skips get their room first.

## Cost

A receipt without an uncertain order has the same size as before: the feature bit shares its byte. Each distinct uncertain reason adds 31 to 39 bytes, once.
Each skip at a station of an earlier release is uncertain, so `coverage --wait` fails for a cancelled command there until the station is upgraded.
After a restart without witnesses, an intact station's earlier skips are uncertain until a majority returns.

## Wrong guesses

- I first took the device's fence as exact for setpoints. A setpoint does not wait for its issue time, and `publish` accepts 30 s of lead, so one can run before a wipe and be dated after it.
- With two consumers, the highest standing was the device's. One consumer's `superseded` therefore hid the other's `applied`, and a stopped display was enough for that.

## Not covered

- The results of an order are deleted once the device no longer knows it. If a change of groups fetches such an old head again, its skip counts as certain.
- A setpoint that is dated over 30 s ahead, by a publisher that did not know the time.
