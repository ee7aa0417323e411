# S7, X1: a read error that had passed stranded or delayed an order

**Found by** an independent tester (a model), in the data path (S7) and from faults that users of other systems report (X1).

**How it showed.** After 2 s of EIO, a cut-off publisher never spread its order and reported nothing. After a lack of file descriptors, a consumer waited minutes for an intact command.

**Cause.** One notification told the core of the damage, and none of its end. The dropped entry also ended the search for holders.

**Fix.** While any entry is damaged, the daemon reads some of them again each second, and gives the core the store's whole present list. The entry stays known, so its publication goes on.

**Test.** `TestTransientReadErrorStrandsNoPublicationAndHoldsNoCommand`.

**Cost.** Up to 16 failed reads and one pass over the index each second, while there is damage.
