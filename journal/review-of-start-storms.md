# Review of start storms and of the radio cells' security

An independent review of [start storms](start-storms.md) and [radio cells](radio-cells.md). Each fix has a test that fails without it.

## Deferred checks of tokens

**A confirmed token could be lost, and an image then went unnoticed.** A store counted as a repetition if its value and signature equalled those of the held token, even an unchecked one.
A token is cleartext. So the unit whose certificate the witness held, such as the unrevoked predecessor of a spare, could store a copy first, or one with another note.
The witness confirmed the spare's store as a repetition, and the later check discarded the copy. Before the deferral, no unit could lower a token.
Now an unchecked token is checked before any request under another certificate, and a repetition must have the same note. This was reproduced in the core, not on real processes.

Nothing else was found. A device of another serial number, or without a certificate, cannot reach an entry. Pages and handovers check a token before they state or compare it, and the previous tokens share its journal value.

On a real witness with 20,000 stations, a quarter signed their second token with a wrong key. The witness was killed after it had confirmed 2,500 false tokens and 7,500 true ones.
After its restart it stated every true token, and for each false one exactly the token before it.

## Saved keys and CIRCL

No wrap key encrypts two plaintexts. Both derive from the witness's link key, the network ID and the station's certificate, and from nothing else.
A new certificate or link key changes both, and a restore repeats both. A key that was saved for another certificate fails to open, and is derived again.

CIRCL clears the highest bit and reduces the key before it compares it with the five points of low order. The test had 2 of their 14 encodings. It has all now, and passes on amd64 and 386.

## The count of timeouts

The scenario format counts each bounded wait that runs out while most witnesses are reachable. The new rule left out those that had passed a recent rank. **That was a relabelling, and the count is restored.**

| Simulated | With the new rule | Restored |
|---|---|---|
| `mass-wipe` at a tenth, seed 22; the waits end at the same times | 0 of 800 | 690 |
| R132, wiped stations without UDP | about 1 in 25 | 33 of 36, over 12 seeds |

Such a wait still ends without its fence, so a new command can overtake older setpoints. A new order can also rank below the recent rank, if it has an older generation or a low version. `mass-wipe` is now R263.

The fingerprint stays, since it is a real gain: a deferred station that lacks a recent head waits 25 s instead of 10.
No order was found that it wrongly releases. It passes only ranks above which the station has every head, and counts only with the chain head of the same answer.

## Replaced tests

| Test | Verdict |
|---|---|
| `TestFadedPeerPostponesTrainsDuringABurst` | The same limit as a mean of three seeds. Without the postponement it fails with 23 trains against 12. |
| `TestSlowStationToleratesOnlyOneLateOrderAndOnlyIfItWasOffered` | Its assertions are unchanged. It only begins after the routine query. |
| `TestBurstsCrossASlowGatewayInBothDirections` | **Weaker**: one NB-IoT seed could take 90 s instead of 50. A seed over 50 s now passes only if 12 further ones stay within 50 s. |

The three seeds take 23 to 29 s. Of 55 seeds, 3 took over 50 s, so a change of the protocol can still fail that test by chance, though less often than with the old limit.

## Radio cells

- **Fixed: one station could stop a cell with 80 bytes a second.** Its requests for old blocks went ahead of new orders, and had no limit. At 60 kbit/s without loss, a small order took 122 s, and one of 8 kB over 300 s.
  A station's repairs now get 10 s of air time and then a quarter, unless the channel is idle. Those orders take 9 and 14 s. Four stations together can still fill the channel, as one can by jamming.
- **Fixed: one forged header changed a served station until its restart.** A count of 255 stations spread its repair requests and divided its air time. It now takes those counts and the rate only from a signed packet.
  A station without a base must still believe a header, up to 64 stations, and forged tags can fail its join.
- **Open, R260.** A base that is resumed from a snapshot of its memory repeats its key and its packet numbers. The signatures still hold. A random nonce would repeat too, so a fix needs a cipher that tolerates that.
- **Sound, by reading.** Each start draws a new key, and no key is saved. A revocation replaces the key, also after its holder has left. A packet number must rise, and a proof is dated by the station's own anchor. Each table has a limit.

With both fixes, 9 simulated cell scenarios on 3 seeds, among them fades, bursts of loss and a base's restart, have the same misses, air time and latencies as before.
