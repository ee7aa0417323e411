# Erasing old administrator keys

**Problem.** A peer that missed a rotation still trusts the old keys, so they must be erased. Erasing them while the
rotation is unpublished, lost or on the losing side of a fork leaves 60,000 devices without a quorum, for good.

**Options.** These were compared by reasoning; only the last was built.

| Evidence that permits erasure | Why not |
|---|---|
| None: erase when the old key signs | A draft that is then lost is fatal |
| The chain file contains the rotation | A chain file can come from one peer whose disk then fails. It also does not show that the new keys can sign again |
| One peer's count of neighbors on the new head | It trusts one peer, and needs that peer on the administrator's machine, where no key should be |
| Device-signed confirmations from several peers, each with an order of the new generation | Chosen |

The order inside a confirmation is verified against the chain, so the proof that the new quorum works does not depend
on the device. A lying device can only overstate how many disks hold the rotation, and the administrator's own chain
file is one more copy.

**Second successors.** The memory of what a key has signed is a file beside the key, not in a per-user directory,
because keys travel on removable media. It is written before the signature. Only signatures for the outgoing generation
are recorded: the new keys cannot fork the chain, and guarding them would add a step to every corrected draft.
Abandoning takes an ID, since the draft may be the file that was lost.

**What went wrong on the way.**

- The first roster kept one certificate for each device. A certificate that was reissued but never installed would then
  have been the only one in a retirement, and the device would have been cut off. The roster now keeps them all.
- `verify` on signatures alone would call a fresh order of removed keys valid. A chain file holds only the hashes of a
  seal's pages, so `verify` needs the rotation's file as well, and an audit archive carries the pages.
- A seal covers 30 days, but an auditor samples last spring. Sealing a whole generation would make every rotation about
  three times larger for every peer (calculated: 256 page descriptors against 71). Older orders are reported as
  `attested` instead.
