# N10: a station behind a LAN gateway fetched at 64 kbit/s

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** Ten orders of 64 KiB took 75 s over an unshaped LAN.
- **Cause.** Local links were excluded from measurement, but paced at the rates of the access link, which this station never used.
- **Fix.** After 10 s with only local links, a peer measures its rates on those (`link/site.go`). It does not save them, and the earlier rates return with the first other link.
- **Test.** `TestRatesAreThoseOfTheLANOnlyWhileItIsTheOnlyPath`.
- **Cost.** Meanwhile, dials over a returning slow uplink are paced at the LAN's rate. A peer that has other links still paces its LAN links at its access rates.
