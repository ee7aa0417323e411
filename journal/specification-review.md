# Review against specifications, and of changes to tests

## Problem

The code was written from the design, together with its tests. An independent review compared it with
what it relies on, read the links, the core and the broadcast for defects, and checked the history of the tests.

## Specifications

The sources were the code of the Noise, SSH, Reed-Solomon and MQTT libraries in use, OpenSSH's `PROTOCOL.sshsig` and
`PROTOCOL.u2f`, sections 11.3 and 11.4 of the Noise specification, `sd_watchdog_enabled(3)`, and two MQTT 5 requirements
as quoted by other implementations. The row on `fsync` was checked against no text.

| subject | checked | result |
|---|---|---|
| Noise | `IXpsk0`; order of the two ciphers; `REKEY`; nonces that continue across a rekey; state changes only after authentication; the static key against the certificate; the generator's seed | Agrees, but for one point: Noise expects a secret pre-shared key, and ours derives from the genesis record. No authentication rests on it. It binds the network and hides nothing from those who hold that record. |
| SSHSIG, `sk-ssh-ed25519` | signed data, namespace, hash, application digest, flags and counter | Agrees. User presence is required. |
| Reed-Solomon | at most 256 shards, above which the library selects another code; equal shard lengths | Agrees. Below 20 shards, and without vector instructions, the library builds a table of 32 MB: bodies of 1 to 4 KiB did that on ARMv7 and MIPS. The coder now has at least 20 shards; the format is unchanged. |
| `fsync`, `rename` | file before directory; a failed sync is never repeated on the same pages | Agrees. `safefile.Create` is not atomic, and `safefile.Replace` keeps the mode but not the owner. |
| `sd_notify` | abstract sockets, `WATCHDOG_PID`, half the timeout, a watchdog that passes through the core | Agrees. |
| MQTT 5 | packet size, retained messages, reason codes, topic names | Differed; see below. |

## Defects

Each has a test that was seen to fail without the fix. All are simulated, but for the last.

| defect | effect | fix |
|---|---|---|
| An acknowledgement of a packet that was never sent | Every later loss counted as reordering. One 8 KiB message to a neighbor that had left cost 4.6 MB a minute, and the link never timed out. | The link closes. |
| A proof shortened for a fetch that the receiver had abandoned | The honest source was banned. | Such a piece is ignored, from the sources of an abandoned fetch only. Ignoring it from everyone failed the test of forged pieces. |
| Grants for old bodies spent the encoding budget | The only holder of a new body did not serve it. | A first encoding needs no budget, and is evicted last for 3 s. |
| Four fast stallers that claim to be ahead | A listed 64 KiB order went to each in turn, and had not arrived after 20 s. | After one timeout the lister is asked: 11 s. |
| The catch-up quota belonged to the link | Seven links drew 15.0 MB of a 2.1 MB log. | It belongs to the identity: under 3.2 MB. |
| An MTU above 16 KiB at both ends | The first fragment closed the link. | Packets are at most 16 KiB. |
| An order above the MQTT broker's packet size | The bridge repeated it for ever, and forwarded no later order. | It is reported as failed, as is an empty payload that nobody received. |

In `catch-up-mixed`, seeds 1 to 3, the last `back_4g` peer took 29.3, 29.7 and 30.3 s before the change for stallers and
32.0, 30.0 and 29.6 s after it; the last controller 75.9 to 77.2 s and 76.4 to 78.9 s (simulated).

**Wrong guess: the quota would cut the leeches' traffic in `basin-flood`.** A leech goes to a new victim every 30 s, and
draws far less than one copy from each. What cut that traffic is the rule that a client gets nothing that its own
digest claims: at scale 0.015 a wired peer sends 43 MB with it and 209 MB without it (simulated). The lab's leech sends
its true digest. One that claims to be empty still draws up to one quota from each relay, at the lowest priority.
The quota has a cost: a device with one neighbor, emptied twice within an hour, waits for it to refill.

Found by reading, and not reproduced: a neighbor that acknowledges only packets without messages can make a peer repeat
its control messages for as long as it goes on, ahead of orders; and reconnecting resets the limit on live pieces.

A later reading found that a piece in a link's queue kept all pieces of its encoding alive. A slow neighbor that asked
for one piece at a time of twelve bodies held 45 MB with 213 kB queued (virtual network, real heap). Each piece is now
allocated by itself. Encoding 64 KiB took 0.58 to 0.84 ms instead of 0.48 to 0.59 ms, in three alternating runs on a busy
machine (real); buffers of seven pieces were no faster.

## Changes to tests

Every removed or changed line of the tests, the checker, the network model, the fault generator and the hostile
behaviors was read, up to commit 9acf3be. The sample scenarios have not changed since they were added.

| commit | change | verdict |
|---|---|---|
| f4dff8f | The registry test's threshold fell from 30 to 18. | Easier, with no reason given. Restored; it passes. |
| 1bc2ee6 | The full-relay test went from one relay to four, and no longer bounds the neighbor count from above. | Easier. It follows a change of design: a scarce relay now takes more links. |
| d9a001a | The 29-day test went from three wired peers to one. | Smaller fleet, same assertions. |
| 330fc04 | The reconciliation fuzz test gained an honest partner, and its timeout fell from 5 minutes to 2. | Sound: the injected message makes the first partner hostile. |
| 86fb508, ddc9d47 | The fault generator no longer draws two combinations. | Narrower, but no protocol could pass them; see [checker-rules.md](checker-rules.md). |
| 1f9f1b2 | An unsealed order that its entry peer refuses is no miss. | Easier, and within the scenario format's rule for rotations. |
| fd831cb | A queue drops by the start of a transmission, not its end. | One packet more of queue; it matches the external emulator. |
| 0a55608, d96995c | Hostile dials count against the 15% cap. | The format requires it. The cap is divided by an estimate, so hostile traffic stays well below it. |
| 19b6406 | Crash tests: 3 seeds for each fault point instead of 8, and 300 random seeds instead of 240. | Fewer seeds; the same fault points. |

No deadline or hostile behavior was otherwise made easier.

## Structure and test time

A search for repeated lines found import blocks, constant tables and command declarations; by reading, the directory
sync existed twice and now exists once. The only unreachable function was public, `Client.GetOrderRecord`, and now has a test.

The longest process test is 50 restarts that each wait out the one-second comparison of chain heads, and the longest
reconciliation test is 29 days of an isolated peer's retries. Neither can shrink without testing less, so both remain.
On two shared cores with a warm build cache, all tests took 183 s (248 CPU-seconds), and the short run under the race
detector 287 s (434 CPU-seconds); measured once, on real processes.

## Second review

It covered the changes from commit 4f30d7e to b419a13 that touch a specification. The sources were Linux's `fsync(2)`, `sync(2)`, `rename(2)`,
`open(2)` and `timerfd_create(2)` (man-pages 6.03), the Noise specification's nonce layout, and the Noise library.

| change | result |
|---|---|
| Bulk enrollment syncs its own files, or calls `sync(2)` above 500 devices | **Differed.** `sync(2)` "is always successful", so after a failed writeback the roster could pin keys that were not on disk. It now calls `syncfs(2)`, which reports that since Linux 5.8. Other systems sync each file. |
| New directories | **Differed.** Syncing a file and its directory does not cover the directory's own entry. `device init` printed its request without that sync, and `merge`, `supplement create` and the audit archive omitted it too. `safefile.MakeDirectory` now syncs each parent. |
| `safefile.ReplaceAll` | Agrees: all files are synced before any rename, and each directory afterwards. |
| The recovery marker has content | Agrees: it is written like a state file. |
| The store opens files with `O_NONBLOCK` | No effect on a regular file today, but `open(2)` advises against depending on that, and the open fails instead of waiting if another process holds a lease. Left as it is. |
| A ChaChaPoly wrapper without allocation | Agrees: 32 zero bits and the little-endian counter. No test would have noticed a difference, since both ends use the wrapper; one now compares it with the library. |
| At least 20 shards in the coder; one allocation for each | Agrees. The test against the Cauchy formula covers a body that has surplus shards. |
| A `timerfd` for the core | Agrees. A delay of zero would disarm it, and the least is 1 ms. |
| SSHSIG, MQTT, `sd_notify` | Their code has not changed. |

Both fixes were checked with `strace`, not with a failing disk or a power cut.

**Structure.** Outside test support, `deadcode` finds only the public `record.ParsePublicKey`, which stays for other programs. A type-checked search for identifiers without a
reader led to the removal of one counter, and of two names that only a test used; counters that tests read stay. Nearly all pairs of repeated lines are imports, constants and command declarations. An interface, a
sleep and an iterator adapter existed twice and now exist once. Files of the commands, the cluster runner and the signing code that had two jobs were split.
