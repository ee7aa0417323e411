# M24: a witness that is cut off from the others ends a station's wait

- **Found by** an independent tester (a model) of the fix of K37.
- **Symptom.** A witness missed a rotation in a partition in which it kept a neighbor. A station that started there ran an order of the removed keys, although the partition healed within its wait.
- **Cause.** A witness's head counts as confirmed until it has an outage of all its links.
- **Fix.** The confirmation expires 30 s after another witness has last stated its head, as a station's does after an outage of 30 s. A witness that lists itself as a bootstrap peer
  asks the others every 10 s, so its handshakes still carry the confirmation. Any other peer asks them only while a link awaits its head.
- **Test.** `TestWitnessThatIsCutOffFromTheOthersDoesNotEndTheComparison`. The tester's script passes on real processes.
- **Cost.** While only one of several witnesses has been up for 30 s, each start waits 10 to 20 s: that witness sees what it would see in a partition. A witness without a link to its own
  witnesses counts only together with two others, or all. Witnesses exchange a few packets every 10 s.
- **Limit.** Two witnesses in one partition confirm each other, since they see what they would see if the others were dead. That, and a rotation within the last 30 s, are listed under K37.

## The first attempt

A witness needed a statement of the last 2 s, and asked for one when a station asked it. Its handshakes then never carried the confirmation, which cost every slow station a round trip at its start.
Together with the fix of K60, it raised the failed seeds of `faults --slow-links --seed 70000` from 87 to 137 of 1,200, and added 7 late small orders at stable peers (simulated).
Of the first 400 seeds, 32 failed before, 48 with that attempt, and 37 with the fix alone.
