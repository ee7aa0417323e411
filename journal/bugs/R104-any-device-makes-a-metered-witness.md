# Any enrolled device could make a metered peer a witness for good

**Found** by the simulator. The peer then copied the heads of all targets.

**Cause.** A peer became a witness at the first request that named it.

**Fix.** A metered peer becomes one only for a device that has a link from its LAN or that it pins, or if its own `bootstrap` or a list for it names it. It refuses others like a capped one, and both ends report that. A peer that is a witness already stays one.

**Test.** `TestAnotherDeviceMakesNoMeteredPeerCopyTheHeadsOfOtherTargets`, `TestMeteredGatewayServesOnlyTheStationsThatItPins`.

**Cost.** A new or wiped metered gateway must pin the stations outside its LAN that name it.
