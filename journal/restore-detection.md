# Detecting a restored or shortened store

**Problem.** After `cp -a backup/. store`, an acknowledged one-shot command ran again as attempt 1. The only test was the creation
time of the last data file, which an overwrite keeps. A false alarm has a cost too: a recovery can skip commands.

| Option | Why not, or result |
|---|---|
| Inode change times | Not built. `chown` and `chmod` change them, and the value after the last append cannot be saved atomically with it |
| A counter in a file | Not built. The copy restores it together with the log |
| A digest of all states in one file | Not built. Two renames are not atomic, so each consumer step would need one or two more syncs |
| A counter in a file's **name**, with that file's creation time | Chosen. A copy either leaves the newer name or recreates the older as a new file. The rename shares the directory sync of the state write |
| Each state file holds its own creation time | Chosen too. It covers one restored file, and a backup of a running peer that missed the marker |

**Checks.** On the modelled disk, every subset of a backup's files is restored in four ways, with and without creation times: 4,544 of 9,216
restores lose data, and each of those starts an epoch. No fault at any of a burst's 151 operations starts one. On real processes,
30 restores and losses repeat no command.

**Found on the way.**

- Random combinations reached a directory with nothing but `never-run`. That equals a first enrollment, and enrollment directories are
  copied to devices, so the file cannot be bound to its creation time. See the next section.
- `rsync --inplace --delete` of a backup from before the upgrade removes every new file and looks like an intact old store.
  The upgrade now moves `log/synchronized` into a new file, so the restored modification time precedes its creation. Without `-t` that still passes.
- Failing `Open` when the epoch cannot be saved would keep a full disk from ever being pruned. The writes are planned at `Open`, and retried before any other.

## A second copy of an enrollment directory

A never-run device still asks one witness, and skips what that one held. So a copy repeated a first attempt only without
witnesses, or when the one that answered had lost its disk or could not date the command. A test reproduced the first two.

| Option | Why not, or result |
|---|---|
| Witnesses remember each key's log | Not built. It fails in the same two cases, and needs 1 MB of state at each witness |
| The full quorum for new devices | Not built. A new network with one dead address would not start |
| `attempt` 2 for every command issued before the first start | Not built. The first commands of a new network are often drafted earlier |
| **The same, unless it arrives live or a full quorum dates it as new** | Chosen. The marker then only shortens the wait |

A command can still run a second time as `attempt` 2. It is a first attempt again only if the witness also fails and either a neighbor
presents it as live, or no clock places it before the start.
