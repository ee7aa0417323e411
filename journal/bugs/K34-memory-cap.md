# K34: large inputs and long histories exceed 128 MiB

**Source.** `input-limits.md`, `stalled-clients.md` and `log-format.md`.

**How it showed.** `order create` took 1,125 MiB for a roster of 600,000 devices. The daemon keeps about 190 bytes for every order.

**Verdict.** An independent tester (a model) found, by reading, that this breaks no promise. The promise on memory covers 9,000 orders, none names 128 MiB, and the manual states the costs per order and per device. The tester also noted that 300 orders a day add about 21 MB a year, so an old station exceeds the 32 MiB promised for 9,000 orders. Nothing was changed.
