# K33, K39, K41, K42, K44, K46: which promises the accepted threats break

**Found by** the developers, by analysis for `docs/threat-model.md`; K33 and K44 in the simulator.

**K33.** Open. It breaks the catch-up in 2 minutes, and the promise of no servers. No fix is possible: an empty disk holds only the enrolled addresses, and any lookup service is another such address.
Test: `TestWipedStationCatchesUpWithoutBootstrapPeers`.

**K39.** Open; see [the proof](K39-hostile-witness.md). It breaks "a confirmed order survives its entry peer" and "no answer claims more than is known". The reported skip is within the promises.
A peer can always discard what it has proved to hold, so only more independent witnesses help. A spur has one, and elsewhere requiring two makes one dead witness of two stop every confirmation.
Test: `TestOrderThatAHostileWitnessConfirmsIsOnAnotherDisk`, which shows the false confirmation only.

**K41.** No promise breaks if the attacker has the access link. The deadline needs an honest path, and an actuator is protected only from orders whose successor its peer or an honest
delivering neighbor knew. The peer stops being current, as promised. An eclipse by neighbors is listed as K42.

**K42.** Open; see [the proof](K42-minted-neighbors.md). It breaks delivery despite hostile peers while no witness is in reach. Until the retirement, a minted certificate is indistinguishable from a real one,
so no selection can prefer the real ones. Filling the table of reports with false orders also needs M old keys, which the first assumption excludes.
Test: `TestStationAmongMintedIdentitiesGetsAnOrderWithoutWitnesses`. It starts with the station surrounded, and does not model the selection.

**K44.** No promise breaks. The simulated 93 s are within the 2 minutes, which `TestLyingNeighborCostsNoDeadline` checks.

**K46.** No promise breaks. M current keys are the authority by definition, and nothing promises secrecy, signed releases or MQTT messages, the end of an unrevoked certificate,
the marking of look-alike letters, or that an archive is the newest.

## Verdicts of an independent judge (a model)

**K41 breaks a promise in one case,** by reading. With the access link there is no honest path, and the promises on successors and on `synchronized` hold. With hostile neighbors only,
honest peers are reachable, so delivery despite hostile peers fails. K42's known issue and test cover that case. Full standby links leave the checkpoints; their delay was not measured.

**K44 breaks the catch-up in 2 minutes,** which overrules the entry above. **Open;** no new fix was attempted. The existing test's 25 orders use only 59% of what the manual promises for 25 kbit/s, and 40 orders use 94%.
Simulated with 40, on four seeds: 85 to 93 s beside a neighbor that only withholds, 120 to 143 s with false heads (three misses), and 103 to 145 s with false timestamps (two misses).
Test: `TestLyingNeighborCostsNoDeadlineNearThePromisedRate`, an expected failure.

**K46 breaks no promise,** by reading. `sign` promises to escape invisible characters and invalid UTF-8, not look-alike letters, and the other exposures lie outside the promises.
That an earlier certificate stays valid did break those of coverage and drafting: R5, Q4 and K18.

## Why it stays open

Proof: of K33. A wiped device holds only its enrolled addresses, and all of them are down. Take two fleets that differ only in the address of the one live relay,
which is outside the device's LAN. The device has the same disk and receives nothing in both, so it sends the same packets, but it must reach a different address in each.
Only a scan of all addresses does that: 2^32 in 2 minutes for IPv4 alone. The relay cannot begin either, since the device's NAT drops packets that it has not asked for.
