# Following the manual as a new user

**Problem.** Tests call each command in the way that its author expects. A model therefore did the work of an administrator,
an operator, an integrator, a technician and an auditor from a fresh clone, with the manual's commands.

| User | Obstacle | Change |
|---|---|---|
| Everyone | No page led from the demo to a network of one's own; "accepts 1 arg(s)" named no argument | `getting-started.md`, which a test runs; usage in the message |
| Administrator | A burst of 50 needed 50 commands to list, merge or verify | These commands take many files |
| Operator | `coverage` needed 64 digits | It also takes the order's file |
| Technician | `sudo -u quorumcast device install FILE` could not read root's directory; `run --check` omitted the link | Standard input; effective values |
| Integrator | The module cannot be fetched; a missing group looked like a stopped daemon; the example handler wrote "intake/14" and "intake 14" to one file; the package had no examples | `go mod edit -replace` in the manual; a message; a refusal; the examples |
| Auditor | Refused records and bans were not logged; the text report only counted the stations that applied an order | Log messages; names; `audit.md` |

**The package** was installed in a Debian 12 virtual machine with systemd and no network device. The unit started with
`Type=notify`, and came back after SIGKILL, an upgrade, and a watchdog timeout under SIGSTOP. The example handler unit
applied an order, and a purge kept the key. `systemd-analyze security` rates the exposure at 1.4. `lintian` misses a
copyright file, a Debian changelog and a manual page, and objects to the static binary.

**Files as people save them.** About 175 re-encoded and reformatted copies of a roster, a configuration, an order, a rotation,
a chain, an enrollment file, keys and a confirmation gave no misreading and no crash. Each refusal named its
cause, such as the serial `1.4E+01`, the rate `1,200`, or TOML with bare carriage returns.

**Not built.** A list of pending drafts that travels over the network, an init script for OpenWrt, and a library that embeds
the peer in a tablet application.

## Second run, on commit b419a13

A model typed the commands of the README, the first steps, deployment, the key ceremony, integration, coverage, audit and the
burst and external signing of `commands.md`, from a fresh clone, on up to six real processes. Addresses were changed to loopback
ports. The ARMv7 package was built and listed but not installed again, so the `sudo` and `systemctl` lines were not repeated.
No command differed from its description.

| Obstacle | Change |
|---|---|
| The sample sheet enrolled the control room without the operator flag, so `coverage` then refused it | The sheet has the column, and the section says who needs it |
| The first steps end with an unexplained `[recovered]` | A sentence |
| A retirement showed 4 certificates for a roster of 5, and signers are told to compare the two | The page says that revoked devices are omitted |
| `chain pin` asks a question, and `--unused` and `emulate` exist; the pages for them did not say so | Added |
| The storage format gave no layout for the five states of the chain | Added |

Every test name, repository path and flag that the manual names exists, as does each log message of `audit.md`. Counts of one still
read "1 orders" in several messages.

**Files as people save them.** 216 variants of a sheet, a roster, a configuration, an order, a rotation, a revocation, a chain and an
enrollment file gave no misreading and no crash. The only ordinary form that is refused is still a serial in exponent notation, in which a
spreadsheet may have rounded it.

**The fixture was incomplete.** It had no `fork`, `abandoned` or `gap` state, restore marker, pruned segment, retirement or registry,
and its recovery marker predates the generation in it. Worse, the test opened a copy, which the store rightly takes for a restored
backup: it removed that marker unread. `version1.1` has all of these, and the live marks and publication flags of commit 13487c7, and both fixtures are now also opened on a file system without creation
times, as an upgrade finds them. Deleting any one state file or marker from the new fixture fails the test, except for the three sets of pages,
which a peer rebuilds or fetches. For pages that cannot be decoded it logs a warning, and any warning fails the test.
