// Package netmodel models the path of a packet: the sender's uplink queue, both access delays with
// jitter, loss, the receiver's downlink queue and the receiver's NAT. It has no clock and no I/O, so the
// simulator and the cluster runner share it.
//
// A runner calls Send on the sender's Access, then Enqueue on the receiver's at the time that Send
// returned, then Admit at the time that Enqueue returned.
package netmodel

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// HeaderSize is the size of the IPv4 and UDP headers.
	HeaderSize = 28
	// pruneInterval is the time between removals of expired NAT mappings and idle paths.
	pruneInterval = 30 * time.Second
	// minPathDelay is the delay between peers whose delay_ms is 0. The simulator needs a positive one.
	minPathDelay = 10 * time.Microsecond
)

// Packet describes a datagram on its way.
type Packet struct {
	// From is the source address that the receiver sees, and To the address that the sender used.
	From, To netip.AddrPort
	// Size is the length of the UDP payload.
	Size int
	// isLost marks a packet that takes its air time in the receiver's cell, and is then dropped.
	isLost bool
}

// Access is the access link and NAT of one peer. Its methods take scenario time, which must not decrease
// between calls of the same method. It is not safe for concurrent use.
type Access struct {
	plan             *scenario.Plan
	peerIndex        int
	peer             *scenario.Peer
	group            *scenario.Group
	random           *rand.Rand
	uplink, downlink *queue
	paths            map[int32]pathState
	mappings         map[uint64]natMapping
	nextPrune        time.Duration
	meter            meter
}

// pathState is the state of the path to one other peer.
type pathState struct {
	lastArrival time.Duration
	wasLost     bool
}

// natMapping admits packets from one remote address to one public address.
type natMapping struct {
	expiresAt     time.Duration
	publicAddress uint64
}

// queue is a drop-tail queue in front of one direction of a link. A change of the link applies to the packets added after it.
type queue struct {
	emptyAt time.Duration
	// overhead is the air time of each packet in addition to its bytes.
	overhead time.Duration
}

// ComputeTransmissionTime returns the time that a UDP payload of size bytes takes on a link of the given rate.
func ComputeTransmissionTime(size int, kbit float64) time.Duration {
	return time.Duration(float64(size+HeaderSize) * (8e6 / kbit))
}

// add returns when the link has transmitted a packet, or false if the packet would wait longer than
// the limit for its transmission to start. It counts the transmission time in busyTime or droppedTime.
func (q *queue) add(now time.Duration, size int, kbit, limitMilliseconds float64, busyTime, droppedTime *time.Duration) (time.Duration, bool) {
	duration := q.overhead + ComputeTransmissionTime(size, kbit)
	if q.emptyAt > now+scenario.ConvertMilliseconds(limitMilliseconds) {
		countTime(droppedTime, now, duration)
		return 0, false
	}
	countTime(busyTime, now, duration)
	q.emptyAt = max(now, q.emptyAt) + duration
	return q.emptyAt, true
}

// NewAccess returns the access link of a peer.
func NewAccess(plan *scenario.Plan, peerIndex int) *Access {
	group, seed := plan.GetGroup(peerIndex), plan.DeriveSeed("access", peerIndex)
	return &Access{
		plan: plan, peerIndex: peerIndex, peer: &plan.Peers[peerIndex], group: group,
		random:    rand.New(rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))),
		uplink:    &queue{emptyAt: -scenario.Forever},
		downlink:  &queue{emptyAt: -scenario.Forever},
		paths:     map[int32]pathState{},
		mappings:  map[uint64]natMapping{},
		nextPrune: plan.Start,
		meter:     meter{returnTimes: plan.ListReturnTimes(peerIndex)},
	}
}

// ListMinDelays returns, for each group, the least time from any Send to the arrival at one of its peers.
func ListMinDelays(plan *scenario.Plan) []time.Duration {
	var delays []time.Duration
	for _, group := range plan.Scenario.Groups {
		delays = append(delays, scenario.ConvertMilliseconds(group.Link.DelayMilliseconds))
	}
	for _, peer := range plan.Peers {
		for _, change := range peer.LinkChanges {
			delays[peer.GroupIndex] = min(delays[peer.GroupIndex], scenario.ConvertMilliseconds(change.Link.DelayMilliseconds))
		}
	}
	senderDelay := slices.Min(delays)
	for index := range delays {
		delays[index] = max(senderDelay+delays[index], minPathDelay)
	}
	return delays
}

// Send sends a UDP payload of size bytes. It returns the packet and the time at which it arrives at the
// downlink queue of the peer FindPeer(to), or false if it is dropped before that.
func (a *Access) Send(now time.Duration, to netip.AddrPort, size int) (packet Packet, arrival time.Duration, ok bool) {
	if a.peer.Outages.Contains(now) {
		return Packet{}, 0, false
	}
	receiverIndex, isRouted := FindPeer(a.plan, to)
	near := a.plan.GetLink(a.peerIndex, now)
	departure, ok := a.enqueueUplink(now, size, near)
	if !isRouted {
		return Packet{}, 0, false
	}
	packet = Packet{From: a.translateSource(now, to), To: to, Size: size}
	if !a.group.LossBeforeNAT {
		a.refreshMapping(now, packet)
	}
	if !ok {
		return Packet{}, 0, false
	}
	receiverGroup := a.plan.Peers[receiverIndex].GroupIndex
	far := a.plan.GetLink(receiverIndex, now)
	if !a.checkSize(now, size, near, far) {
		return Packet{}, 0, false
	}
	arrival, packet.isLost = a.advancePath(receiverIndex, departure, departure+max(a.drawDelay(near)+a.drawDelay(far), minPathDelay))
	if packet.isLost && a.plan.Scenario.Groups[receiverGroup].Cell == nil || a.peer.Outages.Contains(departure) {
		return Packet{}, 0, false
	}
	if a.group.LossBeforeNAT && !packet.isLost {
		a.refreshMapping(now, packet)
	}
	if a.plan.IsPartitioned(a.peer.GroupIndex, receiverGroup, arrival) {
		return Packet{}, 0, false
	}
	return packet, arrival, true
}

func (a *Access) enqueueUplink(now time.Duration, size int, link *scenario.Link) (time.Duration, bool) {
	a.meter.countSent(now, size+HeaderSize)
	a.pruneState(now)
	departure, ok := a.uplink.add(now, size, link.UpKbit, link.QueueMilliseconds, &a.meter.UplinkTime, &a.meter.DroppedTime)
	if !ok {
		countEvent(&a.meter.UplinkDropCount, now)
	}
	return departure, ok
}

// checkSize reports whether a packet fits the MTU of both ends.
func (a *Access) checkSize(now time.Duration, size int, near, far *scenario.Link) bool {
	if size+HeaderSize > min(near.MTU, far.MTU) {
		countEvent(&a.meter.OversizeDropCount, now)
		return false
	}
	return true
}

// advancePath returns the arrival time of a packet, which does not overtake the previous one, and whether it is lost.
func (a *Access) advancePath(receiverIndex int, departure, arrival time.Duration) (time.Duration, bool) {
	path, isKnown := a.paths[int32(receiverIndex)]
	if isKnown {
		arrival = max(arrival, path.lastArrival)
	}
	isLost := a.drawLoss(a.plan.GetLoss(departure), isKnown, path.wasLost)
	a.paths[int32(receiverIndex)] = pathState{arrival, isLost}
	return arrival, isLost
}

// Enqueue adds an arriving packet to the downlink queue. It returns when the packet reaches the NAT,
// or false if it is dropped.
func (a *Access) Enqueue(now time.Duration, packet Packet) (time.Duration, bool) {
	isReachable := !a.peer.Outages.Contains(now) && packet.To.Addr().Unmap() == GetAddress(a.plan, a.peerIndex, now).Addr()
	if !isReachable && a.group.Cell == nil { // A base station transmits whether or not the receiver hears it.
		return 0, false
	}
	done, ok := a.enqueueDownlink(now, packet.Size)
	return done, ok && isReachable && !packet.isLost && !a.peer.Outages.Contains(done)
}

func (a *Access) enqueueDownlink(now time.Duration, size int) (time.Duration, bool) {
	link := a.plan.GetLink(a.peerIndex, now)
	done, ok := a.downlink.add(now, size, link.DownKbit, link.QueueMilliseconds, &a.meter.DownlinkTime, &a.meter.DroppedTime)
	if !ok {
		countEvent(&a.meter.DownlinkDropCount, now)
	}
	return done, ok
}

// Admit reports whether a packet that leaves the downlink queue reaches the peer's socket.
func (a *Access) Admit(now time.Duration, packet Packet) bool {
	switch {
	case packet.To == BroadcastAddress:
		if a.peer.Outages.Contains(now) {
			return false
		}
	case a.group.NAT:
		mapping, found := a.mappings[packAddress(packet.From)]
		if !found || now > mapping.expiresAt || mapping.publicAddress != packAddress(packet.To) {
			countEvent(&a.meter.NATDropCount, now)
			return false
		}
	case packet.To.Port() != GetAddress(a.plan, a.peerIndex, now).Port():
		return false
	}
	a.meter.countReceived(now, packet.Size+HeaderSize)
	return true
}

// GetUplinkIdleTime returns when the uplink has transmitted the last packet that it accepted.
func (a *Access) GetUplinkIdleTime() time.Duration { return a.uplink.emptyAt }

// GetTraffic returns the counters of the link.
func (a *Access) GetTraffic() Traffic { return a.meter.Traffic }

// translateSource returns the source address of a packet beyond the NAT.
func (a *Access) translateSource(now time.Duration, to netip.AddrPort) netip.AddrPort {
	source := GetAddress(a.plan, a.peerIndex, now)
	if !a.group.NAT {
		return source
	}
	if a.group.NATSymmetric {
		mapping, found := a.mappings[packAddress(to)]
		port := uint16(mapping.publicAddress)
		if !found || now > mapping.expiresAt || uint32(mapping.publicAddress>>16) != getHost(source) {
			port = uint16(firstNATPort + a.random.IntN(totalPortCount-firstNATPort))
		}
		source = netip.AddrPortFrom(source.Addr(), port)
	}
	return source
}

// refreshMapping opens or extends the NAT mapping of an outbound packet.
func (a *Access) refreshMapping(now time.Duration, packet Packet) {
	if a.group.NAT {
		a.mappings[packAddress(packet.To)] = natMapping{now + scenario.ConvertSeconds(a.group.NATTimeoutSeconds), packAddress(packet.From)}
	}
}

func (a *Access) drawDelay(link *scenario.Link) time.Duration {
	return scenario.ConvertMilliseconds(link.DelayMilliseconds + a.random.Float64()*link.JitterMilliseconds)
}

// drawLoss advances the Gilbert-Elliott chain of a path, which loses every packet in its bad state and
// none in its good state. A new path starts from the stationary distribution.
func (a *Access) drawLoss(loss scenario.Loss, isKnown, wasLost bool) bool {
	share := loss.Percent / 100
	probability := share
	if isKnown && loss.MeanBurstPackets > 1 && share > 0 && share < 1 {
		// Above a share of burst/(burst+1), only longer bursts can give that share.
		recovery := min(1/loss.MeanBurstPackets, (1-share)/share)
		probability = recovery * share / (1 - share)
		if wasLost {
			probability = 1 - recovery
		}
	}
	return a.random.Float64() < probability
}

// pruneState removes expired NAT mappings and the state of idle paths, to bound memory.
func (a *Access) pruneState(now time.Duration) {
	if now < a.nextPrune {
		return
	}
	a.nextPrune = now + pruneInterval
	// Admit can lag behind Send by the CPU time of the peer, so mappings stay for another interval.
	maps.DeleteFunc(a.mappings, func(_ uint64, mapping natMapping) bool { return mapping.expiresAt+pruneInterval < now })
	maps.DeleteFunc(a.paths, func(_ int32, path pathState) bool { return path.lastArrival+2*pruneInterval < now })
}
