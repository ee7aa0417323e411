# K21: old commands came again after every witness had lost its disk

**Found by** the promise check, once, after four peers had lost their disks within about 6 s ([the journal](../recovery.md)). That history was not kept, and the recovery has been replaced since, so this may be another cause of the same symptom.

**Reproduction.** Ten real daemons with a default consumer each, two or three witnesses, 0 or 20% loss, and about three orders a second. Four random peers lost their disks within 6 s, again after each recovery.
Of 136 rounds, one wiped both witnesses within 0.2 s. Three peers then got 1,147 acknowledged commands again as `attempt` 2. No command came twice as a first attempt.

**Cause.** The wiped witnesses answered each other, and the stations that asked meanwhile, with empty listings. A command that was issued before the log began was then only "uncertain", although nothing spoke for its being new.
The case is outside the assumption that one closing witness held what the lost disk held, but it repeated every unexpired command.

**Fix.** If all answers are from recovering witnesses, such a command is skipped and reported, and a witness in that state lists it as undated. The exceptions are a command that a witness dates as new,
and one that arrives live over 30 s after the log began. After the recovery, the station asks its witnesses before it skips.

**Measured** on real processes, with every witness wiped in each third round:

| Version | Rounds | Repeated commands |
|---|---|---|
| Before | 41 | 3,478 |
| First attempt, which exempted every live arrival | 81 | 17, each published under 0.5 s before a wipe, and pushed again by neighbors |
| Fix | 87 | 0 |

**Test.** `TestLossOfEveryWitnessDiskRepeatsNoCommand` fails without the fix.

**Cost.** A new command that was drafted before such a loss, and that no witness can date, is skipped and reported (K1). It used to start at `attempt` 2, which the bridges skip too.
The rule compares the issue time with wall clocks, so a command from a fast clock can still come again as `attempt` 2 (K3).
