# Review of starts, retirement, shared syncs and tunnels

An independent check of [retired entries](retired-entries.md), [shared syncs](shared-syncs.md), [starts](starts.md) and the TCP path, by someone who wrote none of them.
All runs used real processes of 382fda1d in network namespaces, on a loaded machine, once each. None repeated a command, or lost a head or a sealed order.

## Found

| Finding | State |
|---|---|
| A new station whose clock was 10 days fast started 4 s before its three witnesses, whose clocks were right. It dated its fence 10 days ahead, and reported each command as `fenced` until it restarted with the right time | R121. It is the price of the rule for witnesses that resume from their shutdown: the station cannot tell the two cases apart, and the alternative repeats a command |
| An observer that lagged behind a retirement got 6 of its 9 orders, and counted 1 as skipped. A pruned order is counted, a retired one is not | R120. The retired record has no subject, so the count would have to be made at the retirement, in one write with it |
| With a truncated `log/retired`, `status` shows no problem. The next export starts a second statement, and counts orders that the archive has as never exported | As [documented](../docs/storage.md#what-each-failure-does), only identities are lost. The archive still verifies, and keeps the first statement |
| 4,096 idle tunnels without a session take a listener from about 24 to 253 MiB | Bounded, but it doubles the memory of an aged witness |

## Tried without a finding

| Area | Runs |
|---|---|
| Retirement | 7,200 orders of 70 days, written by 4abc533 and by the new program; 12 kills around the retirement; republished setpoints and commands; a backup extracted over the retired store, and in its place; a deleted manifest, a deleted file of records, and both. With intact files, cursors and sequence numbers stayed |
| Power cuts in a retirement | 16 copies of an ext4 image with a log of 4abc533, from the first manifest to the last deletion, with each sync delayed. Each started without a recovery, with the same count and cursors |
| Seals and audit | A rotation after the retirement sealed all 905 heads. A new station, a wiped one, one that had been off, and a stopped consumer got theirs. Exports from before and after continue one statement, and verify |
| Clocks, by `faketime` and qemu | A station 400 days ahead, with steps to 400 days behind and back, and then one witness of three ahead too, pruned nothing and ran each command once. Wiped while that witness shared its error, it waited with `time_unknown` |
| Shared syncs | 14 power cuts during batches of 10 commands and 20 setpoints, as copies of an ext4 image, with 60 ms for each sync. Every order ran, and no command twice. 11 were reported as failed, since the cut preceded the sync of their result |
| Starts | Wipes, spares, copied directories and whole disk images, while witnesses were killed, wiped or down, or one had two addresses. A relay damaged, truncated, dropped and replayed datagrams, and in one run replayed the first of each start 50 times a second |
| Mixed releases | The upgrade drill passes, and so does the getting-started page of 4abc533. Under old witnesses, a new station runs new orders about 7 s later after each start, and keeps `fence_open`. An empty old station runs nothing under new witnesses, as the changelog says |
| Tunnels | Killed and paused listeners, a wipe behind the block, oversized frames, and a restart while the listener was full and above its accept rate. The return to UDP took under 10 s, and an order just after a new block 11 s |

Not tried: a failed sync of the marker, a proxy, and busy witnesses. In the source, a replayed request replaces the queued one of its station and spends that station's budget, so it may delay a start at a busy witness.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestWithheldOrderStartsASearchOnlyIfUsefulLinksAreDead` | Weaker: it also passed with live links, because only the second case got a hint. Both cases now count polls first |
| `TestReconnectingDoesNotResetTheQuota` | Weaker: it read only the server's own counter, and no longer required the first two catch-ups. Both checks are back, and pass |
| The tests of late offers and of false announcements | Both fail without their fault. Like the other tests of the search, they require one link on trial where all silent links had to be replaced, which is the new design |
| `TestRepeatedCatchUps*`, K48, the slow leaf's hubs | As strict or stricter, though a catch-up has 12 orders instead of 30 |
| The idle budget on NB-IoT | Stricter for honest fleets. The fleet with censors has no upper bound |
| `TestIdleHourFitsTheDailyBudgetWhateverTheHistory` | Weaker since the change of starts: the 10% applies to the lowest of three seeds. Not restored, because the cause of the extra requests is unknown |
