# H27: LAN links beside a slow uplink are paced at that uplink's rate

**Found by** an independent tester (a model) of the transport, as a [lead](leads-of-the-second-release.md). It is the remainder of N10.

**How it shows.** In a simulation at 20% loss, a gateway has an uplink of 20 kbit/s and 20 orders of 64 KiB. A station in its LAN of 100 Mbit/s has 11 of them after 2 minutes. With the uplink down, it has all in time.
It was not run on real processes.

**Cause.** A peer has one estimate of its rates. It measures that on LAN links only while it has no others (`link/site.go`).

**Test.** `TestCatchUpOverALANIsNotPacedAtTheSlowUplinkOfItsSource`, an expected failure. It requires the deadline with the uplink down.

## Why it stays open

No fix was attempted, and none is shown to be impossible. LAN links need their own estimates and pacing, since a local address may lie behind a slow radio too. That was too large a change to release without an independent test.
