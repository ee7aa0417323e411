# A restart returned a station to its installed groups

**Found** by an independent tester (a model), on real processes of 29166018. The same certificate came by an order and by `device install`. After a later order, the next restart brought the earlier groups back for good.

**Cause.** The saved order named the certificate that it replaced by a hash, which was taken from the certificate in use and not from the installed file.

**Fix.** The later revision is in force. For a cancellation, which returns to an earlier revision, the data directory stamps the hash of the file that is really installed.

**Test.** `TestCertificateOrderOutlastsTheInstallationOfAnEarlierOne`, `TestCancellationReturnsToARevisionBelowTheInstalledCertificate`.

**Cost.** `device install` cannot return to an earlier revision.
