package simulator

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/protocol/cell"
)

// maxCellWindowLength bounds by how much the stations of a cell can use their channel out of time order.
const maxCellWindowLength = 5 * time.Millisecond

// connectCells gives the stations of each cell their channel. They do not run ahead of a window, and one worker runs them.
func (s *Simulation) connectCells() {
	for _, peers := range s.plan.Cells {
		var stations []*netmodel.Access
		for _, n := range s.nodes[peers.FirstStation:peers.EndStation] {
			stations, n.extraLookahead, n.shardKey = append(stations, n.access), 0, peers.FirstStation
		}
		netmodel.ShareChannel(stations)
	}
}

// buildCellSettings returns what an operator states: at a station its bases, and at a base the nominal rate of the channel.
func (n *node) buildCellSettings() (settings cell.Settings) {
	plan := n.simulation.plan
	switch peers := plan.Peers[n.index].Cell; {
	case peers.HasStation(n.index):
		for _, baseIndex := range peers.Bases {
			settings.Bases = append(settings.Bases, netmodel.GetAddress(plan, baseIndex, plan.Start))
		}
	case peers != nil:
		settings.Broadcast = netmodel.BroadcastAddress
		if stations := plan.GetGroup(peers.FirstStation); !stations.Undeclared {
			settings.Kbit = stations.Link.DownKbit * stations.DeclaredRateFactor
		}
	}
	return settings
}

// sendBroadcast sends a datagram to the first station of the cell, which stands for its channel.
func (n *node) sendBroadcast(data []byte, w *worker) {
	route, arrival, receivers, isCarried := n.access.Broadcast(n.cpu.idleAt, len(data))
	if n.isTraced {
		n.logger.Debug("broadcast sent", "size", len(data), "receiver_count", len(receivers), "lost", !isCarried)
	}
	if !isCarried {
		n.probe.recordSend(len(data), nil)
		return
	}
	d := n.addressDatagram(data, route, arrival, n.simulation.plan.Peers[n.index].Cell.FirstStation)
	d.receivers = receivers
	n.probe.recordSend(len(data), d)
	w.transmit(d)
}

// handleBroadcast puts a broadcast on the channel, or receives the node's own copy of one.
func (n *node) handleBroadcast(d *datagram, w *worker) {
	if d.isTransmitted {
		n.admitDatagram(d)
		return
	}
	doneAt, isQueued := n.access.EnqueueBroadcast(n.now, d.Packet)
	if !isQueued {
		n.dropDatagram(d, "downlink")
		return
	}
	for _, receiverIndex := range d.receivers {
		copied := newDatagram(d.data)
		copied.Packet, copied.rank, copied.passage, copied.receiverIndex, copied.isTransmitted = d.Packet, d.rank, d.passage, receiverIndex, true
		copied.at, copied.passage.arrivedAt = max(doneAt, w.scheduler.window.end), n.now
		w.transmit(copied)
	}
	d.release()
}
