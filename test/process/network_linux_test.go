package process

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

// namespaceVariable is set in a test process that has its own user, mount and network namespaces.
const namespaceVariable = "QUORUMCAST_TEST_NAMESPACE"

// namespaceTestTimeout exceeds the deadlines within a test, so that the one that is missed shows in the output.
const namespaceTestTimeout = 3 * catchUpDeadline

// enterNamespaces returns true inside new namespaces, where no packet can reach a real interface.
// Outside, it runs the test again in such namespaces and returns false.
func enterNamespaces(t *testing.T) bool {
	t.Parallel()
	if os.Getenv(namespaceVariable) != "" {
		prepareNamespaces(t)
		return true
	}
	arguments := listUnshareArguments(t, "-test.run", "^"+t.Name()+"$", "-test.timeout", namespaceTestTimeout.String())
	if output, err := exec.Command("unshare", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("unshare %q: %v\n%s", arguments, err, output)
	}
	return false
}

func prepareNamespaces(t testing.TB) {
	runShell(t, "mount -t tmpfs none /run; ip link set lo up; ip link add lan type bridge mcast_snooping 0; ip link set lan up")
}

// listUnshareArguments returns those that run this test binary in new namespaces, or skips the test.
func listUnshareArguments(t testing.TB, testFlags ...string) []string {
	requireProgram(t, "ip")
	flags := []string{"--user", "--map-root-user", "--mount", "--net"}
	if output, err := exec.Command("unshare", append(flags, "ip", "link", "add", "type", "veth")...).CombinedOutput(); err != nil {
		t.Skipf("the system does not allow network namespaces: %v: %s", err, output)
	}
	return slices.Concat(flags, []string{"env", programVariable + "=", namespaceVariable + "=1", executable}, testFlags)
}

func runShell(t testing.TB, format string, values ...any) {
	t.Helper()
	runProgram(t, "sh", "-ec", fmt.Sprintf(format, values...))
}

// startHost starts a peer with a wildcard listener, in a network namespace whose interface on the bridge has addresses.
func (c *cluster) startHost(index int, config string, addresses ...string) {
	host, enrolled := fmt.Sprint("host", index), c.Peers[index]
	runShell(c.t, "H=%s; ip netns add $H; ip link add $H master lan up type veth peer name eth0 netns $H; ip -n $H link set lo up; ip -n $H link set eth0 up", host)
	for _, address := range addresses {
		runShell(c.t, "ip -n %s address add dev eth0 %s", host, address)
	}
	requireSuccess(c.t, os.WriteFile(datadir.Directory(enrolled.Directory).ConfigPath(), []byte(config), 0o600))
	c.Peers[index] = localcluster.NewPeer(enrolled.Certificate, enrolled.Directory, datadir.DefaultListenAddress,
		"nsenter", "--net=/run/netns/"+host, executable, "run", "--data", enrolled.Directory)
	requireSuccess(c.t, c.Peers[index].Start(newContext(c.t, liveDeadline)))
}

func (c *cluster) waitForNeighbor(index int, address string) {
	c.t.Helper()
	requireSuccess(c.t, c.Peers[index].WaitForStatus(newContext(c.t, liveDeadline), func(status client.Status) bool {
		return slices.ContainsFunc(status.Neighbors, func(neighbor client.Neighbor) bool { return neighbor.Address == address })
	}))
}

// requireSpread publishes an order at one peer, and waits until another has it.
func (c *cluster) requireSpread(fromIndex, toIndex int) {
	c.t.Helper()
	c.Peers[fromIndex].Client.SkipsConfirmation = true
	c.publishOrder(c.Peers[fromIndex], c.newOrder("valve", []byte("close")))
	requireSuccess(c.t, c.Peers[toIndex].WaitForStatus(newContext(c.t, liveDeadline), func(status client.Status) bool {
		return status.OrderCount == uint64(len(c.published))
	}))
}

const withoutLANDiscovery = "lan_discovery = false\n"

func TestWildcardListenerAnswersFromTheDialedAddress(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := enrollCluster(t, 3)
	c.startHost(0, withoutLANDiscovery, "10.0.0.1/24", "10.0.0.2/24", "fd00::1/64 nodad", "fd00::2/64 nodad preferred_lft 0")
	c.startHost(1, withoutLANDiscovery+`pinned = ["10.0.0.2:7450"]`, "10.0.0.10/24")
	c.startHost(2, `pinned = ["[fd00::2]:7450"]`, "fd00::10/64 nodad")
	c.waitForNeighbor(1, "10.0.0.2:7450")
	c.waitForNeighbor(2, "[fd00::2]:7450")
	c.requireSpread(1, 2)
	// The probe's socket is connected, so it drops an answer from any other address, as a NAT does.
	for _, index := range []int{1, 2} {
		output, _ := exec.Command("nsenter", fmt.Sprint("--net=/run/netns/host", index), executable, "doctor", "--data", c.Peers[index].Directory).Output()
		if !strings.Contains(string(output), "running since") || strings.Contains(string(output), "did not answer") {
			t.Errorf("doctor at peer %d printed %s, expected an answer from its contact", index, output)
		}
	}
}

func TestDualStackRelaysServePeersOfEitherFamily(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	const overIPv4, overIPv6 = withoutLANDiscovery + `bootstrap = ["10.0.0.1:7450"]`, withoutLANDiscovery + `bootstrap = ["[fd00::1]:7450"]`
	c := enrollCluster(t, 6)
	c.startHost(0, withoutLANDiscovery, "10.0.0.1/24", "fd00::1/64 nodad")
	for index := 1; index <= 3; index++ {
		c.startHost(index, overIPv4, fmt.Sprintf("10.0.0.%d/24", index+1), fmt.Sprintf("fd00::%d/64 nodad", index+1))
	}
	c.startHost(4, overIPv4, "10.0.0.10/24")
	c.startHost(5, overIPv6+"\nlink.nat = true\nlink.metered = true", "fd00::10/64 nodad")
	for _, index := range []int{4, 5} {
		requireSuccess(t, c.Peers[index].WaitForStatus(newContext(t, liveDeadline), func(status client.Status) bool { return status.NeighborCount >= 2 }))
	}
	c.Peers[0].Kill()
	c.requireSpread(4, 5)
	c.requireSpread(5, 4)
}

func TestPeersOnOneLANFindEachOtherWithoutAnUplink(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := enrollCluster(t, 6) // Too many for a full mesh.
	for index := range c.Peers {
		c.startHost(index, "bootstrap = [\"10.0.0.1:7450\"]\nlink.metered = true", fmt.Sprintf("192.168.1.%d/24", 10+index))
	}
	for index := range c.Peers {
		c.requireSpread(index, (index+5)%len(c.Peers))
	}
	status, err := c.Peers[0].Client.GetStatus(t.Context())
	if !slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemNoNeighbors }) {
		t.Errorf("problems %v, error %v, expected the missing uplink", status.Problems, err)
	}
}

func TestContactIsResolvedAgainWhileOtherNeighborsRemain(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c, hostsPath := enrollCluster(t, 4), filepath.Join(t.TempDir(), "hosts")
	runShell(t, "echo 10.0.0.1 gateway.test >%[1]s; mount --bind %[1]s /etc/hosts", hostsPath)
	c.startHost(0, withoutLANDiscovery, "10.0.0.1/24")
	c.startHost(1, withoutLANDiscovery, "10.0.0.10/24")
	c.startHost(2, withoutLANDiscovery+`pinned = ["gateway.test:7450", "10.0.0.10:7450"]`, "10.0.0.11/24")
	c.requireSpread(0, 1)
	requireSuccess(t, c.Peers[0].Stop())
	runShell(t, "echo 10.0.0.33 gateway.test >%s", hostsPath)
	c.startHost(3, withoutLANDiscovery, "10.0.0.33/24")
	c.waitForNeighbor(2, "10.0.0.33:7450")
}

func TestDoctorDistinguishesFaultsOfContacts(t *testing.T) {
	t.Parallel()
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer func() { _ = silent.Close() }()
	c, foreign := enrollCluster(t, 2), startCluster(t, 1).Peers[0]
	seed, station := c.Peers[0], c.Peers[1]
	runDoctor := func(peer *localcluster.Peer) string {
		requireSuccess(t, peer.Start(newContext(t, liveDeadline)))
		output, _ := exec.Command(executable, "doctor", "--data", peer.Directory).Output() // A peer without neighbors fails the check.
		return string(output)
	}
	const missing = "no bootstrap or pinned address is configured"
	if output := runDoctor(seed); !strings.Contains(output, missing) {
		t.Errorf("doctor printed %s, expected %q", output, missing)
	}
	c.Peers[1] = localcluster.NewPeer(station.Certificate, station.Directory, station.Address, executable, "run", "--data", station.Directory,
		"--bootstrap", seed.Address, "--bootstrap", foreign.Address, "--bootstrap", silent.LocalAddr().String())
	output := runDoctor(c.Peers[1])
	for text, isExpected := range map[string]bool{
		foreign.Address + " is a peer of another network": true, silent.LocalAddr().String() + " did not answer": true,
		missing: false, seed.Address + " did not answer": false, seed.Address + " is a peer": false,
	} {
		if strings.Contains(output, text) != isExpected {
			t.Errorf("doctor printed %s, expected the presence of %q to be %t", output, text, isExpected)
		}
	}
}
