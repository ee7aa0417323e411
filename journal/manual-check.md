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
