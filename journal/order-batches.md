# Order batches, device targets and the default expiry

**Problem.** Fifty orders took 55 commands, six transfers of 50 files and 650 lines for each signer, while the network needed 1.5 s.
Two mistakes were silent: a misspelled group targeted nobody, and a spare enrolled without its groups ignored its orders.

## The file

| Option | Verdict |
|---|---|
| One signature over a Merkle root of the orders | One touch of a security key instead of 50, but a new record version that no deployed peer verifies |
| Concatenated `ORDER` blocks | A mail client that cuts the text between two blocks drops orders unnoticed |
| One `BATCH` block with a count and one checksum | Chosen. The fingerprint hashes the order IDs in sequence |

## Two rows with one subject

With equal issue times the random ID would decide. "The later row wins" was the first plan, and is not enough: the earlier order can
arrive first, so a gate opens and then closes. Drafting therefore refuses the pair when it knows of a common station. Where it cannot
know, the later row is issued 1 ms later, and the signer's table says so. Rows that name only different devices keep one issue time.

An empty target cell is an error, as is an unknown column in a sheet without target columns. A merged cell or a header "Site" would
otherwise send one gate's order to the fleet.

## Device targets

| Option | What the first release would do |
|---|---|
| Ignorable extension | With no groups, every old device acts on the order |
| Critical extension | Refuses it, and so does not relay it |
| The name as a group, or with a prefix such as `@` | Acts wrongly if such a group exists; nothing forbade one |
| The serial number as a group | Safe, but a signer without the roster cannot read it |
| `DEVICE:` and the name | Chosen. Enrollment always folded groups to lower case, so none collides |

Two real processes of the first release signed, stored and passed on such an order, with `targeted: false`, and the handler did not run.
That is also the cost: an old station ignores an order that names it, so drafting says so.

## Default expiry of one-shot commands

Collecting signatures is estimated at 5 to 15 minutes, clocks may differ by 5, and catch-up takes 2. So 15 minutes would expire
commands in normal use. A day would let a station that returns next morning execute last night's pulse. One hour is between them,
and is a judgment, not a measurement. It counts from drafting, so that a script with an old `--issued-at` still works.

## Spares

"An empty cell inherits when the key changes" fails on a rerun of the same sheet: the key is then unchanged, and the empty cell clears the
groups. An empty cell therefore inherits in any row whose request is a spare's. Absent flags and columns always inherit.

## Sheets

Of 53 variants of an order sheet, one was misread: a no-break space stayed in a subject, which then superseded nothing. Decomposed accents
and a time with a space were refused. All three now give the clean result. Unicode normalization adds 98 kB to the ARMv7 binary.
`LazyQuotes` would accept a pasted `{"gate":1}`, but lets an unclosed quote consume later rows, so only a tab-separated line without a quoted cell is split literally.

## Times

`go test ./test/process -run NONE -bench Batches -benchtime 1x`: real processes, three peers on loopback, four cores of a busy machine.
Medians in milliseconds, with the one-core floor of signatures, base64 and one sync in parentheses. `publish` includes confirmation by both other peers.

| Batch | `order create` | `sign` | `publish`, 3 copies |
|---|---|---|---|
| 50 of 40 B | 14 (7) | 22 (8) | 183 (15) |
| 500 of 40 B | 28 (5) | 86 (15) | 1,027 (75) |
| 50 of 64 KiB | 113 (12) | 173 (16) | 11,041 (26) |
| 500 of 64 KiB | 515 (29) | 1,040 (61) | 29,304 (138) |

Two copies of the large batches need 2.6 s and 26 s at the peers' certified 20 Mbit/s; the rest of the 11 s was not traced. A roster of 60,000 devices
adds 0.3 to 0.6 s. Signing the largest batch peaks at 333 MB. People take far longer than drafting and signing do, so neither was optimized.
Batches were later [limited to 4 MiB](input-limits.md).
