# K63: peers on saturated processors miss deadlines

- **Found by** the developers (models), on real processes; [saturated-rejoin.md](../saturated-rejoin.md) has the cause and the earlier attempts.
- **Symptom.** At a9935ea, `cluster scenarios/basin-drill.json --scale 0.007 --seed 3`, on one core of a busy host, still waited for due orders 275 s after its end.
  It was stopped without a verdict. A simulated fleet of 28 peers misses no deadline at 40 ms for each public-key operation, and 230 at 100 ms.
- **Test.** `TestSaturatedProcessorsDelayNoOrder`.
- **Capacity.** At 100 ms, the 225 signatures of the test's 75 orders take 22.5 s of each processor in 90 s, so they alone prove no limit. A station checks 228, so few are
  repeated. The simulator also scales the cost of each packet, to 5 ms or more, and the traced witness handled 60 to 150 packets a second after the restart.

## Why it stays open

Failed attempt: fewer handshakes after the restart. On 20 seeds with 3,732 misses (simulated), two concurrent dials at most gave 3,561, and also no dial beyond
the minimum of neighbors 3,981. Both are within the spread, and were reverted. [saturated-rejoin.md](../saturated-rejoin.md#bodies-are-still-slow) has a reverted attempt on real processes.
