# The account's state: a read-only home, a silent omission, and tests that wrote to it

**Found by** an independent review (by a model) of the fixes of T24 and G11, which added state in the user's configuration directory.

| Symptom | Cause | Fix | Test, which fails without it |
|---|---|---|---|
| `sign` refused a rotation on a read-only home that already had the directory | Only a failure to create the directory was a warning | A failed write is one too. The history is still read. `rotation abandon` writes only histories that list the rotation. | `rotation_copied_key` |
| `--replaced --data` silently omitted a key whose revocation the peer lacked | The account's copies counted beside the peer's | With `--data`, only the peer counts. The number of omitted keys is printed. | `revocation_repeated` |
| `test/process` left revocations in the developer's home. By reading, so would the upgrade drill's rotation, with this release as its old program. | They passed on their environment | Each has its own directory | None; `test/process` was run with an empty `XDG_CONFIG_HOME` before and after |

On real processes, a revocation and a rotation were signed and published without a home, and on a read-only mount with and without the directories.

**Cost.** A read-only history that lists a rotation still prevents its abandonment, with an error that names the file.
