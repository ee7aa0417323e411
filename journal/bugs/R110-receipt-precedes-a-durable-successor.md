# A receipt said `superseded` for an order that later ran

**Found** in the [power cut of 20,000 real processes](../where-the-time-goes.md), whose syncs took up to 9 s. In 17 cases, a station verified the header of a successor,
answered `superseded` for the order below it, lost power before that header was on disk, and ran the lower order after its restart.

**Cause.** The decision rightly stops an order at the first verified successor, saved or not. The receipt read the same status, and so claimed more than the disk could keep.

**Fix.** The receipt stays `pending` until the header or the whole of a successor is durable. The handouts are unchanged.

**Not changed.** The lower order can still run after such a power loss, until the successor arrives again: the station then has no trace of it. The lab counts that as `stale`
only if the disk had the time to save the header, and on real disks it still assumes the scenario's sync time for that.
