package promises

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
)

const (
	// At cellKbit, the overhead of 20 ms for each packet limits a base to about 150 kbit/s, so the load has slowPayloadSizes.
	cellKbit = 1000
	// broadcastPortIndex is the index of no device.
	broadcastPortIndex = 250
)

// cellBaseIndexes are public peers without a disk cap. The stations have every kind of bridge, and two have a cap.
var cellBaseIndexes, cellStationIndexes = []int{8, 12}, []int{5, 9, 10, 11, 14}

// createCell must precede the first starts. The relay copies each broadcast to every station, with independent losses.
// It emulates neither the channel's rate nor collisions.
func (r *run) createCell() {
	if minPeerCount := slices.Max(cellStationIndexes) + 1; r.peerCount < minPeerCount {
		r.requireSuccess(fmt.Errorf("-peers is %d, expected at least %d for a cell", r.peerCount, minPeerCount))
	}
	interfaces, err := net.Interfaces()
	r.requireSuccess(err)
	if slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 && i.Flags&net.FlagLoopback == 0 }) {
		r.requireSuccess(errors.New("a cell's stations listen on all addresses, so they need the network namespace of check.sh"))
	}
	channel, err := r.relay.addPort(broadcastPortIndex, false, nil)
	r.requireSuccess(err)
	var baseFlags []string
	for _, index := range cellBaseIndexes {
		base := r.peers[index]
		base.changeSetting("kbit", fmt.Sprint(cellKbit))
		base.changeSetting("broadcast", fmt.Sprintf("%q", channel.socket.LocalAddr()))
		baseFlags = append(baseFlags, "--cell-base", base.port.socket.LocalAddr().String())
	}
	for _, index := range cellStationIndexes {
		station := r.peers[index]
		// The relay's socket has the port number of listenAddress, so a socket on all addresses needs another one.
		probe, err := net.ListenUDP("udp4", nil)
		r.requireSuccess(err)
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), probe.LocalAddr().(*net.UDPAddr).AddrPort().Port())
		r.requireSuccess(probe.Close())
		r.relay.updatePorts(func() {
			delete(r.relay.ports, station.port.listenAddress)
			station.port.listenAddress, station.port.isBehindNAT, r.relay.ports[address] = address, false, station.port
			channel.receivers = append(channel.receivers, station.port)
		})
		station.cellFlags = append([]string{"--listen", fmt.Sprintf(":%d", address.Port())}, baseFlags...)
		station.recordEvent(event{Kind: kindInCell})
	}
}

// waitForCell shows that the stations of the cell get their orders from a base.
func (r *run) waitForCell() {
	r.waitForPeers("a base serves each station of the cell", func(p *peer) bool {
		var status struct{ Cell struct{ State string } }
		return p.cellFlags == nil || p.getJSON(r.ctx, "status", &status) && status.Cell.State == "served"
	})
}
