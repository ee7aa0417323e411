# K42, K41: hostile devices are all of a station's neighbors (open)

**Found by** the developers, by analysis; see [the accepted threats](K33-K39-K41-K42-K44-K46-threat-model-limits.md).

**Promise.** It breaks the delivery to every online peer despite hostile peers. K41 breaks that only in this same case: with the access link there is no honest path, which the 30 s require.
The station delivers nothing false, and stops being `synchronized`. K46 breaks no promise: it lists secrecy, signed releases and the powers of M current keys, which nothing promises.

**Test.** `TestStationAmongMintedIdentitiesGetsAnOrderWithoutWitnesses`, an expected failure.

## Why it stays open

Proof: a station learns addresses only from its configuration, its disk and its neighbors. If the witnesses are out of reach and the rest are hostile, they name only each other, with valid certificates.
The station then sees an honest fleet with dead witnesses and no new order. It has no honest address to try, so no rule gets it the order. Nor can it avoid that state by its choices, since a minted certificate
is the same bytes that the enrollment key would give a real device, and can behave honestly until it has been chosen.
