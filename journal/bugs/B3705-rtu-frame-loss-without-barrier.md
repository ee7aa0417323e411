# Lost RTU frames make a burst late at a unit without the echo function (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** A unit ignores function 8, its rows have the default `read_back`, and the line loses every 20th request. A sheet of 50 setpoints takes 25 to 38 s, against 10 to 12 s with a barrier and 12 to 13 s in release 29166018.

**Cause.** The read of the `write` address has the function of the missing reply, so only the echo request can be a barrier. Without its reply, the unit's pause applies: 4.1 s for one lost frame on a simulated line.

**No fix was tried.** A shorter pause could give a read the reply of another. A further barrier would send the unit a request that its point map does not name, and needs tests of its own.

**Test.** `TestLostFrameCostsOneTimeoutAtAUnitWithoutTheEchoFunction`, an expected failure.
