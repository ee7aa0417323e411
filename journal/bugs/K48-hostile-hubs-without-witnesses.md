# K48: hostile hubs isolate stations while all witnesses are down

- **Found by** the developers (models), in simulations; see [hostile-and-dead-witnesses.md](../hostile-and-dead-witnesses.md), which has the earlier attempts.
- **Symptom.** At a9935ea, with 18 hostile hubs, 3 honest relays and 70 stations, 4 seeds miss 20 to 120 deadlines each (simulated).
- **Cause.** A station whose neighbors are all hostile has no evidence of what it lacks.
- **Test.** `TestHostileHubsDelayNoOrderWhileAllWitnessesAreDown`.

## Earlier attempts

Failed attempt: searching without evidence of a missing order. In a trace, the station's last honest link ended with its witness, and nothing prompted another search.
On 20 seeds with 1,499 misses (simulated), a leaf that replaces a random link every 2 s had 9,339, and one that runs the starvation test every 10 s had 4,075.
Probably both give up honest links for hostile ones, which are six times as many. Both were reverted.

## Fix

[Polls](../search-without-witnesses.md) supply the missing evidence. In 2 of 30 seeds, stations still miss orders because their address books predate all three honest relays, which is K42.
