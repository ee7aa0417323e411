package netmodel

import (
	"net/netip"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// BroadcastAddress reaches the stations of the sender's cell, if the sender is one of its bases.
var BroadcastAddress = netip.AddrPortFrom(netip.AddrFrom4([4]byte{239, 192, 0, 1}), basePort+1)

// ShareChannel gives the stations of a cell one queue for both directions. Access to it is first come, first served and
// free of collisions. The stations' methods must then not run concurrently, and should be called in time order.
func ShareChannel(stations []*Access) {
	channel := &queue{emptyAt: -scenario.Forever, overhead: scenario.ConvertMilliseconds(stations[0].group.Cell.OverheadMilliseconds)}
	for _, station := range stations {
		station.uplink, station.downlink = channel, channel
	}
}

// Broadcast is Send to BroadcastAddress. It also returns the stations that do not lose the packet. At the arrival time,
// the runner calls EnqueueBroadcast on the first station of the cell, and at the time that this returns, Admit on each receiver.
func (a *Access) Broadcast(now time.Duration, size int) (packet Packet, arrival time.Duration, receivers []int, ok bool) {
	cell := a.peer.Cell
	if cell == nil || cell.HasStation(a.peerIndex) {
		a.Send(now, BroadcastAddress, size) // It takes its time, and nobody hears it.
		return Packet{}, 0, nil, false
	}
	if a.peer.Outages.Contains(now) {
		return Packet{}, 0, nil, false
	}
	near, far := a.plan.GetLink(a.peerIndex, now), a.plan.GetLink(cell.FirstStation, now)
	departure, ok := a.enqueueUplink(now, size, near)
	if !ok || !a.checkSize(now, size, near, far) || a.peer.Outages.Contains(departure) {
		return Packet{}, 0, nil, false
	}
	arrival = departure + max(a.drawDelay(near)+a.drawDelay(far), minPathDelay)
	for station := cell.FirstStation; station < cell.EndStation; station++ {
		if path, isKnown := a.paths[int32(station)]; isKnown {
			arrival = max(arrival, path.lastArrival)
		}
	}
	for station := cell.FirstStation; station < cell.EndStation; station++ {
		if _, isLost := a.advancePath(station, departure, arrival); !isLost {
			receivers = append(receivers, station)
		}
	}
	packet = Packet{From: GetAddress(a.plan, a.peerIndex, now), To: BroadcastAddress, Size: size}
	return packet, arrival, receivers, !a.plan.IsPartitioned(a.peer.GroupIndex, a.plan.Peers[cell.FirstStation].GroupIndex, arrival)
}

// EnqueueBroadcast adds a packet to the channel of the station's cell. It returns the end of its transmission, or false if it is dropped.
func (a *Access) EnqueueBroadcast(now time.Duration, packet Packet) (time.Duration, bool) {
	return a.enqueueDownlink(now, packet.Size)
}
