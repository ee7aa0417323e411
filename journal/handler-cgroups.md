# A cgroup for each attempt, and other platform conventions

## Detached processes (K16)

A process that leaves its group, clears its environment and resets its limits carries none of the bridge's three marks. It cannot leave a cgroup without write access to another one.

- **Only a delegated cgroup is used.** Write access is not the test, since root has it everywhere, and systemd owns the rest of the tree. The bridge needs systemd's attribute `user.delegate` or `trusted.delegate`, or a directory that belongs to its own unprivileged user.
- **The handler starts inside the cgroup** (`CLONE_INTO_CGROUP`, Linux 5.7). Moving it afterwards would leave time for a fork. A probe at the start finds an older kernel, and the bridge then warns and uses the marks alone.
- **The cgroup is a fourth mark, not a replacement.** A login session's PAM module can move a process out of it, and the other marks still find some of those.
- **`setsid` still exempts a service of a successful handler,** since the manual has promised that. The bridge moves it to its own cgroup. After a failure, a timeout or a kill of the bridge, nothing is exempt.

### A subreaper replaces the marks

Without delegation K16 remained. Now a second process of the program is each handler's parent and a child subreaper, so `wait4` tells exactly whether a descendant is left.
It replaces the variable, the resource limit, the shell watchdog and the search of `/proc` after every attempt. The cgroup stays only to kill other users' processes.

| Option | Result |
|---|---|
| The marks | 2.6 to 2.9 ms for an attempt of `true`, on real processes and a busy host |
| The bridge as the subreaper | Not built. It cannot attribute an orphan to one of several attempts, and its death releases all |
| A new reaper for each attempt | Not built. The program takes 7.6 ms to start |
| **A reaper that is reused once it has no child** | 1.2 to 1.3 ms (`BenchmarkAttempt`, three alternating runs) |

The first version spared `setsid` processes as soon as the handler had succeeded. A bridge that died at that moment repeated the attempt beside them, so the bridge now confirms the success.
The costs are a Go process in place of a shell, and that a handler's parent is not the bridge. A killed reaper releases its detached descendants, so the bridge exits, and a service manager kills them.
Work that a handler passes to another service is outside any process tree; the manual says so.

## A stopping bridge (F75)

A new name with `--concurrency 1` waited for every stopping bridge with that option, in case it was its earlier name. Two running names never had that protection, so the wait is deleted.
The lock of a stopping bridge's subjects stays: after a rename, the old handler could otherwise finish after the new name has applied a higher order.
The other half of F75 came from the sequence of commands across subjects, which the cursors no longer keep.

## SIGHUP (X107)

| Option | Outcome |
|---|---|
| Stop as on SIGTERM | A log rotation would stop a station that has no service manager |
| Reload the configuration | Most settings belong to the core's start, and a partial reload would mislead |
| **Log it and continue** | Chosen. The line says that a changed configuration needs a restart |
