# B2007: all tunnels of one host name reached one witness

**Found by.** An independent tester (a model) of radio cells and tunnels, on real daemons.

**Symptom.** One name had three witnesses. A station without UDP never reached a majority, and reported false conflicts.

**Cause.** The dial for each address resolved the name again.

**Fix.** Without a proxy, the socket connects to the peer's own address. The name stays in TLS and HTTP. A proxy still gets the name, since its rules may need it, so there each witness needs its own.

**Test.** `TestDirectDialConnectsToThePeersOwnAddress`.

**Cost.** None.
