# H27: LAN links beside a slow uplink are paced at that uplink's rate

**Found by** an independent tester (a model) of the transport, as a [lead](../leads-of-the-second-release.md). It is the remainder of N10.

**How it shows.** In a simulation at 20% loss, a gateway has an uplink of 20 kbit/s and 20 orders of 64 KiB. A station in its LAN of 100 Mbit/s has 11 of them after 2 minutes. With the uplink down, it has all in time.
It was not run on real processes.

**Cause.** A peer has one estimate of its rates. It measures that on LAN links only while it has no others (`link/site.go`).

**Fix.** A local link whose least round trip is shorter than an empty packet takes on the uplink cannot be passing that uplink. Its packets bypass the uplink's pacer, and obey only the link's
congestion window and the receiver's downlink rate. A local address behind a slow radio fails that condition, and is paced as before. So is every link if `link.uplink_kbit` is set.

**Tests.** `TestCatchUpOverALANIsNotPacedAtTheSlowUplinkOfItsSource` and `TestLocalLinkBypassesTheUplinkOnlyIfItsRoundTripProvesAnotherPath`.

**Cost.** A policer that covers both the LAN and the uplink, and adds no delay, now sees LAN traffic above its rate until the window shrinks. A receiver that has a slow link of its own still requests at that link's rate.
