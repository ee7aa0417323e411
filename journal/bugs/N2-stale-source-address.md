# N2: a station kept its old source address after a route change

- **Found by** an independent tester (a model) of the network core.
- **Symptom.** After the default route had moved, about one link in five sent everything with the old address, which the new provider dropped. Only a restart helped.
- **Cause.** The socket answered from the destination of the remote's last packet. A late acknowledgement to the old address looked like a dial of that address, and the choice also applied to new handshakes.
- **Fix.** A peer's own pings and initiations always take the kernel's choice, so no entry can prevent a new link. Only a ping or an initiation can select a former default address.
  Such a dial also repeats the route lookup: a listener whose default route had moved used to answer from the wrong address.
- **Rejected.** An expiry. The remote's retransmissions would renew the entry, and a quiet link to a second address would lose it.
- **Test.** `TestSourceAddressFollowsTheDefaultRouteUnlessTheRemoteHasDialed`.
- **Cost.** At most one more route lookup a second for each remote that dials.
