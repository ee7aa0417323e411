# Recovery from a snapshot of the witnesses

## Problem

[The earlier recovery](recovery.md) polled neighbors about each order, and ended on their unverified digests or after an hour.
One false digest repeated 20 of 20 one-shot commands, a new order waited 37 minutes for its consumer, and a reboot during
the recovery skipped commands without a report. The question has one fixed answer, what the network held when the log began,
so it is now asked once, of peers that the operator named. Witnesses describes the result.

## How to transfer the answer

Closing may not need a transfer that grows with the history, and an issue time proves nothing: a command can be drafted a day
before it is published. The sizes are computed for 9,000 orders on 1,000 subjects, a tenth of them one-shot. Only the last option was built.

| Option | To close | Why not |
|---|---|---|
| All IDs | 72 kB for each witness, 60 s on UHF | Grows with the history |
| Only the newest order; everything below counts as old | One envelope | Skips a command that was drafted before another was published |
| A log position, and a question for each order | One envelope | Each back-dated order costs a round trip, and the snapshot is useless once the witnesses are gone |
| Range fingerprints | A few hundred bytes | One new back-dated order spoils a range, so it needs the previous option too |
| **Pages in order of precedence; the first closes** | 0.4 kB and one envelope | The rest is 30 kB for each witness, in the background |

A listing omits what does not target the device and what was already superseded. Entries carry a subject tag, so an order is
released without the headers of unrelated ones.

## A hostile witness

The union lets one witness list anything. Two rules bound that. An order waits for *any* quorum of listings, so an invented
successor or a withheld page costs the time to ask one more witness. And no order above the verified bound is in the snapshot.
Without the bound, a witness could end its first page at an infinite precedence, and list each future command in a later page.
A test with eight kinds of false listing found a third case: an empty listing with a high floor completed the recovery, while it
covered no order. A listing now completes it only if its floor is near the peer's own window.

## What cannot be dated

A device that reboots before any witness has answered cannot prove how long it was off. "Wiped at 0, command at 30 s, back at 60 s"
and "command at 30 s, wiped at 55 s with a clock that was 55 s behind, back at 60 s" look the same. Skipping loses a new command in
the first case, and a first attempt repeats an old one in the second. Such a command is therefore handed out with `attempt` 2,
which breaks neither invariant. The boot ID makes a restart of the process alone exact.

**Wrong guess:** that a witness that cannot date an order should outvote one that finds it new. In 60 simulated fault schedules with slow
links, 16 then skipped a new command, mostly because one witness had been paused when it was published. With any witness enough for `attempt` 2,
1 of 100 remained. There a paused witness read a request 35 s late, so the stated age was too low. It now drops requests for a second after a suspension.

**Wrong guess:** that "all have answered, recovering or not" is safe as it stands. A spur whose only witness was wiped with it got an empty
listing and repeated a command, which the earlier recovery had prevented. A recovering witness now lists nothing below its own bound, except to
its own witnesses. Three wiped peers that each name only the next one wait for each other, and need `recovery close`.

Other faults that the simulated consumers found, in 8 of 200 schedules: a recovering witness counted its own address as a
silent witness, a link to a witness was closed before its first question, and two neighbors with wrong clocks expired every
command at a peer without witnesses. After those fixes, 1,000 schedules passed.

## Independent review

| Finding | Fix |
|---|---|
| One witness address that returned under three certificates closed the snapshot alone | One answer for each address and each key |
| A witness that merely lacked an old command outvoted those that could not date it, so it came again as `attempt` 2 | Commands that came later are listed as such, and only that counts |
| The first clock sample decided an expiry although it disagreed with the device's clock | The hold lasts until the clocks agree or enough have answered |
| A new command that was signed 19 days earlier waited 155 s for listing pages on UHF | The rejected question for each order is now used for such live orders |
| A recovering witness first listed nothing at all, so a new order waited 41 s for that witness's backlog | It lists down to its own bound at once |
| The entry that marked the end of such a page had the precedence of the real order there, which the next page then omitted: "open, close, open" | The mark lies just above that order |

## Times

Simulated, 20% loss, five witnesses, 9,000 orders, 100 fresh seeds, with the earlier broadcast:
`go test ./internal/protocol/peer -run NONE -bench SnapshotClose -benchtime 100x`.

| Link | Median | 95th percentile | Worst |
|---|---|---|---|
| 4G | 0.38 s | 0.51 s | 0.67 s |
| UHF | 14 s | 27 s | 35 s |

## Later findings

| Finding | Fix |
|---|---|
| The byte limit of listings was kept as a time. A page served at the initial rate estimate blocked the next ones for up to 62 s, in 2 of about 230 runs on real processes | It is kept in bytes |
| A request waited 24 s in a full uplink, so its age was too low and two new commands were skipped | The age is stated at transmission |
| A sole witness that was restored after a publication could not date it: 4 skips in about 6,000 schedules | It calls an order probably new if it was issued between the start of the asking log and its own arrival. A margin of 5 minutes for false issue times had excluded exactly the new commands |
| A recovering witness was silent until it held the order at its bound. With that order unsealed, two stations waited 32 s for a supplement, in 1 of 32 runs | It keeps the envelope of the bound, and sends that |
| A snapshot closed between a rotation and its supplement. The hold of an unsealed command hid its open inquiry, which was dropped, and the command was skipped: 2 of 24 runs with slow peers | Inquiries do not depend on the seal |
| A resumed witness could not date a new command, and outvoted one that probably had it by catch-up: 1 skip in those 24 runs. **Wrong guess:** that it can call the command probably new. An old command then came as `attempt` 2 in `TestResumedPartnerDoesNotMakeOldCommandLive` | It abstains, since it has lost no disk. The command is skipped only if all abstain |
