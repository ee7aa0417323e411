package hostile

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxDownlinkShare is the scenario format's cap on all unrequested hostile traffic to one victim.
	maxDownlinkShare = 0.15
	// typicalNeighborCount converts the hostile share of the fleet to a victim's number of hostile neighbors.
	typicalNeighborCount = 16
	// packetOverhead is the size of the IP, UDP, session and frame headers of one message.
	packetOverhead = 56
	// frameOverhead is the part of that which each further message in the packet adds.
	frameOverhead = 4
	// dialCost is the bytes that a victim receives for one dial: two initiations, a confirmation and a digest.
	dialCost = 800
)

// fleetView is what one hostile peer knows about the run.
type fleetView struct {
	workload *workload.Workload
	plan     *scenario.Plan
	index    int
	group    *scenario.Group
	timeZero time.Duration
	random   *rand.Rand
}

func newFleetView(config Config) *fleetView {
	seed := config.Core.Seed
	seed[0]++ // The core uses the unchanged seed.
	plan := config.Workload.Plan
	return &fleetView{
		workload: config.Workload, plan: plan, index: config.PeerIndex, group: plan.GetGroup(config.PeerIndex),
		timeZero: config.TimeZero, random: rand.New(rand.NewChaCha8(seed)),
	}
}

// getAttackStart returns the group's hostile_from_s on the process's clock.
func (v *fleetView) getAttackStart() time.Duration {
	return v.timeZero + scenario.ConvertSeconds(v.group.HostileFromSeconds)
}

func (v *fleetView) getAddress(now time.Duration, peerIndex int) netip.AddrPort {
	return netmodel.GetAddress(v.plan, peerIndex, now-v.timeZero)
}

// getRemoteGroup returns the group of the peer at the other end of l.
func (v *fleetView) getRemoteGroup(l *link.Link) *scenario.Group {
	peerIndex, _ := v.workload.FindPeer(l.Certificate().Serial)
	return v.plan.GetGroup(peerIndex)
}

// isTargetOf reports whether the peers of hostile concentrate on those of group.
func isTargetOf(hostile, group *scenario.Group) bool {
	return group.IsHonest() && (hostile.Target == "" || hostile.Target == group.Name)
}

func (v *fleetView) isTarget(group *scenario.Group) bool { return isTargetOf(v.group, group) }

func (v *fleetView) isWitness() bool { return slices.Contains(v.plan.BootstrapPeers, v.index) }

// isColluder reports whether the remote peer of l has this peer's behavior, and has started it no later.
func (v *fleetView) isColluder(l *link.Link) bool {
	remote := v.getRemoteGroup(l)
	return remote.Behavior == v.group.Behavior && remote.HostileFromSeconds <= v.group.HostileFromSeconds
}

func (v *fleetView) isReachableTarget(group *scenario.Group) bool {
	return v.isTarget(group) && !group.NAT
}

func isReachableColluder(group *scenario.Group) bool {
	return !group.IsHonest() && group.Behavior != scenario.BehaviorOutsider && !group.NAT
}

// countPeers returns the number of peers in the groups for which isIncluded is true.
func (v *fleetView) countPeers(isIncluded func(*scenario.Group) bool) (count int) {
	for index := range v.plan.Scenario.Groups {
		if group := &v.plan.Scenario.Groups[index]; isIncluded(group) {
			count += group.Count
		}
	}
	return count
}

// selectPeer returns the peer at position among the groups for which isIncluded is true. Positions wrap around.
func (v *fleetView) selectPeer(isIncluded func(*scenario.Group) bool, position int) (peerIndex int, found bool) {
	position %= max(v.countPeers(isIncluded), 1)
	for index := range v.plan.Scenario.Groups {
		if group := &v.plan.Scenario.Groups[index]; isIncluded(group) {
			if first, _ := v.plan.GetPeerRange(index); position < group.Count {
				return first + position, true
			}
			position -= group.Count
		}
	}
	return 0, false
}

func (v *fleetView) drawPeer(isIncluded func(*scenario.Group) bool) (peerIndex int, found bool) {
	return v.selectPeer(isIncluded, int(v.random.Int32()))
}

// exposure is the expected attention that one victim gets if no cap applies.
type exposure struct {
	dialRate float64 // dials a second
	// The attackers that send it messages at one time: on links that they dialed, on other links, and without a link.
	dialedSenderCount, neighborSenderCount, outsiderCount float64
}

func (v *fleetView) estimateExposure(victim *scenario.Group) (e exposure) {
	for index := range v.plan.Scenario.Groups {
		hostile := &v.plan.Scenario.Groups[index]
		if hostile.IsHonest() || !isTargetOf(hostile, victim) {
			continue
		}
		// selection is the probability that one choice of a victim falls on this one.
		selection := 1 / float64(v.countPeers(func(group *scenario.Group) bool {
			return isTargetOf(hostile, group) && (!group.NAT || victim.NAT)
		}))
		count, policy := float64(hostile.Count), floodDialing
		switch hostile.Behavior {
		case scenario.BehaviorDrop, scenario.BehaviorStall, scenario.BehaviorDelay, scenario.BehaviorCensor:
			continue
		case scenario.BehaviorLie:
			policy = dialPolicy{}
		case scenario.BehaviorOutsider: // Its handshakes share the budget of its other packets.
			e.outsiderCount += count * min(outsiderVictimCount*selection, 1)
			continue
		case scenario.BehaviorEclipse:
			if isEclipseVictim(hostile, victim) {
				e.dialRate += count * selection * eclipseDialing.estimateDialRate()
			}
			continue
		case scenario.BehaviorForge:
			policy = forgeDialing
		}
		neighborShare := min(typicalNeighborCount/float64(len(v.plan.Peers)), 1)
		e.neighborSenderCount += count * neighborShare
		if policy.linkLimit > 0 && (!victim.NAT || hostile.Target != "") { // Only a named target is reached through its NAT.
			e.dialRate += count * selection * policy.estimateDialRate()
			e.dialedSenderCount += count * min(float64(policy.linkLimit)*selection, 1-neighborShare)
		}
	}
	return e
}

// divideCap divides the format's cap for one peer of victim among its attackers. It returns the probability
// with which a dial may go ahead, and the bytes a second for one attacker's messages. Dials get at most half.
func (v *fleetView) divideCap(victim *scenario.Group) (dialProbability, messageRate float64) {
	capRate, e := computeCapRate(victim), v.estimateExposure(victim)
	dialProbability = min(1, capRate/2/max(e.dialRate*dialCost, 1))
	senderCount := e.outsiderCount + e.neighborSenderCount + dialProbability*e.dialedSenderCount
	return dialProbability, (capRate - dialProbability*e.dialRate*dialCost) / max(senderCount, 1)
}

// computeEnrolledRate returns the bytes a second that outsiders are expected to leave of the cap for one peer of victim.
func (v *fleetView) computeEnrolledRate(victim *scenario.Group) float64 {
	_, messageRate := v.divideCap(victim)
	return computeCapRate(victim) - v.estimateExposure(victim).outsiderCount*messageRate
}

func computeCapRate(victim *scenario.Group) float64 {
	rate := link.ConvertToBytesPerSecond(victim.Link.DownKbit)
	if cell := victim.Cell; cell != nil { // Its stations divide one cap, and the smallest packet pays the overhead too.
		overheadBytes := rate * cell.OverheadMilliseconds / 1000
		rate *= packetOverhead / (packetOverhead + overheadBytes) / float64(min(cell.Size, victim.Count))
	}
	return maxDownlinkShare * rate
}

// newVictimBudget returns the unrequested bytes that this attacker may send on one link to a peer of victim.
// It starts with half a second's worth, so reconnecting gains little.
func (v *fleetView) newVictimBudget(now time.Duration, victim *scenario.Group) wire.Budget {
	_, rate := v.divideCap(victim)
	burst := max(rate/2, float64(victim.Link.MTU))
	budget := wire.NewBudget(rate, burst)
	budget.Charge(now, burst-rate/2)
	return budget
}

// computeDownlinkRatio returns a peer's downlink rate at scenarioTime over that of its group. The cap follows it.
func computeDownlinkRatio(plan *scenario.Plan, peerIndex int, scenarioTime time.Duration) float64 {
	return plan.GetLink(peerIndex, scenarioTime).DownKbit / plan.GetGroup(peerIndex).Link.DownKbit
}

// takeBudget reports whether a result of newVictimBudget allows size bytes, and takes them if so. They cost more on a faded link.
func (v *fleetView) takeBudget(now time.Duration, budget *wire.Budget, victimIndex int, size float64) bool {
	cost := size / computeDownlinkRatio(v.plan, victimIndex, now-v.timeZero)
	if budget.Available(now) < min(cost, float64(v.plan.GetGroup(victimIndex).Link.MTU)) {
		return false
	}
	budget.Charge(now, cost)
	return true
}

// countPublishedOrders returns the number of orders, from the start of the plan's list, that are public at now.
func (v *fleetView) countPublishedOrders(now time.Duration) int {
	return sort.Search(len(v.plan.Orders), func(index int) bool { return v.plan.Orders[index].At > now-v.timeZero })
}

// findPublishedOrder returns the newest signed order that is public at now, or nil.
func (v *fleetView) findPublishedOrder(now time.Duration) *workload.Order {
	for index := range slices.Backward(v.workload.Orders[:v.countPublishedOrders(now)]) {
		if order := &v.workload.Orders[index]; order.Verified != nil {
			return order
		}
	}
	return nil
}
