# G31: a backlog overran the disk cap, and kept a small disk failing

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** With a cap of 4 MiB on a file system of 5 MiB, a disk that was full for 5 s during a catch-up delayed a new order by over 60 s.
- **Cause.** Up to 12 MiB of queued orders were appended without pruning in between. Each attempt filled the disk, and doubled the delay before the next.
- **Fix.** Under a cap, the daemon appends an eighth of it at a time, and prunes between the parts. In the tester's script, new orders then took under 1 s, and the log reached 4.4 MB.
- **Test.** `TestBacklogOfAFailedDiskIsWrittenWithinTheDiskCap`.

The same tester saw a quotation mark in `notes` enclose a later row that had no such cell. Refusing that was tried and undone: the text is valid CSV, and a
spreadsheet saves a note of two lines with a comma in exactly that form (`TestDecorationDoesNotBecomeOrders`).
