# Every scenario at full size

The question, set before the runs: do the scenarios that were tuned at a tenth of their size still pass at full size, on the given seed and on fresh ones?
One machine cannot answer that beside other work: a run of 20,000 peers takes up to 28 GiB and two core-hours, and `basin-flood` takes 51 GiB.
