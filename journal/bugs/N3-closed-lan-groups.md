# N3: the halves of a LAN stayed unlinked after a split

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** Four stations that had started behind a disconnected switch got no order after it had joined the LAN.
- **Cause.** A peer stopped searching at three LAN peers, so any four could form a closed group. Smaller groups backed off to 5 minutes.
- **Fix.** A peer without a neighbor outside its site and without a checkpoint for 15 s searches about every 8 s. It also links to the next higher address that answers (`overlay/lan_ring.go`).
  Those links form a ring, which leads out of any group.
- **Rejected.** A further random link for each search never settles while a whole site is cut off.
- **Test.** `TestGroupsOfASplitLANMergeWithinADeadline`, for groups of 1, 4 and 10, and `TestStationThatGetsCheckpointsStopsSearchingItsLAN`.
- **Cost.** In a site of n peers that is cut off, each gets n broadcasts and n answers about every 8 s, and dials one more link.
