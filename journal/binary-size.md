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

Hashing the names of generic shapes
(`-d=maxshapelen=1`) was a wrong guess: it added 20 kB. Removing `regexp` would gain nothing, since cobra links it.

**A margin.** Later fixes left 18 kB, so any change could break the build. Each row includes those above it.

| Change | Bytes, aligned to 4 KiB | to 16 KiB | to 64 KiB |
|---|---|---|---|
| The client writes its request itself instead of using `http.Transport`; two more cold sorts | 9,765,026 | | 9,830,562 |
| No inlining in `time` | 9,736,354 | | |
| `sort.Slice` for four more sorts | 9,695,394 | 9,715,874 | 9,830,562 |
| Two more; inlining only in those of Go's internal packages that the runtime uses, and not in `syscall` | | 9,683,106 | |

The alignment is 16 KiB, so the binary also starts on 64-bit ARM kernels with pages of that size, but not with larger ones.
Wrong guesses: no inlining in the Reed-Solomon library added 20 kB, and in `slices`, Noise or `peer` it changed nothing.
The tables for international host names stay, because `net/http` initializes its default transport. The TOML encoder has
40 kB of code, but replacing it would list every setting a second time.

**No further margin.** At 9,896,098 bytes, each of these was tried alone: the earlier garbage collector, and no inlining in `broadcast` or in `link`,
saved 16 kB each; no inlining in `slices`, `bytes`, `net/netip` or `sync` saved nothing; inlining in `record`, `cli`, `reflect`, `encoding/json` or the NIST
field arithmetic added 16 to 49 kB. The linker's removal of unused methods is in effect. None was adopted.
The new recovery rules then took the binary to 9,961,634 bytes. From there, no inlining in any of this project's internal packages saves 66 kB, and
none in the runtime 82 kB. Both slow the path of a packet by an amount that was not measured.

**Not built.** An HTTP server of our own would mean maintaining a parser, and the MQTT bridge needs TLS anyway. A second binary for the
administrators' commands would save little, since the daemon needs most of their libraries. That is the next step
if the limit is reached; `packaging/build.sh` fails when it is.

**Reverted.** The limit became 16 MB. A plain stripped build had 11,927,714 bytes, so the flags, the build tag and the
hand-written HTTP request were removed. With `http.Transport`, a large request waits for "100 Continue", so that a failed write cannot hide a refusal.

**The console and tunnels** took the plain stripped build to 18,546,850 bytes. The limit is now 20 MB, which is the budget set for this release, Modbus included.

**The fixes after the fourth release** took it to 20,316,322 bytes. The limit stays, and the ARMv7 build inlines nothing in the packages that relay and store no orders.

| Without inlining | Bytes |
|---|---|
| `admin` and `cli` | 19,988,642 |
| Those, the bridges, the migration, and the libraries for flags, settings, templates and certificates (chosen) | 19,857,570 |
| Those, `bbolt`, `regexp` and `archive` | 19,792,034 |

`-tags nethttpomithttp2` was not tried again, since it would change what the console and the webhook speak. The effect on speed was not measured on ARM hardware.

**The work on speed** took that build to 20,054,178 bytes.

| Build | Bytes |
|---|---|
| Also no inlining in `bbolt`, `regexp`, `archive`, `net/http`, the local API, the record of results and some decoders | 19,792,034 |
| Inlining only in the runtime, the ciphers, the protocol, the daemon and its store (chosen) | 19,267,746 |

The list again names the packages that keep inlining, so new code elsewhere is compact by default. TLS keeps it in its ciphers, but not in its record layer. The effect on speed was not measured on ARM hardware.
