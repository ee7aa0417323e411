# O16: an absent metrics address prevented the start

**Found by** an independent tester (a model), in backup, restore and upgrade.

**How it showed.** While a management LAN was down, the daemon exited at every start.

**Cause.** The optional listener's error was fatal.

**Fix.** The daemon reports `listen_failed`, and tries again every second.

**Test.** `TestUnavailableMetricsAddressPreventsNoStart`.

**Cost.** A wrong or occupied address no longer shows as a failed start.
