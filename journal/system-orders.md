# System orders

## The problem

A change of groups needed `device install` and a restart at each station, and a change of witnesses an edit of each `quorumcast.toml`.
With 60,000 sites, the witnesses of the first enrollment were permanent. [The manual](../docs/system-orders.md) has the result.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who selects the order | `decision.DecideSubject`, with the saved rank as the cursor, no fence, and only the start's wait as evidence | A built-in consumer: its cursor is in `store`, and its fence needs the witnesses that the order is to replace |
| What marks one | The subject, and a critical extension for earlier releases | A flag in the index and the log: a format change for a fact that the subject already gives |
| Drafting | The usual subject and payload, which the roster resolves in one function | Two new commands: sheets and the console would have needed their own |
| How a certificate takes effect | The peer overwrites the one copy that its packages share, updates the actuators' views as a start does, and closes its links | A new core in the same process: that is a start, so commands would wait for witnesses, and every request in progress would end |
| Where it is saved | One file with the rank, the certificate and the hash of the installed one | Rewriting `device.cert`: two files cannot change atomically, and the enrollment's chain may lack the issuer, so a wiped station would not start |
| How a list is tried | The ordinary registration, on links, with the answers of the next list counted apart | Switching on trial: a wrong list would supply no time and no checkpoints meanwhile. Datagrams: they need the directory, which must go on naming the old device at a reused address |

Links cost each new witness one handshake for each station, so stations move in slots of 5 ms by serial number: 200 a second, and 5 minutes for 60,000. That figure is calculated, not measured.

A move begins a round at the old list too, and waits up to 20 s for it. Otherwise an image from before the move would find its own token at the old witnesses, and be confirmed.

## A station that was offline

Its old witnesses are gone, so the order must come from a neighbor. Catch-up covers 30 days. Beyond that only a witness supplies heads, so a peer offers the list to each new neighbor once it has left the window.
Comparing heads with neighbors instead would have marked the comparison as done, and hidden a missing head for 20 hours after an ordinary outage of the witnesses.

The start's wait ends after 20 s without a witness, and the station then takes both orders. Its consumers wait for the certificate, so that it runs no order of a group that it is known to have left.

A spare with the old list has no address book. Nothing in the protocol can help it if no peer answers; the manual names the ways.

## What failed

- **Witnesses that had nothing to copy.** A new witness copies from its own witnesses. Three that were enrolled only with each other counted as founders, and answered at once.
  In the simulated test, the image of an offline station then repeated a command on 3 of 3 seeds, and at most one of the three had an old head.
  A station cannot refuse such a list, since that is also what remains after the loss of all witnesses. Putting the old list into the order would need a drafter who knows each station's.
  Now an old witness or an operator's peer that moves sends its tokens and heads first, and reports `applied` only after that. An order whose groups leave out the old witnesses gets only the heads (see below).
- **Commands starved the move.** Each command begins a round of the registration, which voided the answers of the new list. With two commands a second and distant witnesses, 9 of 20 simulated seeds had not moved after 15 s.
  Counting a stored token for a minute left 1 of 20, since a round could still end between the read and the store. Postponing the next round while a candidate is being asked left 0 of 40, and needs no such memory.
- **A device that awaited itself.** It recognized its own entry only by reaching itself. With a wrong address there, or a NAT without hairpinning, a list of one or two left it without a majority. The key now decides.
- **An order that undid a later visit.** Certificates had no sequence, so a station that was offline for an order, and then got a later certificate by `device install`, went back to the order's groups.
  A return to a former group also reissued equal bytes, which `sign` showed as no change. Each reissue now has a revision.
- **A hold that began too late.** The consumers waited only once the certificate's order was on disk. A start releases its held writes in any sequence, so an order of the former group ran first on 4 of 60 seeds.
  The hold now begins with the header, and ends at most 10 s after the start's wait, since a body can be withheld: 0 of 100 seeds.
- **Confirmation without a record.** An order for one group got no handover, so an image that returned after the old witnesses' end repeated a command on 3 of 3 seeds.
  The first fix fenced unless a new witness had a token as recent as the disk's. A copy exactly as old as the image passed that.

## Who can confirm a start that moves

Both fixes above judged by the token that a new witness has, but a copy says nothing about later registrations. Only a majority of the disk's own list can confirm a start.
So a new witness records who has handed over, and for which order. A start counts those as read, and fences unless it has a majority. All results are simulated, on 3 seeds.

| Option | Result |
|---|---|
| Always fence without the old majority, and delete the handover | Skips the commands of every intact station that was offline for the replacement. Rejected, since it must miss none |
| Let any one old witness suffice | An image repeats a command if that witness had missed the last token |
| Count the handover of a superseded order | An image repeats a command: under a tombstone, the lost disk had gone on with the old witnesses |
| Count a majority, for the highest order only (chosen) | No repetition in those cases. An offline station fences if a later order, even with an equal list, gets no handover |
| Old witnesses forward every later token | Built later; see below |

A device may register after the handover. With its slot of the move 295 s away, its image repeated a command, so a command now advances the move to the slot of any registration.
That allows up to 1,000 handshakes a second at a new witness, which is calculated and not measured. A device that cannot reach the new witnesses remains (R282).

A lost disk gets its old heads after a list without a handover, if the new witnesses have copied once or the station was online for the move (20 seeds).
If they knew only each other and it was offline, the head ended with the old witnesses, and the station could not tell (R283, 30 of 30 seeds).
Now every peer that keeps all heads gives them to each list in force, whatever its targets. Its receipt is `held` until a majority lacks none, so `coverage --applied` waits for it.
It sends no tokens for such a list, and confirms no start: a station can join the group after the handover, and a new witness records only one order for each old one. So R280 is unchanged.
A station that moves without an answer or a recorded handover reports that a head may be missing. It cannot see a handover of heads alone, so it reports after one too.

**A wrong list above a missed one.** An unconfirmed start alternates between the highest order and up to four superseded lists. Taking any that answers revived a cancelled list during an ordinary outage, and skipped a command.
So it takes one only if a majority of its witnesses has handed over to it. That statement is not signed by them: it prevents mistakes, but a listed device can lie. A list without a handover must still be published again (R280).

## A handover is a relation, not an event

The sections above treat a handover as one copy. But from then on two lists can confirm a start, and their majorities do not intersect. R282 was one of three ways to repeat a command through that.
The others were found with this principle: an image that reaches only the old witnesses, of a disk that had moved without them, and a disk that left the group of the list. The first also repeated on real processes.

| Option | Result |
|---|---|
| The old witnesses refuse all registrations after the handover | Not built. A list that the witnesses reach and the stations do not, as with private addresses, would leave every restarted station unconfirmed |
| They forward tokens in the background | Not built. It leaves R282 open while the new list is down, and does not expose an image at the old list |
| They repeat each read and store at a majority of the new list before they answer (chosen) | None of the three repeats, on 25 simulated seeds each |
| The same, ended by any higher order | An image at the old witnesses repeated after a tombstone, and after a list for its group. So they now also ask such a list, but wait only 3 s, once a minute |

The forwarding must be on disk before any handover is recorded, and must not begin for a wrong list. So a majority first gets the heads, then the witness saves, and then it sends the tokens.
That is one sequence for every list, where moves and the lists of other groups had two. Tokens still go only to a list that targets the witness: a group's witness may be a metered gateway.
The first version answered with the time from before the forward. While the list was down, that made a new command wait over a second on 6 of 25 seeds. The whole answer is now built afterwards.

**The cost** is that a station which has not moved is unconfirmed while a majority of the new list is down, as all moved ones are. Its old witnesses see the same in two histories:
the station was off, or it moved, ran the command and was restored. Only the new list knows which. A higher order ends that wait, since a dead list must not be final. After one, these two histories remain equal:

1. The station was off. The new list died, and the administrators cancelled it.
2. The station moved while it could not reach the old witnesses, and ran a command. The list died and was cancelled, and the image was restored.

The mirror case is an image that reaches only the new list, across a partition that hides both the old witnesses and the higher order. Both are an image whose work no answering witness has recorded.

**R280: a station ends where it would have, had it been online.** It would have taken any list that was the highest for a while and whose witnesses answered.
So those witnesses state that, whether or not the old ones were alive to hand over, and every peer keeps, seals and offers all lists, however old.
A list that was cancelled before its publication was never the highest. The former rule also revived a list that a later one had replaced by the station's own witnesses, and skipped a command.
Refusing every list below one that had got a handover would strand a station under a successor that only witnesses reach. So only a return to a majority of the station's own witnesses refuses it.
A station still tries only 16 superseded lists, and a listed device can still lie.

**The review of the fix for R283.** On real processes the old heads arrived, also with kills during the handover. Its changed test is right: it stops the old witnesses as soon as the manual allows, and a fence makes a setpoint attempt 2.
But the station then reported for a week that a head might be missing, and each restart of a witness took its `applied` back while that list was down. Both ends now record a handover of heads too.
3,000 old heads of 18 kB on average took 52 s, in one run on a loaded machine with 20% loss.

**Random histories** with two more steps, which cut the station off from either set of witnesses, failed in 5 of 200 simulated runs. In four the station had run the repeated commands while it reached no witness.
In the fifth it fenced after a move without its old witnesses. The checker knows neither case, so those steps are not in the test.

## Measured

Real processes on one loaded 32-core machine, over loopback with 20% loss: 100 stations, six witnesses and a control room, with 150 orders a minute.

    go test ./test/process -run SystemOrdersReplace -v -system-stations 100

| Four overlapping runs | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| From drafting until the 106 online peers had applied both orders | 6.0 s | 5.2 s | 8.7 s | 11.1 s |
| The offline station's start until it had applied both and run its backlog | 20.2 s | 20.4 s | 20.1 s | 20.2 s |
| The slowest command at an online station | 7.9 s | 7.7 s | 5.5 s | 7.2 s |
| Orders at actuators, none missed and no command repeated | 5,627 | 6,532 | 6,129 | 5,728 |

The first row was 18 to 26 s in three runs while commands starved the move. After that fix it was 6 to 9 s in five runs, and 22 to 24 s in four.
In the two of those that were traced, one station was late by about the 20 s for the old list, which it asked with the backoff of an idle peer. It now asks as at a start.
With the recorded handovers it was 3 to 26 s in 19 runs on an overloaded machine, 7 of them over 16 s, against 10 s in two runs without. One traced run again had a station that was 20 s late, for an unknown cause.
In the simulated fleet of nine, 50 seeds took 1.0 to 7.7 s with them and 1.0 to 7.4 s without.

With forwarding, at cd90c267, three successive runs at a load average of about 100 took 9.5, 3.3 and 8.5 s for the first row, 20.2 to 20.3 s for the second, and 5.5, 10.7 and 6.9 s for the third.
None missed or repeated any of 5,627, 6,330 and 6,331 orders. The forwards of 60,000 moving stations are not measured.

The wiped station repeats its setpoints once, as attempt 2, as after any wipe. The load pauses during that wipe, whose fence would skip the commands of that time.
