# G7: a retirement cut off a station whose spare was not installed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The running device lost all links, although its key was not revoked.

**Cause.** Enrolling the spare deleted its predecessor's certificates from the roster.

**Fix.** The column `replaced_certificates` keeps them, and a retirement lists those that are not revoked. It refuses an unrevoked replaced key whose certificate an earlier release deleted.

**Test.** The script `retirement_spare`.

**Cost.** The roster grows with each replacement.
