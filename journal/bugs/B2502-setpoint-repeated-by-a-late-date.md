# One fence repeated a setpoint twice

**Found by** the lab's checker, once it counted repeated setpoints. Simulated: `faults --regional --seed 92`.

**Symptom.** A restored station whose clock was a day slow ran its setpoint as attempt 2, and again as attempt 2 after 10 s.

**Cause.** The first handout preceded the known time. Such handouts were dated only after the start's wait, but the witnesses' return renews that wait, and the fence got its date during it. The cursor then looked older than the fence.

**Fix.** Those handouts get the fence's date as soon as the actuators see it.

**Test.** `TestFenceThatIsDatedDuringTheWaitOfItsStartRepeatsNoSetpointAgain`.

**Cost.** None.
