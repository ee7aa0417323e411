# A small bundle ended or stalled a daemon

**Found** by an independent tester (a model), on real processes of 29166018. 13 kB with millions of empty pages exhausted 256 MiB. A repeated revocation stopped the core for 6 s, and empty orders cost `courier apply` 7 GB. A receipt with 20,000 parts held a lock for 43 s.

**Cause.** The limits counted bytes, not elements, and each copy of an amendment was verified.

**Fix.** Every JSON request has a limit of elements in proportion to its size. A bundle is decoded one order at a time. An import has at most the pages of its chain and the amendments that a peer can hold, and a receipt 256 parts. The format is unchanged.

**Test.** `TestDecodeLimitsElementsButNotCommasInText`, `TestSmallFileWithManyElementsIsRefusedEarly`, `TestImportRefusesMoreElementsThanAPeerCanHold`, `TestCarriedReceiptHasALimitOfParts`, `TestBundleOfRelease29166018IsParsed`.
