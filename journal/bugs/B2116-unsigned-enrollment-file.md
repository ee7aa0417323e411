# An enrollment file could be given other witnesses

**Found** by an independent tester (a model), on real processes of 29166018. With an earlier chain too, the station ran an order of removed keys.

**Cause.** Only the certificate was signed.

**Fix.** Its issuer [signs the whole file](../signed-fields.md), and a reissue inherits only from a signed one. `device install` prints the chain head and the bootstrap addresses. The cost: a second signature for each device, and files of earlier releases must be issued again.

**Test.** `TestEveryMemberOfAnEnrollmentFileIsSigned`, `TestUnsignedFileOfRelease29166018IsNeitherInstalledNorInherited`.
