package daemon

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/cell"
)

const (
	// multicastTTL lets a base's multicasts pass radios that route. The default of 1 ends at the first of them.
	multicastTTL = 8
	// maxJoinTime is how long after its start a station may be unserved without a problem in its status.
	maxJoinTime = time.Minute
	// maxBroadcastSilence is the time after which a station's status blames the path of the broadcasts.
	maxBroadcastSilence = 30 * time.Second
)

// cellDriver is the daemon's part of a radio cell. Broadcasts use the peer's one socket. The mutex of the event loop
// guards the fields other than settings.
type cellDriver struct {
	settings cell.Settings
	// heardAt is the arrival of the last broadcast from a base. foreignSource sent the last other one. Neither is authenticated.
	heardAt       time.Duration
	foreignSource netip.AddrPort
	// socketError is the result of the last attempt to set the multicast options.
	socketError error
}

func (c *cellDriver) recordArrival(now time.Duration, received datagram) {
	if !c.settings.IsStation() || !cell.IsBroadcast(received.data) {
		return
	}
	if slices.Contains(c.settings.Bases, received.address) {
		c.heardAt = now
	} else {
		c.foreignSource = received.address
	}
}

// listLocalAddresses returns the addresses of this host from which packets go to the channel.
func (c *cellDriver) listLocalAddresses() (addresses []netip.Addr) {
	for _, remote := range append(slices.Clip(c.settings.Bases), c.settings.Broadcast) {
		if source, err := findSource(netip.Addr{}, remote); err == nil {
			addresses = append(addresses, source)
		}
	}
	return addresses
}

// findSource asks the routing table for the source address of a socket that is bound to local. It sends no packet.
func findSource(local netip.Addr, remote netip.AddrPort) (netip.Addr, error) {
	if !remote.IsValid() {
		return netip.Addr{}, net.InvalidAddrError(remote.String())
	}
	connection, err := net.DialUDP("udp", &net.UDPAddr{IP: local.AsSlice()}, net.UDPAddrFromAddrPort(remote))
	if err != nil {
		return netip.Addr{}, err
	}
	defer func() { _ = connection.Close() }()
	return connection.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

// startMulticast sets the options of a base that multicasts, or keeps a station in its group. The radio's interface may
// appear late, and loses its memberships when it is created again.
func (d *Daemon) startMulticast() {
	c := &d.loop.cell
	group, _ := netip.ParseAddr(d.options.Config.Cell.MulticastGroup) // It is empty unless the station has one.
	if !group.IsValid() && !c.settings.Broadcast.Addr().IsMulticast() {
		return
	}
	joined := joinedInterfaces{}
	updateSocket := func() {
		err := configureMulticast(d.loop.socket, group, c.listLocalAddresses(), joined)
		d.loop.mutex.Lock()
		defer d.loop.mutex.Unlock()
		c.socketError = err
	}
	updateSocket()
	d.goroutines.Go(func() {
		for d.sleep(interfacePollInterval) {
			updateSocket()
		}
	})
}

// describeCell adds the state and the problems of a base or a station to status.
func (d *Daemon) describeCell(status *client.Status, core *cell.Status, uptime time.Duration) {
	d.loop.mutex.Lock()
	c := d.loop.cell
	d.loop.mutex.Unlock()
	if !c.settings.IsBase() && !c.settings.IsStation() {
		return
	}
	status.Cell = &client.CellStatus{
		State: client.CellState(core.State), Kbit: core.Kbit, StationCount: core.StationCount, BaseName: core.BaseName,
		SilenceSeconds: core.Silence.Round(time.Millisecond).Seconds(), BacklogCount: core.BacklogCount,
		Broadcasts: core.Counters.Broadcasts, BroadcastBytes: core.Counters.BroadcastBytes,
		RepairRequests: core.Counters.RepairRequests, RefusedBroadcasts: core.Counters.RefusedBroadcasts,
	}
	if core.Base.IsValid() {
		status.Cell.Base = core.Base.String()
	}
	var fault string
	if c.settings.IsBase() {
		fault = d.describeBroadcastRoute(status.Cell, c.settings.Broadcast)
	} else if core.State != cell.StateServed && uptime > maxJoinTime {
		fault = c.describeUnservedStation(core, uptime)
	}
	if c.socketError != nil {
		fault = fmt.Sprintf("cannot set up multicast: %v; the peer keeps trying", c.socketError)
	}
	if fault != "" {
		status.Problems = append(status.Problems, client.Problem{Code: client.ProblemCellFault, Message: fault})
	}
}

// describeBroadcastRoute sets the addresses of a base's status, and returns why its broadcasts cannot reach a cell, or "".
func (d *Daemon) describeBroadcastRoute(status *client.CellStatus, broadcast netip.AddrPort) (fault string) {
	status.Broadcast = broadcast.String()
	listen, _ := netip.ParseAddrPort(d.listenAddress) // It is invalid only for Options.Socket.
	source, err := findSource(listen.Addr(), broadcast)
	if err != nil {
		return fmt.Sprintf("cannot send to cell.broadcast: %v; check the radio's interface, and add a route through it", err)
	}
	status.Source = netip.AddrPortFrom(source, listen.Port()).String()
	addresses, _ := listInterfaceAddresses() // Without them, the check below is omitted.
	for _, address := range addresses {
		if subnet := address.prefix.Masked(); address.canBroadcast && subnet.Contains(broadcast.Addr()) && subnet.Bits() <= maxLANPrefixLength {
			if expected := computeBroadcastAddress(subnet); broadcast.Addr() != expected {
				fault = fmt.Sprintf("cell.broadcast %s is one host of the subnet %s, whose broadcast address is %s", broadcast, subnet, expected)
			} else {
				return ""
			}
		}
	}
	return fault
}

func (c *cellDriver) describeUnservedStation(core *cell.Status, uptime time.Duration) string {
	const advice = "check that the base runs, that its cell.broadcast has this station's port, that a multicast address is this station's " +
		"cell.multicast_group, and that radios and firewalls pass broadcasts"
	silence := uptime - c.heardAt
	switch {
	case silence > maxBroadcastSilence && c.foreignSource.IsValid():
		return fmt.Sprintf("no broadcast of cell.bases %v has arrived for %v, but one came from %s; if that is this cell's base, list it, and otherwise %s",
			c.settings.Bases, silence.Round(time.Second), c.foreignSource, advice)
	case silence > maxBroadcastSilence:
		return fmt.Sprintf("no broadcast of cell.bases %v has arrived for %v; %s", c.settings.Bases, silence.Round(time.Second), advice)
	case core.State == cell.StateUnserved:
		return fmt.Sprintf("the base %q is heard, but does not show that this station has the newest orders; unless the station is catching up, check the base's status", core.BaseName)
	}
	return fmt.Sprintf("none of cell.bases %v has admitted this station yet; if that lasts, check the base's status, the station's uplink, and that this device was not revoked", c.settings.Bases)
}
