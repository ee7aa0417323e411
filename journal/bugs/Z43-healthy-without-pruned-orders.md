# Z43: a new station that lacked a setpoint was healthy

- **Found by** an independent tester (a model) of the operator's tools, as a lead. It was reproduced on real processes, with and without a cap at the station.
- **Symptom.** Every other peer had pruned a current setpoint. A new station never ran it, had no problem for 160 s, and `doctor` exited with 0 and a warning.
- **Cause.** Only `synchronized` and `unavailable_count` showed such orders, and no alert covered those.
- **Fix.** The problem `orders_unavailable` lasts while the peer has caught up, and a witness or most partners list orders that it cannot get. One neighbor cannot raise it among several.
- **Test.** `TestNewStationThatLacksAnOrderWhichItsWitnessHasPrunedIsNotHealthy` fails without the fix.
- **Cost.** The peer has no headers of those orders, so it also reports those of other groups, until they arrive or leave the retention window.
