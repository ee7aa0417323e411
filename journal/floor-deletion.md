# When a floor ends, and which orders raise one

## Problem

The promise check on real processes found two ways in which a wiped station ran a setpoint below an order that it had run. Both concern [floors](floors-and-alternating-names.md).

- **A.** Any higher command deleted the floor as soon as it was known. A command supersedes nothing, so the withheld setpoint ran first.
- **B.** An omitted order raised a floor only if it was issued before the fence. A setpoint does not wait for its issue time, so a postdated one had run and raised none.

## Options for A

| Option | Outcome |
|---|---|
| Only a setpoint or a tombstone deletes a floor | The commands of present groups, which a token carries, stay floors after each wipe. Beyond 20 they withhold unrelated subjects |
| A floor becomes a cursor with an unknown result, and no rule deletes it | Rejected by reasoning, not built. A cursor ends with its name and its disk, so the device still needs the rank, and a token has room for 20. The deletion would remain, and would still decide what the next name or disk runs. The merged floor would also write a cursor for every subject |
| **A floor ends once each actuator's cursor is at a head that is not below it, or a stored setpoint or tombstone for all groups supersedes it** | Chosen. The next fence then rebuilds the same state from the heads |

For B, a limit of 30 s after the fence was rejected: a publisher that does not know the time only warns. Any omitted setpoint or tombstone now counts.
The price: a station that has ever had a fence, and holds two setpoints that it has not run, withholds the lower one if a seal omits the higher. It reports that.

## Why the checks missed both

- The exhaustive check calls only `DecideSubject`. Its floors are a copy of the rule that raises them, and it deletes none. It has no floor for an omitted order, excuses going back below one, and never combines omission with a wipe or with postdating. It was not extended, since another copy of the rule would share its mistakes.
- The random histories run the real code, but sealed every order, had no groups, and postdated only commands.

## Random histories with floors

`TestStationUndoesNoOrderThatLeavesItsHeadsInRandomHistories` adds omissions, postdated setpoints, changes of groups and later commands. All figures are simulated.

| Code | Failing seeds | Causes |
|---|---:|---|
| Before | 26 of 100 | All ran a lower order |
| With the fixes of A and B, and the first four rows below | 8 of 1,000 | 5 missing bodies, 1 failed write, 1 missing report, 1 error of the test |
| With those fixed | 3 of 3,000 | 1 fence without a time, 2 missing reports |
| With all fixes, and wiped witnesses added | 0 of 5,000 | |

| Defect | Found by | Fix |
|---|---|---|
| A higher postdated command prevented the floor of a former group | Reading | The floor depends on the cursor and the setpoint in force, not on the highest order |
| A header deleted the floor, and a seal then omitted it | Reading | Only a stored order deletes it |
| A group's tombstone deleted the floor, and the station then left that group | Reading | An order of a group deletes it only at the cursor |
| A group's setpoint kept the group's command out of the token, although a lower setpoint was for all | Reading | The search continues below orders of groups |
| The fence passed a header, and the rotation arrived before the body | Histories | A header counts if it was verified in its own generation or during a fence. That flag is saved |
| A floor's write failed, the token's succeeded, and the station crashed, so it never read that note again | Histories | Each write of a token or of the fence's state includes the floors |
| A fence without a time got no omitted orders, since its scope equalled a routine one | Histories | Its request has the time 1 |
| The fence of a station that is also a witness got none | Reading | The scope of all targets lists them too |
| A withheld setpoint had no report once its successor had ceased to count | Histories | The highest order is reported whenever it is withheld |

While a fence is open, a neighbor with M removed keys can now have a setpoint of an old generation withheld and reported. A witness already could.

## Not covered

The histories target no setpoint at a group, and have one actuator, no renames, no images in their own epoch and no cells.
R370 remains: a station that changes its disk and its group at once runs a setpoint of the new group below a command of the old one, unless an earlier setpoint had put that command into the token. With its disk intact, it withholds that setpoint.
Putting every command of a group into the token would fix it. That enlarges the token of each such station, and beyond 20 withholds unrelated setpoints after the change. It was not measured.
