package process

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

// The peers of a radioCell are three witnesses, two bases and the stations.
const (
	firstBaseIndex    = 3
	firstStationIndex = 5

	radioBootstrap = `bootstrap = ["10.0.0.1:7450", "10.0.0.2:7450", "10.0.0.3:7450"]` + "\n"
	radioBases     = `cell.bases = ["10.20.0.4:7450", "10.20.0.5:7450"]` + "\n"
	radioBroadcast = "10.20.0.255:7450"
)

// radioCell is a fleet on the wired network 10.0.0.0/24 and the radio subnet 10.20.0.0/24. Peer i is host i+1 of each subnet
// that it is on. The bases are on both, and the test's namespace routes between them.
type radioCell struct {
	*cluster
	channel         *radioChannel
	bases, stations []*localcluster.Peer
}

// newRadioCell connects the hosts, and starts the witnesses. Stations are enrolled with link, unless it is zero.
func newRadioCell(t testing.TB, channel *radioChannel, stationCount int, link record.LinkClass) *radioCell {
	c := &radioCell{cluster: enrollCluster(t, firstStationIndex+stationCount), channel: channel}
	c.bases, c.stations = c.Peers[firstBaseIndex:firstStationIndex], c.Peers[firstStationIndex:]
	runShell(t, `ip link add site type bridge mcast_snooping 0; ip link set site up; ip link add tower master site up type veth peer name antenna
		ip link set antenna arp off up; ip address add 10.0.0.254/24 dev lan; ip address add 10.20.0.254/24 dev site; echo 1 >/proc/sys/net/ipv4/ip_forward`)
	channel.attachPort(t, "antenna", nil)
	for index, enrolled := range c.Peers {
		script, address := "ip netns add $H; ip -n $H link set lo up\n", net.HardwareAddr{2, 0, 0, 0, 0, byte(index)}
		if index < firstStationIndex {
			script += `ip link add $H master lan up type veth peer name eth0 netns $H; ip -n $H link set eth0 up
				ip -n $H address add 10.0.0.$N/24 dev eth0; ip -n $H route add default via 10.0.0.254` + "\n"
		}
		if index >= firstBaseIndex {
			script += `ip link add $H-radio up type veth peer name radio address $A netns $H; ip -n $H link set radio up
				ip -n $H address add 10.20.0.$N/24 dev radio` + "\n"
		}
		if index >= firstStationIndex {
			script += "ip link set $H-radio arp off; ip -n $H route add default via 10.20.0.254"
		} else if index >= firstBaseIndex {
			script += "ip link set $H-radio master site"
		}
		runShell(t, "H=host%d N=%d A=%s\n%s", index, index+1, address, script)
		if index >= firstStationIndex {
			channel.attachPort(t, fmt.Sprintf("host%d-radio", index), address)
		}
		if index >= firstStationIndex && link != (record.LinkClass{}) {
			device := c.Network.Enroll(record.Certificate{Serial: enrolled.Certificate.Serial, Name: enrolled.Certificate.Name, Link: link})
			identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: c.Network.Chain, IsNeverRun: true}
			requireSuccess(t, os.RemoveAll(enrolled.Directory))
			requireSuccess(t, datadir.Directory(enrolled.Directory).InstallUnsynced(identity, nil))
			enrolled.Certificate = device.Certificate
		}
		c.Peers[index] = localcluster.NewPeer(enrolled.Certificate, enrolled.Directory, datadir.DefaultListenAddress,
			"nsenter", fmt.Sprint("--net=/run/netns/host", index), executable, "run", "--data", enrolled.Directory)
	}
	c.startPeers(c.Peers[:firstBaseIndex], "")
	return c
}

// startPeers starts peers, or starts them again, with the bootstrap addresses and config.
func (c *radioCell) startPeers(peers []*localcluster.Peer, config string) {
	c.t.Helper()
	for _, peer := range peers {
		peer.Kill()
		requireSuccess(c.t, os.WriteFile(datadir.Directory(peer.Directory).ConfigPath(), []byte(radioBootstrap+config), 0o600))
		requireSuccess(c.t, peer.Start(newContext(c.t, liveDeadline)))
	}
}

func (c *radioCell) startBases(broadcast string) {
	c.startPeers(c.bases, fmt.Sprintf("cell.broadcast = %q\ncell.kbit = %g", broadcast, c.channel.kbit))
}

// waitForStations waits until each station has satisfied isSatisfied once.
func (c *radioCell) waitForStations(timeout time.Duration, isSatisfied func(client.Status) bool) {
	c.t.Helper()
	ctx := newContext(c.t, timeout)
	for _, station := range c.stations {
		requireSuccess(c.t, station.WaitForStatus(ctx, isSatisfied))
	}
}

// waitForService waits until every station has all orders, and a base that is not excluded shows that it is current.
func (c *radioCell) waitForService(timeout time.Duration, excluded *localcluster.Peer) {
	c.t.Helper()
	c.waitForStations(timeout, func(status client.Status) bool {
		return status.Cell.State == client.CellServed && (excluded == nil || status.Cell.BaseName != excluded.Certificate.Name) &&
			status.Synchronized && status.Healthy && len(status.Evidence.Awaited) == 0 && status.OrderCount == uint64(len(c.published))
	})
	for _, station := range c.stations {
		requireSuccess(c.t, station.CheckLog(c.t.Context(), c.published))
	}
}

// findServingBase returns the base with the most stations.
func (c *radioCell) findServingBase() *localcluster.Peer {
	countStations := func(base *localcluster.Peer) int {
		status, err := base.Client.GetStatus(c.t.Context())
		requireSuccess(c.t, err)
		return status.Cell.StationCount
	}
	return slices.MaxFunc(c.bases, func(a, b *localcluster.Peer) int { return countStations(a) - countStations(b) })
}

// surveyLastOrder requires a receipt of every peer.
func (c *radioCell) surveyLastOrder() {
	c.t.Helper()
	runProgram(c.t, executable, "coverage", "--wait", "--data", c.Peers[0].Directory, "--roster", c.writeRoster(len(c.Peers), nil),
		c.published[len(c.published)-1].ID.String())
}

// requireReport runs a command in the namespace of a peer, whatever its exit status.
func (c *radioCell) requireReport(peer *localcluster.Peer, command, expected string) {
	c.t.Helper()
	namespace := fmt.Sprint("--net=/run/netns/host", slices.Index(c.Peers, peer))
	if output, _ := exec.Command("nsenter", namespace, executable, command, "--data", peer.Directory).Output(); !strings.Contains(string(output), expected) {
		c.t.Errorf("%s at %s printed %s, expected %q", command, peer.Certificate.Name, output, expected)
	}
}

func newFastChannel() *radioChannel {
	return &radioChannel{kbit: 500, lossPercent: lossPercent, delay: 20 * time.Millisecond}
}

func TestRadioCellIsServedByBroadcastAndByItsSecondBase(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := newRadioCell(t, newFastChannel(), 4, record.LinkClass{})
	c.publishText("valve", "before the stations start")
	c.startBases(radioBroadcast)
	c.startPeers(c.stations, radioBases)
	c.waitForService(catchUpDeadline, nil)
	payload := newRandomPayload(8000)
	c.publishOrder(c.Peers[0], c.newOrder("gate", payload))
	c.waitForService(catchUpDeadline, nil)
	c.waitForStations(liveDeadline, func(status client.Status) bool { return status.Cell.BroadcastBytes >= uint64(len(payload)) })
	c.surveyLastOrder()
	c.requireReport(c.bases[0], "status", "from 10.20.0.4:7450 to "+radioBroadcast)
	c.requireReport(c.stations[0], "doctor", "station of station-")

	failed := c.findServingBase()
	failed.Kill()
	c.publishText("pump", "after the base has failed")
	c.waitForService(catchUpDeadline, failed)
}

// No link opens after the restarts, so only a saved key can bring the order.
func TestRestartedRadioCellGetsOrdersBeforeItsStationsJoin(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := newRadioCell(t, newFastChannel(), 4, record.LinkClass{})
	c.bases = c.bases[:1]
	c.startBases(radioBroadcast)
	c.startPeers(c.stations, radioBases)
	c.publishText("valve", "before the restarts")
	c.waitForService(catchUpDeadline, nil)
	c.channel.dropsInitiations.Store(true)
	for _, restart := range []func(){func() { c.startBases(radioBroadcast) }, func() { c.startPeers(c.stations, radioBases) }} {
		restart()
		c.publishText("valve", "after a restart")
		c.waitForStations(catchUpDeadline, func(status client.Status) bool { return status.OrderCount == uint64(len(c.published)) })
	}
	c.channel.dropsInitiations.Store(false)
	c.waitForService(catchUpDeadline, nil)
}

func TestRadioCellIsServedByMulticast(t *testing.T) {
	if !enterNamespaces(t) {
		return
	}
	c := newRadioCell(t, newFastChannel(), 2, record.LinkClass{})
	c.startBases("10.20.0.25:7450")
	c.requireReport(c.bases[0], "status", "whose broadcast address is 10.20.0.255")

	runShell(t, "ip -n host3 route add 239.192.0.1 dev radio; ip -n host4 route add 239.192.0.1 dev radio")
	c.startBases("239.192.0.1:7450")
	c.startPeers(c.stations, radioBases+`cell.multicast_group = "239.192.0.1"`)
	c.publishText("valve", "close")
	c.waitForService(catchUpDeadline, nil)
	c.waitForStations(liveDeadline, func(status client.Status) bool { return status.Cell.Broadcasts > 0 })
}
