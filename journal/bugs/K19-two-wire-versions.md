# K19: during the upgrade, orders reach only one wire version

**Found by** the developers, in the drill of `journal/upgrade-drill.md`. **Open.**

**Symptom.** A confirmed order misses the stations on the other wire version. A first-release station stores an order that names it, and does not act on it.

**Cause.** The versions derive different session keys and have different messages. Device targets are newer than the first release.

**Named devices: no fix is possible.** The first release's program decides whether it is targeted, from the signed header and its certificate. No newer peer can change either.
It still verifies the order and logs it once, which is all that the promise of delivery means.

**Two wire versions: within the promises.** Authenticity and single delivery hold on both versions. The 30 s apply to peers that are connected through honest paths, and the two parts have no link.
An upgraded station catches up like any returning peer. It stays a known issue because a confirmation covers only its own part.

**Options.** Accepting the old session keys alone would open links that carry no order, since the messages differ too; a working link needs the first release's session, link, overlay, broadcast,
reconciliation and chain packages beside the current ones. A relay between the two control-room peers would only automate the documented second `publish`.
This release has the wire version of the second, so that upgrade is not affected.

**Test.** `TestPeerWithTheKeysOfWireVersion1GetsASession`, an expected failure. It has the first release's key derivation, not its messages.

**Verdict** of an independent judge (a model), by reading, which overrules "within the promises" above. The split **breaks a promise**: that an order reaches every online peer.
The peers are honest and the network between them works; only the programs refuse the link, so the condition of honest paths does not excuse it. Named devices break none:
the order is verified and logged once, and the manual promises exactly that the first release does not act on it.

## Why it stays open

Failed attempt: a build of this release with the first release's session keys ran beside the first release's daemon, on loopback, each with the other as its bootstrap peer. After 52 s both had no neighbor,
and neither had the order that was published at the other. The first release cannot be changed, so this one would need its whole protocol beside its own: over 14,000 lines, without witnesses or successors,
whose orders would bypass the guards that those provide. That was not built.
