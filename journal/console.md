# The console: proposals instead of files

Fifty decisions took 300 file hand-offs and 150 phone calls, and nothing told an administrator that a signature was needed.
The console must remove that without gaining authority: whoever controls it may delay an order, but not cause one.

## What a signer answers

| Option | Verdict |
|---|---|
| `y` to the proposal on the screen | Rejected. A console can replace or add a proposal between the reading and the key press. |
| `sign all` | Rejected for the same race. |
| Digits of the ID | Rejected. A console can search for a short collision, and 32 digits are too many at night. |
| A number that the signer's program assigns when it shows the bytes, and never uses again | Chosen. `sign 3-9` still answers many at once. |

With two consoles, a withdrawal may reach only one. Offering a proposal while any console has it open let `sign 3-9` publish a withdrawn order
through the other console. Now one console's "closed" suffices. A hostile console gains a delay that names it.

A signer forwards only its own signature. Forwarding all would converge sooner, but a hostile console could add one that makes the honest console refuse the request.

## State

| Option | Verdict |
|---|---|
| A file for each proposal, and a log of events | A kill between the two writes loses or repeats an event, so each would need a repair at the start. |
| The daemon's journal | It keeps every value in memory, and cannot seek to a cursor. |
| bbolt, with a change and its events in one transaction | Chosen. It also supplies the lock against a second console. |

Publishing needs no record of its own progress. An order's ID excludes its signatures, so the peer's log says what is published, after a kill and for a second console alike.
A signed proposal that has not reached the peer a minute after its deadline fails. Otherwise a console that returns in the morning would run the night's commands again.

## Access

Bearer tokens only. Cookies would need defenses against forged requests and DNS rebinding, and a browser sends them to every port of localhost.
Nonces carry an HMAC, so a caller without credentials occupies no table. The OpenAPI description is reflected from the routes' Go types, and an independent validator checks real answers against it.

## Finding the replaced order

Each proposal needs the heads of its subjects at the draft, at the creation, and for each signer.

| Source, with 120,000 heads among 2.2 million orders | Time for each call |
|---|---|
| The log on disk, as `order create --data` reads it | 0.6 to 0.9 s, [measured earlier](drafting-versions-and-cancellation.md). Kept only for cancellations, which need more than the heads. |
| `GET /v1/heads?subject=`, which listed all heads inside the core and then filtered them | 311 to 316 ms, during which the control room's peer did nothing else |
| The same, with a search of only the named subjects | 3.5 to 3.8 µs for a subject with one target. Chosen. |

The last two are three runs of `go test -bench Heads/fleet ./internal/protocol/orderset`, and exclude the API.

## The sequence of publication

An independent tester (a model) proposed ten commands of one subject, and answered with `sign 1-10`. The station ran six, and reported four as `overtaken`: the signer sent its answers at once,
and the console published each proposal in a goroutine of its own. `sign 1-60` also exceeded the limit of 32 requests, and lost 17 signatures.

Each console now gets a signer's answers from one queue. A signed proposal waits until the peer has stored the earlier signed ones with a common subject, which also covers an outage of the peer.
One publisher for all proposals would be simpler, but an urgent order would wait for a sheet of other subjects.

## Large sheets

`BenchmarkConsole` with 1,000 orders, on real processes with `GOMAXPROCS=4` at a load of 40 to 55. Each figure is the worst of 3 proposals.

| Change | Until three signers show it | Until it is confirmed |
|---|---|---|
| Before | 2.2 s | 5.4 s |
| 16 concurrent requests to the peer, so that orders share syncs | 1.6 s | 2.4 s |
| Also one description for concurrent signers, who verify the replaced orders in parallel; 3 runs | 0.78, 0.99, 1.14 s | 1.7, 2.3, 2.5 s |

## A console that calls a proposal closed

A signer stopped at any console's word, so one with a fast clock or a dead peer blocked the others. Now only a withdrawal does. A false one equals a withdrawal that reached one console,
and signing that would be wrong rather than late, so the signer reports it and stops.

## A mistake

A package-level pattern for token names, `[\pL\pN]{0,63}`, allocated 2.7 MB and took 5 ms at the start of every command, the daemon included. `GODEBUG=inittrace=1` showed it.
