# Enrollment and the roster

**Problem.** Enroll 60,000 devices in under a minute, safely under reruns and crashes. Retiring an enrollment key
later needs every certificate that it issued, and one missing from that list cuts a station off.

**The roster is not optional.** With a roster only on request, the shortest command line would issue certificates that
nobody has a record of. So every enrollment updates one, by default beside the key, under a lock.

**Bulk writes.** A durable install syncs about nine times. At the 0.33 ms that a sync takes on the test disk, that is
three minutes for the fleet (calculated, not built). Instead, keys go unsynced into a staging directory, one `sync(2)`
makes them durable, the roster is replaced, and then the directories get their final names. A crash before the roster
leaves keys that nobody has seen, which a rerun discards. A crash after it leaves keys that a rerun finds and renames.
Small batches now [sync only their own files](command-timing.md), and large ones [use `syncfs(2)`](specification-review.md#second-review).

Real, on two cores of a shared AMD EPYC virtual machine with ext4, one run each:

| Run | Wall | User | System | Peak memory |
|---|---|---|---|---|
| 60,000 new data directories | 22.6 s | 11.5 s | 18.9 s | 296 MB |
| Rerun, which verifies every certificate | 6.7 s | 8.6 s | 2.3 s | 391 MB |

Creating 300,000 inodes costs more than the cryptography.

**Failures found by running the documented commands.**

- A device enrolled without link flags had a rate and an MTU of zero, and its daemon panicked on the first link. Every
  simulated and demo device had stated a link class. Certificates now always state one, and the decoder refuses an
  unusable one, because the remote end derives its packet size from it too.
- The emulated peer of the release test never dialed. The guess was `recvmmsg` under emulation. The cause was its serial
  number, 2³² − 1, which the overlay uses to mean "no device". That value is no longer a valid serial.
- Of 68 spreadsheet variants of one sheet, one was misread silently: a row of totals was enrolled as a device named
  "Total". It is now refused.
