# X2: witnesses that were listed under two addresses kept a snapshot open

- **Found by** an independent tester (a model), who tried faults that users of other systems have reported.
- **Symptom.** With each witness listed by IPv4 and IPv6 address, a wiped witness or station handed out nothing although a quorum had answered.
- **Cause.** Several own addresses were subtracted only once, and the two addresses of a silent witness counted as two witnesses.
- **Fix.** Every own entry is omitted, remembered certificates merge addresses, and the number of pins limits the count. A wiped peer without pins has no
  evidence that two silent addresses are one device, and a guess could lower the quorum. So `doctor` fails for that configuration while the disk is intact.
- **Tests.** `TestPinsLimitTheQuorumOfWitnessesWithSeveralAddresses`, which fails at f9d45ab, and `TestWitnessWithSeveralAddressesFailsWithoutFingerprints`.

## Why it stays open

Proof: a wiped station has two answers, and two addresses that are silent. In one history they belong to one witness, and two of three suffice. In the other they are two witnesses, the only ones that got a command
which the lost disk ran, and closing the snapshot would repeat it. The configuration and the packets are the same. Asking the witnesses that answer would let them lower their own quorum.

The keys now survive a wipe, and enrollment can name them; see [A witness is its key](../witness-keys.md). The proof still holds for a device that has neither.
