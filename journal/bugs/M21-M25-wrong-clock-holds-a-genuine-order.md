# M21 and M25: a wrong clock held a genuine order for good after a rotation

- **Found by** an independent tester (a model) of the fix for backdated orders, which had caused both.
- **Symptom.** A setpoint that was older than the seal stayed `held` as unsealed. In M21 the station had booted with the time of its shutdown. In M25 its clock was fast, a witness was down, and it restarted.
- **Causes.** The present error of the clock was added to the delivery times of earlier runs, although a clock that has stood still was right then. And only memory recorded that a verdict rested on the device's clock alone.
- **Fix.** Only the error of a fast clock corrects an earlier delivery time. The state `backdated-provisional` lets a later run revise a verdict once the clocks agree.
- **Tests.** `TestClockThatStoodStillDuringAnOutageHoldsNoGenuineOrder` and `TestVerdictOfAFastClockIsRevisedAfterARestart`.
- **Cost.** A clock that was slow at the delivery of a backdated order hides it after a restart, as part of K37.
