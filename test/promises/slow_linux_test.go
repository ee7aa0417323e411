package promises

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"time"
)

const (
	// packetOverhead is the size of the IPv4 and UDP headers.
	packetOverhead        = 28
	neighborFaultInterval = 12 * time.Second
	// neighborFaultDuration exceeds liveDeadline, so the neighbor's return cannot hide a failed replacement.
	neighborFaultDuration = 35 * time.Second
	// trafficWindow is the time during which the relay measures which neighbor feeds a slow peer.
	trafficWindow = 6 * time.Second
)

// slowLink describes an access link. delay and maxJitter are one-way, and each direction has a drop-tail queue.
type slowLink struct {
	uplinkKbit, downlinkKbit        float64
	delay, maxJitter, maxQueueDelay time.Duration
	mtu                             int
	isCellular                      bool // metered and behind NAT
}

// slowLinks are NB-IoT and UHF, as in the basin-flood scenario.
var slowLinks = []slowLink{
	{uplinkKbit: 20, downlinkKbit: 25, delay: 800 * time.Millisecond, maxJitter: 1500 * time.Millisecond, maxQueueDelay: 8 * time.Second, mtu: 1280, isCellular: true},
	{uplinkKbit: 9.6, downlinkKbit: 9.6, delay: 150 * time.Millisecond, maxJitter: 300 * time.Millisecond, maxQueueDelay: 4 * time.Second, mtu: 576},
}

// slowPayloadSizes cost 940 bytes on average, which half of 9.6 kbit/s carries in 1.6 s.
var slowPayloadSizes = []int{128, 128, 128, 128, 128, 128, 512, 512, 512, 4096}

// getSlowLink returns nil unless peerIndex is one of the last slowPeerCount honest peers.
func (r *run) getSlowLink(peerIndex int) *slowLink {
	if slowIndex := peerIndex - (r.peerCount - r.slowPeerCount); slowIndex >= 0 && peerIndex < r.peerCount {
		if r.isFlood() {
			return &floodLink
		}
		return &slowLinks[slowIndex%len(slowLinks)]
	}
	return nil
}

func (l *slowLink) getEnrollmentFlags() []string {
	return []string{
		"--uplink-kbit", fmt.Sprint(l.uplinkKbit), "--downlink-kbit", fmt.Sprint(l.downlinkKbit), "--mtu", strconv.Itoa(l.mtu),
		fmt.Sprintf("--metered=%t", l.isCellular),
	}
}

// linkQueue is one direction of a slowLink.
type linkQueue struct{ idleAt time.Time }

// enqueuePacket returns the time until the packet has been transmitted, or false if link drops it.
func (q *linkQueue) enqueuePacket(link *slowLink, rateKbit float64, packet []byte) (time.Duration, bool) {
	now, size := time.Now(), len(packet)+packetOverhead
	backlog := max(0, q.idleAt.Sub(now))
	delay := backlog + getTransmissionTime(size, rateKbit)
	if size > link.mtu || backlog > 0 && delay > link.maxQueueDelay {
		return 0, false
	}
	q.idleAt = now.Add(delay)
	return delay, true
}

// addAccessDelay adds the delay of the slow links at both ends to delay. Their jitter does not reorder packets.
func (r *relay) addAccessDelay(from, to *relayPort, delay time.Duration) time.Duration {
	if from.link == nil && to.link == nil {
		return 0
	}
	for _, link := range []*slowLink{from.link, to.link} {
		if link != nil {
			delay += link.delay + time.Duration(r.random.Int64N(int64(link.maxJitter)))
		}
	}
	delay = max(delay, time.Until(from.arrivesAt[to]))
	from.arrivesAt[to] = time.Now().Add(delay)
	return delay
}

// deliverPacket passes a packet through the downlink of to.
func (r *relay) deliverPacket(from, to *relayPort, packet []byte) {
	if to.link != nil {
		r.mutex.Lock()
		delay, isQueued := to.downlink.enqueuePacket(to.link, to.link.downlinkKbit, packet)
		to.receivedBytes[from] += len(packet)
		r.mutex.Unlock()
		if !isQueued {
			return
		}
		time.Sleep(delay)
	}
	_, _ = from.socket.WriteToUDPAddrPort(packet, to.listenAddress) // A failure is a lost packet.
}

// failBusiestNeighbor kills or pauses the fast peer that sends most to a random slow peer, which is usually
// its pusher. It passes over the control room and peers that another fault affects.
func (r *run) failBusiestNeighbor(random *rand.Rand) {
	fastCount := r.peerCount - r.slowPeerCount
	port, candidates := r.peers[fastCount+random.IntN(r.slowPeerCount)].port, slices.Clone(r.peers[:fastCount])
	r.relay.updatePorts(func() { clear(port.receivedBytes) })
	sleepFor(r.ctx, trafficWindow)
	r.relay.updatePorts(func() {
		candidates = slices.DeleteFunc(candidates, func(p *peer) bool { return port.receivedBytes[p.port] == 0 })
		slices.SortFunc(candidates, func(a, b *peer) int { return port.receivedBytes[b.port] - port.receivedBytes[a.port] })
	})
	for rank, faultyPeer := range candidates {
		if faultyPeer.index == controlRoomIndex || !faultyPeer.busyMutex.TryLock() {
			continue
		}
		defer faultyPeer.busyMutex.Unlock()
		if random.IntN(2) == 0 {
			faultyPeer.recordEvent(event{Kind: kindOffline, Detail: fmt.Sprintf("kill of a slow peer's sender %d", rank+1)})
			faultyPeer.restartProcess(syscall.SIGKILL, neighborFaultDuration, func() {})
		} else {
			faultyPeer.recordEvent(event{Kind: kindOffline, Detail: fmt.Sprintf("pause of a slow peer's sender %d", rank+1)})
			faultyPeer.pauseProcess(neighborFaultDuration)
		}
		faultyPeer.recordEvent(event{Kind: kindOnline})
		return
	}
}

// getSlowTransferTime returns the time in which half of the slowest downlink carries every order, or 0 without slow peers.
func (r *run) getSlowTransferTime() (longest time.Duration) {
	size := 0
	for _, issued := range r.orders.Range {
		size += issued.(order).PayloadSize + orderOverhead
	}
	for _, p := range r.peers {
		if link := p.port.link; link != nil {
			longest = max(longest, getTransmissionTime(size, link.downlinkKbit/2))
		}
	}
	return longest
}
