package simulator

import (
	"log/slog"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxSocketQueueLength is the number of packets that wait for a busy or paused process.
	maxSocketQueueLength = 2048
	// sequenceBits is the part of datagram.rank that holds the sender's sequence number.
	sequenceBits = 44
)

// node is one simulated machine: its link, CPU and disk, and the process that runs on it.
type node struct {
	simulation *Simulation
	index      int
	group      *scenario.Group
	now        time.Duration
	// extraLookahead is by how much the least delay to this node exceeds the length of a window.
	extraLookahead time.Duration
	// shardKey is equal among the nodes that share a channel.
	shardKey int

	actions   []scenario.Action // those of the current window
	arrivals  arrivalHeap
	downlink  datagramQueue
	access    *netmodel.Access
	sentCount uint64
	// tunnelCount counts the dials of all runs.
	tunnelCount int

	cpu     processor
	disk    disk
	process *process // nil while the peer is stopped
	device  credentials.Device

	startCount                                 int
	signatureCheckCount, certificateCheckCount int64
	socketDropCount                            int64
	auditedMessageCount, forgedMessageCount    int64
	honestBanCount                             int
	handshakes                                 peakMeter
	// witnessLoad is nil unless the peer is an honest bootstrap peer.
	witnessLoad *witnessLoad
	// probe is nil for a hostile peer, and without Options.HasTimeline.
	probe *probe
	// wasMisled is isMisled when the last process ended.
	wasMisled bool
	// logger is nil unless the peer is logged or traced.
	logger   *slog.Logger
	isTraced bool
	// loggedHolds has the last logged reason of each held order.
	loggedHolds map[record.OrderID]string
}

// runUntil runs the node's events before end, and returns the time of its next event.
func (n *node) runUntil(end time.Duration, w *worker) time.Duration {
	for {
		actionAt, processAt, scanAt := scenario.Forever, scenario.Forever, scenario.Forever
		if len(n.actions) > 0 {
			actionAt = n.actions[0].At
		}
		if n.process != nil && !n.process.isPaused {
			processAt = max(n.process.getNextTime(), n.cpu.idleAt, n.now)
			scanAt = max(n.process.getScanTime(), n.cpu.idleAt, n.now)
		}
		arrivalAt, downlinkAt := n.arrivals.getNextTime(), n.downlink.getNextTime()
		next := min(actionAt, arrivalAt, downlinkAt, processAt, scanAt)
		if next >= end {
			return next
		}
		n.now = next
		switch next {
		case actionAt:
			action := n.actions[0]
			n.actions = n.actions[1:]
			n.applyAction(action, w)
			w.stepCount++
		case arrivalAt:
			n.enqueueArrival(n.arrivals.pop(), w)
		case downlinkAt:
			n.admitDatagram(n.downlink.pop())
		case scanAt:
			n.scanOrders(w)
		default:
			n.runProcess(w)
			w.stepCount++
		}
	}
}

func (n *node) enqueueArrival(d *datagram, w *worker) {
	if d.To == netmodel.BroadcastAddress {
		n.handleBroadcast(d, w)
		return
	}
	var isQueued bool
	if d.at, isQueued = n.access.Enqueue(n.now, d.Packet); isQueued {
		n.probe.recordArrival(d)
		n.downlink.push(d)
		return
	}
	n.dropDatagram(d, "downlink")
}

func (n *node) admitDatagram(d *datagram) {
	switch {
	case n.process == nil:
		n.dropDatagram(d, "stopped")
	case n.group.UDPBlocked && d.segment == nil:
		n.dropDatagram(d, "firewall")
	case !n.access.Admit(n.now, d.Packet):
		n.dropDatagram(d, "nat")
	case n.process.socket.length == maxSocketQueueLength:
		n.socketDropCount, n.process.hasDropped = n.socketDropCount+1, true
		n.dropDatagram(d, "socket")
	default:
		d.followsDrop, n.process.hasDropped = n.process.hasDropped, false
		n.process.socket.push(d)
	}
}

func (n *node) dropDatagram(d *datagram, cause string) {
	if n.isTraced {
		n.logger.Debug("packet dropped", "from", n.simulation.describeAddress(d.From), "size", d.Size, "cause", cause)
	}
	d.release()
}

// sendPacket sends a packet as soon as the CPU has produced it.
func (n *node) sendPacket(packet peer.Packet, tcpSegment *segment, w *worker) {
	if n.cpu.chargePacket(len(packet.Data)); n.witnessLoad != nil {
		n.cpu.chargeWitnessPacket()
	}
	if packet.To == netmodel.BroadcastAddress {
		n.sendBroadcast(packet.Data, w)
		return
	}
	n.witnessLoad.countPacket(n.now, packet.To, len(packet.Data)+netmodel.HeaderSize)
	route, arrival, isCarried := n.access.Send(n.cpu.idleAt, packet.To, len(packet.Data))
	if n.isTraced {
		n.logger.Debug("packet sent", "to", n.simulation.describeAddress(packet.To), "size", len(packet.Data), "lost", !isCarried)
	}
	if !isCarried {
		n.probe.recordSend(len(packet.Data), nil)
		return
	}
	receiverIndex, _ := netmodel.FindPeer(n.simulation.plan, packet.To)
	d := n.addressDatagram(packet.Data, route, arrival, receiverIndex)
	d.segment = tcpSegment
	n.probe.recordSend(len(packet.Data), d)
	w.transmit(d)
}

// addressDatagram returns the node's next datagram, with a copy of data.
func (n *node) addressDatagram(data []byte, route netmodel.Packet, arrival time.Duration, receiverIndex int) *datagram {
	d := newDatagram(data)
	n.sentCount++
	d.Packet, d.at, d.rank, d.receiverIndex = route, arrival, uint64(n.index)<<sequenceBits|n.sentCount, receiverIndex
	return d
}

func (n *node) applyAction(action scenario.Action, w *worker) {
	switch action.Type {
	case scenario.ActionStart:
		n.startProcess(action.Disk, w)
	case scenario.ActionStop:
		n.stopProcess(action.Mode, w)
	case scenario.ActionResume:
		n.process.isPaused = false
	case scenario.ActionTruncateHistory:
		n.disk.historyCount = action.Index
	case scenario.ActionPublish, scenario.ActionRotate:
		n.publishRecord(action, w)
	}
}
