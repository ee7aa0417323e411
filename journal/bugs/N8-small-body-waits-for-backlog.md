# N8: a new order of 1,100 bytes came last behind a backlog of large ones

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** A station with 300 kbit/s got it after 91 s, behind 50 orders of 64 KiB.
- **Cause.** A large body yielded only by a function of its own transmit time, however far the backlog had extended its deadline.
- **Fix.** It also yields three quarters of that extension, in proportion to its size.
- **Test.** `TestSmallBodyOvertakesABacklogOfLargerOnes`, which fails without the fix.
