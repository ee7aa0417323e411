# A named pipe blocked `audit verify`

**Found** by an independent tester (a model), on real processes of 29166018. The command never ended.

**Cause.** It opened every entry of the archive.

**Fix.** Anything but a regular file is a failure, also at an export.

**Test.** `TestNamedPipeInAnArchiveIsAFailure`.
