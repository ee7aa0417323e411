# K63: peers on saturated processors miss deadlines

- **Found by** the developers (models), on real processes; [saturated-rejoin.md](saturated-rejoin.md) has the cause and the earlier attempts.
- **Symptom.** At a9935ea, `cluster scenarios/basin-drill.json --scale 0.007 --seed 3`, on one core of a busy host, still waited for due orders 275 s after its end.
  It was stopped without a verdict. A simulated fleet of 28 peers misses no deadline at 40 ms for each public-key operation, and 230 at 100 ms.
  How much of that exceeds the processors' capacity was not calculated.
- **State.** Open. No further fix was tried.
- **Test.** `TestSaturatedProcessorsDelayNoOrder`.
