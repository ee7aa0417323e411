package simulator

import (
	"net/netip"
	"sync/atomic"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxQueuedEnvelopeCount is the number of its latest envelopes that a probe remembers for each neighbor.
	maxQueuedEnvelopeCount = 8
	// lastPiecesPercent is the share of a body's bytes after which timeline.CauseLastPieces begins.
	lastPiecesPercent = 90
)

// probe records the steps of each published order at one honest peer, for Options.HasTimeline. It changes nothing.
// The methods that a node calls accept nil.
type probe struct {
	node *node
	// orders is indexed like the published orders of the plan.
	orders []orderSteps
	// queuedEnvelopes holds the latest envelopes for each receiver. Packets share the slices, which are never modified.
	queuedEnvelopes map[int][]queuedEnvelope
	holdReasons     map[*orderSteps]string
	// current is the packet that the core is handling, or nil.
	current *datagram

	// downlinkTime is the transmission time of all packets that the downlink has accepted, the last of which ends at downlinkIdleAt.
	downlinkTime, downlinkIdleAt time.Duration
	// busy counts the time within Simulation.burst.
	busy           struct{ cpu, uplink, downlink, disk time.Duration }
	countedCPUTime time.Duration
}

type queuedEnvelope struct {
	steps *orderSteps // at the receiver
	at    time.Duration
}

// passage holds the times of one packet.
type passage struct {
	// batchAt is the start of the sender's batch, sentAt when its CPU had produced the packet, departedAt when its
	// uplink had transmitted it, and arrivedAt when it entered the downlink queue.
	batchAt, sentAt, departedAt, arrivedAt time.Duration
	queuedEnvelopes                        []queuedEnvelope
}

// orderSteps holds the times of one order at one peer. Each is scenario.Forever until then.
type orderSteps struct {
	// firstQueuedAt is when any honest neighbor first queued the envelope for this peer. The neighbors' workers write it.
	firstQueuedAt atomic.Int64
	// writeBatchAt is the start of the batch that ended with the write at completeAt.
	heardAt, verifiedAt, writeBatchAt, completeAt time.Duration
	// lastHop is the last packet with the envelope before verifiedAt.
	lastHop hop
	// The idle fields are the downlink's total idle time at four steps.
	idleAtVerification, idleAtFirstPiece, idleAtLastPieces, idleAtWrite time.Duration
	pieceTime                                                           time.Duration
	pieceBytes                                                          int32
	envelopeRequestCount                                                uint16
	// hasFaultySource means that a request went to a hostile or stopped peer.
	hasFaultySource bool
}

// hop describes the packet that completed an envelope. A senderIndex of -1 means that there was none.
type hop struct {
	queuedAt, batchAt, sentAt, departedAt, arrivedAt, receivedAt time.Duration
	senderIndex, size                                            int32
}

func newProbe(n *node) *probe {
	const never = scenario.Forever
	plan := n.simulation.plan
	p := &probe{
		node: n, orders: make([]orderSteps, len(plan.Orders)-plan.HistoryCount), downlinkIdleAt: plan.Start,
		queuedEnvelopes: map[int][]queuedEnvelope{}, holdReasons: map[*orderSteps]string{},
	}
	for index := range p.orders {
		steps := &p.orders[index]
		steps.heardAt, steps.verifiedAt, steps.completeAt, steps.lastHop.senderIndex = never, never, never, -1
		steps.idleAtFirstPiece, steps.idleAtLastPieces = never, never
		steps.firstQueuedAt.Store(int64(never))
	}
	return p
}

// findSteps returns nil unless prefix is that of a published order.
func (p *probe) findSteps(prefix uint64) (steps *orderSteps, payloadSize int) {
	if p == nil {
		return nil, 0
	}
	s := p.node.simulation
	orderIndex, found := s.publishedByPrefix[prefix]
	if !found {
		return nil, 0
	}
	return &p.orders[orderIndex-s.plan.HistoryCount], s.plan.Orders[orderIndex].PayloadSize
}

func (p *probe) addBusyTime(total *time.Duration, duration time.Duration) {
	if burst := p.node.simulation.burst; burst.Start <= p.node.now && p.node.now < burst.End {
		*total += duration
	}
}

func (p *probe) getLink() *scenario.Link {
	return p.node.simulation.plan.GetLink(p.node.index, p.node.now)
}

// getDownlinkIdleTime returns the idle time of the downlink until now, plus a constant.
func (p *probe) getDownlinkIdleTime() time.Duration {
	return max(p.node.now, p.downlinkIdleAt) - p.downlinkTime
}

// recordSend counts a packet that the node has passed to its uplink. d is nil if it will not arrive.
func (p *probe) recordSend(size int, d *datagram) {
	if p == nil {
		return
	}
	n := p.node
	p.addBusyTime(&p.busy.uplink, netmodel.ComputeTransmissionTime(size, p.getLink().UpKbit))
	if d != nil {
		d.passage = passage{batchAt: n.now, sentAt: n.cpu.idleAt, departedAt: n.access.GetUplinkIdleTime(), queuedEnvelopes: p.queuedEnvelopes[d.receiverIndex]}
	}
}

// recordArrival counts a packet that the downlink has accepted.
func (p *probe) recordArrival(d *datagram) {
	if p == nil {
		return
	}
	duration := netmodel.ComputeTransmissionTime(d.Size, p.getLink().DownKbit)
	d.passage.arrivedAt, p.downlinkIdleAt, p.downlinkTime = p.node.now, d.at, p.downlinkTime+duration
	p.addBusyTime(&p.busy.downlink, duration)
}

func (p *probe) setCurrentPacket(d *datagram) {
	if p != nil {
		p.current = d
	}
}

func (p *probe) recordSyncs(syncCount int) {
	if p != nil {
		p.addBusyTime(&p.busy.disk, time.Duration(syncCount)*scenario.ConvertMilliseconds(p.node.group.FsyncMilliseconds))
	}
}

func (p *probe) recordHeader(id record.OrderID) {
	if steps, _ := p.findSteps(id.Prefix()); steps != nil && steps.verifiedAt == scenario.Forever {
		steps.heardAt, steps.verifiedAt, steps.idleAtVerification = min(steps.heardAt, p.node.now), p.node.now, p.getDownlinkIdleTime()
		if p.current != nil { // Other messages than transfer.KindEnvelope carry envelopes too.
			steps.lastHop = newHop(p.current, steps)
		}
	}
}

// recordFlush counts the CPU time of a batch, and the orders that it has completed.
func (p *probe) recordFlush(writes []orderset.Write) {
	if p == nil {
		return
	}
	n := p.node
	p.addBusyTime(&p.busy.cpu, n.cpu.total-p.countedCPUTime)
	p.countedCPUTime = n.cpu.total
	for _, write := range writes {
		p.recordHeader(write.Order.ID()) // An entry peer reports no header.
		if steps, _ := p.findSteps(write.Order.ID().Prefix()); steps != nil && steps.completeAt == scenario.Forever {
			steps.writeBatchAt, steps.completeAt, steps.idleAtWrite = n.now, n.cpu.idleAt, p.getDownlinkIdleTime()
		}
	}
}

func (p *probe) recordHold(id record.OrderID, reason string) {
	if steps, _ := p.findSteps(id.Prefix()); steps != nil {
		p.holdReasons[steps] = reason
	}
}

func (p *probe) findPeer(l *link.Link) (peerIndex int, found bool) {
	return p.node.simulation.workload.FindPeer(l.Certificate().Serial)
}

// FilterIncoming implements peer.Interceptor.
func (p *probe) FilterIncoming(_ time.Duration, l *link.Link, kind wire.Kind, body []byte) bool {
	if kind != transfer.KindOffer && kind != checkpoint.KindNotice && kind != transfer.KindEnvelope && kind != transfer.KindPiece {
		return true
	}
	steps, payloadSize := p.findSteps(wire.NewReader(body).Uint64())
	senderIndex, isEnrolled := p.findPeer(l)
	if steps == nil || !isEnrolled || steps.completeAt != scenario.Forever {
		return true
	}
	if p.node.simulation.nodes[senderIndex].probe != nil { // A hostile peer knows each order from its publication.
		steps.heardAt = min(steps.heardAt, p.node.now)
	}
	switch isVerified := steps.verifiedAt != scenario.Forever; {
	case kind == transfer.KindEnvelope && !isVerified && p.current != nil: // Its verification may be deferred.
		steps.lastHop = newHop(p.current, steps)
	case kind == transfer.KindPiece:
		if steps.pieceBytes += int32(len(body)); !isVerified {
			break
		}
		steps.pieceTime += netmodel.ComputeTransmissionTime(len(body), p.getLink().DownKbit)
		steps.idleAtFirstPiece = min(steps.idleAtFirstPiece, p.getDownlinkIdleTime())
		if 100*int(steps.pieceBytes) >= lastPiecesPercent*payloadSize {
			steps.idleAtLastPieces = min(steps.idleAtLastPieces, p.getDownlinkIdleTime())
		}
	}
	return true
}

func newHop(d *datagram, steps *orderSteps) hop {
	times := &d.passage
	result := hop{times.batchAt, times.batchAt, times.sentAt, times.departedAt, times.arrivedAt, d.at, int32(d.rank >> sequenceBits), int32(d.Size)}
	for _, queued := range times.queuedEnvelopes {
		if queued.steps == steps {
			result.queuedAt = queued.at
		}
	}
	return result
}

// FilterOutgoing implements peer.Interceptor.
func (p *probe) FilterOutgoing(_ time.Duration, l *link.Link, message *link.Message) bool {
	remoteIndex, isEnrolled := p.findPeer(l)
	switch {
	case !isEnrolled:
	case message.Kind == transfer.KindEnvelope:
		p.recordQueuedEnvelope(remoteIndex, message.OrderPrefix)
	case message.Kind == transfer.KindRequest:
		p.recordRequest(remoteIndex, message.Body)
	}
	return true
}

func (p *probe) recordQueuedEnvelope(receiverIndex int, prefix uint64) {
	steps, _ := p.node.simulation.nodes[receiverIndex].probe.findSteps(prefix)
	if steps == nil {
		return
	}
	for now := int64(p.node.now); ; { // The minimum does not depend on the order in which workers run.
		if first := steps.firstQueuedAt.Load(); first <= now || steps.firstQueuedAt.CompareAndSwap(first, now) {
			break
		}
	}
	earlier := p.queuedEnvelopes[receiverIndex]
	earlier = earlier[max(len(earlier)+1-maxQueuedEnvelopeCount, 0):]
	p.queuedEnvelopes[receiverIndex] = append(earlier, queuedEnvelope{steps, p.node.now})
}

func (p *probe) recordRequest(sourceIndex int, body []byte) {
	plan := p.node.simulation.plan
	isFaulty := !plan.GetGroup(sourceIndex).IsHonest() || !plan.Peers[sourceIndex].Running.Contains(p.node.now)
	request, _ := transfer.DecodeRequest(body) // The honest core has encoded it.
	for _, item := range request.Items {
		if steps, _ := p.findSteps(item.Prefix); steps != nil && steps.completeAt == scenario.Forever {
			if steps.hasFaultySource = steps.hasFaultySource || isFaulty; !item.Form.IsBody() {
				steps.envelopeRequestCount++
			}
		}
	}
}

// HandleLinkDown implements peer.Interceptor.
func (p *probe) HandleLinkDown(_ time.Duration, l *link.Link, _ link.CloseReason) {
	if remoteIndex, isEnrolled := p.findPeer(l); isEnrolled {
		delete(p.queuedEnvelopes, remoteIndex)
	}
}

func (*probe) Attach(time.Duration, *peer.Peer)                        {}
func (*probe) ClaimLink(time.Duration, *link.Link) bool                { return false }
func (*probe) HandleLinkUp(time.Duration, *link.Link)                  {}
func (*probe) FilterSignal(time.Duration, netip.AddrPort, []byte) bool { return true }
func (*probe) HandleTimer(time.Duration)                               {}
func (*probe) NextDeadline() time.Duration                             { return wire.Never }
