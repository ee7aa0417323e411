# The size of the source

**Problem.** The source outside the lab and the tests may have 86,000 lines, and has 104,600. The question was how much of the
excess is repetition, and how much is function.

**Result.** Removing repetition gave 353 lines. The other 18,600 need the removal of features, a redesign of the protocol, or another limit.

## Lines by area

All figures are physical lines, from:

```sh
git ls-files '*.go' | grep -Ev '_test\.go$|^test/|^internal/(lab|testutil)/|^cmd/quorumcast-lab' | xargs cat | wc -l
```

| Area | 4abc533 | 69489c7c | Growth |
|---|---|---|---|
| `internal/protocol` | 43,027 | 55,213 | 12,186 |
| `internal/admin` | 7,505 | 15,080 | 7,575 |
| `internal/node` | 14,095 | 14,839 | 744 |
| `internal/cli` | 6,483 | 9,675 | 3,192 |
| `record` | 3,335 | 3,549 | 214 |
| `internal/bridge` | 2,489 | 3,023 | 534 |
| `client` | 1,505 | 2,118 | 613 |
| Others | 914 | 1,129 | 215 |
| Total | 79,353 | 104,626 | 25,273 |

Of the total, 59,058 lines have a statement or a declaration, 18,255 only closing brackets, 10,893 a comment, 9,780 nothing, and 6,640
a package clause or an import.

## What was removed

No command, option or endpoint was removed, and no test was changed. Each figure is net of the helpers that it added.

| Change | Lines |
|---|---|
| The local API and the console share their query check, JSON decoding (`httpjson`) and Prometheus text (`metrics`). An endpoint returns its response. The client has one path for requests | 107 |
| The commands share the description of a document, the report of a peer's answer, required flags and the confirmation | 151 |
| The node's conversion loops and `select` statements use `slicesx` and `wait`. The status builds its problems in one way | 95 |

The console's messages for an unknown query parameter and a malformed body now have the wording of the local API. Their codes are the same.

## Wrong guesses

- **Copied code.** A search for runs of 45 tokens over at least 5 lines, ignoring variable names and strings, finds 89 repeated lines in the whole
  source. Most are definitions of flags.
- **Dead code.** `deadcode` finds 4 functions outside the lab, and tests use each. A search for names that only tests read adds a few getters and counters in the protocol.
- **Types that mirror each other.** They are the JSON of the API, of `inspect` and of old data directories, opposite the core's types. Merging a pair would
  change a documented format, or make the public package `client` expose the core.
- **Overlap of `dashboard`, `console`, `coverage` and `inforce`.** The dashboard is already a console with further routes, and `coverage` has the one interpretation of a result.
- **Libraries.** `go fix` proposes nothing outside tests in the commands, the node, `admin`, `client` and `record`. The store cannot use `os.Root`, because its tests inject faults through its own `FileSystem`.

`protocol`, `bridge`, `record` and `admin/{fleet,drafting,enrollment}` were only searched by those programs, and not read.

## Further cuts

Each figure is the size of the files that serve only that function, and no file counts twice. Hooks in other files would add to it. None of these cuts was tried.

| Cut | Lines | Cost to users |
|---|---|---|
| The console, the dashboard, `propose` and `sign --console` | 4,881 | No page, no events and no webhook. Signatures travel as files |
| Radio cells | 3,352 | Stations on a shared channel miss nearly every deadline; see [radio cells](radio-cells.md) |
| The fleet's state: `admin/fleet`, state surveys | 3,007 | No `state --survey`, values or dark stations. The console's page needs it |
| `coverage` | 1,570 | No report for one order, no `--wait` and no archived receipts. `fleet` needs its states and alarms |
| The Modbus bridge and `--map` | 1,454 | Each site writes its own PLC program, and no payload is checked before signing |
| System orders | 1,437 | A change of witnesses or groups needs a visit to each station |
| `consumer exec` | 1,232 | No handlers. Its Linux supervision alone has 785 lines; without that, a handler can outlive its order |
| The MQTT bridge | 1,030 | No path to a SCADA broker or historian |
| TCP tunnels | 988 | Peers without UDP get no orders |
| `audit` | 869 | No offline proof of who signed what |
| Migration of old data directories | 818 | An upgrade becomes a wipe, so commands are fenced and setpoints repeat |
| Couriers | 812 | A cut-off station gets no orders |
| `demo` | 757 | No first run without a ceremony. Tests would still need `localcluster` |
| `doctor` and its probe | 743 | Only `status` remains, which needs a running daemon |
| Saved results of surveys | 672 | A silent station shows as unconfirmed although it has applied the order, which invites a repeated command |
| Reports of unsealed orders | 516 | An order that missed a seal must be found at each station |
| Batched sockets and timers on Linux | 510 | More CPU for each packet; see [flood defense](flood-defense.md) |
| Discovery and sharing on a LAN | 423 | Peers of one site find each other only if pinned |
| Observers | 401 | No `--include-superseded` and no historian |
| The store's handling of full disks, damaged inodes and hung starts | 314 | Such a station needs a visit |
| Retirement of old log entries | 305 | Memory and the time of a start grow with the log |
| Total | 26,091 | |

Without any cost to users, `slicesx.Map` could replace at most 41 loops of the protocol, about 120 lines, where they are not on a packet's path.

Reaching 86,000 takes, for example, the first nine rows. If the console and radio cells stay, all other rows together (17,858) fall short.
The only other area large enough is the protocol, with 53% of the source:
`transfer` (7,700), `link` (6,000), `overlay` (5,000), `chain` (4,700) and `witness` (3,900). A simpler design there would have to be measured against the deadlines.
