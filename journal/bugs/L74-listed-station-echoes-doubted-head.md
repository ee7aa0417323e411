# L74: a station that its gateway lists as a witness confirms the gateway's doubted head

**Found by** an independent tester (a model) of the fix of [E75](E75-only-witness-ends-the-wait.md), on real processes.

**Symptom.** A gateway lists three core witnesses and its own station, which lists only the gateway. Both return from a rotation before the uplink does, and both run an order of removed keys within 3 s.

**Cause.** Two peers that await each other's head accept it, and the station's confirmation then ends the gateway's wait.

## Why it stays open

Failed attempt: without that exception, two witnesses that list only each other never confirm a head again, and their stations wait 10 s after each start (simulated; see E75).
The station sees the same messages in both fleets, since a head does not say how many witnesses its sender has. A flag for that was not tried.
This is K37's case of a witness in a partition with another witness, and is listed there. It also showed before the fix of E75.
