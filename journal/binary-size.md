# Size of the ARM binary

**Problem.** The stripped ARMv7 binary may have 10 MB, and a plain build had 11.0 MB. The largest avoidable part is TLS
with its curves and certificate parser, which `net/http` links although the API uses only a Unix socket.

Real sizes, with `-trimpath -ldflags '-s -w'`. The first row is from a few commits before the others.

| Build | Bytes |
|---|---|
| Plain | 11,010,210 |
| `-tags nethttpomithttp2` | 10,551,458 |
| The tag, and no inlining anywhere | 9,502,882 |
| The tag, and inlining only on the path of a packet or a signature | 9,699,490 |
| The same with `-funcalign=4` | 9,699,490 |

**Choice.** The fourth, for both 32-bit targets. It gives up 0.2 MB so that the runtime, the ciphers and the protocol
core compile as usual. The list names the packages that keep inlining, so a new command is compact by default. The
effect on speed was not measured on ARM hardware.

**Room for coverage and the dashboard.** They took the binary to 10,092,706 bytes. Sizes moved only in steps of 64 KiB,
which showed that the linker pads each segment. Each row includes those above it.

| Change | Bytes |
|---|---|
| `-ldflags '-R 4096'` | 10,043,554 |
| `sort.Slice` for eight cold sorts, each of which had instantiated a generic sort | 9,994,402 |
| No inlining in `ledger` and `reconcile` | 9,957,538 |

The ARMv7 binary therefore needs a kernel with 4 KiB pages, the usual size. Hashing the names of generic shapes
(`-d=maxshapelen=1`) was a wrong guess: it added 20 kB. Removing `regexp` would gain nothing, since cobra links it.

**Not built.** An HTTP server of our own would drop TLS, at the price of maintaining a parser. A second binary for the
administrators' commands would save little, since the daemon needs most of their libraries. These are the next steps
if the limit is reached; `packaging/build.sh` fails when it is.
