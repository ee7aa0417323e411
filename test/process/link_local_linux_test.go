package process

import "testing"

func TestPinnedLinkLocalAddressIsReachedOnItsInterface(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := enrollCluster(t, 2)
	c.startHost(0, "", "fe80::1/64 nodad")
	// The route of the other interface has the lower metric, so a packet without a zone leaves there.
	c.startHost(1, `pinned = ["[fe80::1%eth0]:7450"]`, "fe80::2/64 nodad")
	runShell(t, "ip -n host1 link add other up type veth peer name unused; ip -n host1 link set unused up; ip -n host1 route add fe80::/64 dev other metric 1")
	c.waitForNeighbor(1, "[fe80::1%eth0]:7450")
	c.requireSpread(0, 1)
}
