# K19: during the upgrade, orders reach only one wire version

**Found by** the developers, in the drill of `journal/upgrade-drill.md`. **Open.**

**Symptom.** A confirmed order misses the stations on the other wire version. A first-release station stores an order that names it, and does not act on it.

**Cause.** The versions derive different session keys and have different messages. Device targets are newer than the first release.

**No fix was attempted.** Only a change of the first release's program could make it obey a device target. Linking would need all of wire version 1 in the current
program, and the project keeps no code only for old programs. This release has the wire version of the second, so that upgrade is not affected.

**Test.** `TestPeerWithTheKeysOfWireVersion1GetsASession`, an expected failure. It has the first release's key derivation, not its messages.
