# V24: a host with many addresses did not search its LAN

**Found by** listing the [table limits](../table-limits.md), from reading.

**Cause.** Only the first 32 addresses were kept, and unusable ones counted, such as the IPv6 link-local address of each container's interface.

**Fix.** The limit counts usable addresses and prefers IPv4, which alone is searched. An overflow is logged.

**Test.** `TestAddressesBeyondTheLimitDisplaceNoLAN`.
