package faults

import (
	"fmt"
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// The ranges of Fleets. Rates, times and counts are drawn uniformly on a logarithmic scale.
const (
	minFleetSize, maxFleetSize                 = 200, 5000
	minKbit, maxKbit                           = 9.6, 100_000
	minDelayMilliseconds, maxDelayMilliseconds = 5, 1500
	minQueueMilliseconds, maxQueueMilliseconds = 100, 8000
	minMTU, maxMTU                             = 576, 1500
	minNATSeconds, maxNATSeconds               = 10, 3600
	minPublicShare, maxPublicShare             = 0.01, 0.5
	maxRateError                               = 4
	maxBurstPackets                            = 4
	maxOrdersPerMinute                         = 50
	// maxRoundTripMilliseconds bounds the round trip of a full packet between any peer and a wired one, with empty queues.
	maxRoundTripMilliseconds = 5000
	// minEntryKbit is the least uplink of a peer, besides the wired ones, at which small orders enter.
	minEntryKbit       = 100
	fleetWarmupSeconds = 300
)

// fleetGenerator draws one schedule of Fleets. The first group holds the bootstrap peers, which are wired and public.
type fleetGenerator struct {
	*generator
	// stations holds the names of the other honest groups.
	stations []string
}

func generateFleet(seed int64) *scenario.Scenario {
	g := &fleetGenerator{generator: newGenerator("random-fleet", recoverySeconds+quietSeconds, seed)}
	g.Description, g.WarmupSeconds = fmt.Sprintf("Random fleet %d.", seed), fleetWarmupSeconds
	g.Loss = scenario.Loss{Percent: g.drawUniform(0, maxLossPercent), MeanBurstPackets: g.drawLogUniform(1, maxBurstPackets)}
	g.addGroups(int(g.drawLogUniform(minFleetSize, maxFleetSize)))
	if g.drawChance(0.6) {
		g.History = &scenario.History{Stream: g.buildStream(int(g.drawLogUniform(10, 300))), Days: g.drawLogUniform(1, 30)}
	}
	faults := []func(){g.addFade, g.addFade, g.addChurn, g.addCrash, g.addCrash, g.addWitnessCrash, g.addRotation}
	for _, index := range g.random.Perm(len(faults))[:g.drawInteger(1, maxFaultCount)] {
		faults[index]()
	}
	g.addOrders()
	return g.Scenario
}

func (g *fleetGenerator) addGroups(peerCount int) {
	publicCount := int(math.Ceil(float64(peerCount) * g.drawLogUniform(minPublicShare, maxPublicShare)))
	backbone := scenario.NewGroup(backboneGroup, g.drawInteger(3, 8), wiredLink)
	backbone.SeedCount = backbone.Count
	g.drawDeclaration(&backbone)
	g.Groups = append(g.Groups, backbone)
	// remaining holds the number of peers without and with NAT that no group has yet.
	remaining := map[bool]int{false: max(min(publicCount, peerCount/2)-backbone.Count, 0)}
	remaining[true] = peerCount - backbone.Count - remaining[false]
	if g.drawChance(0.8) {
		for _, count := range g.splitCount(g.drawInteger(1, peerCount*maxHostilePercent/100), g.drawInteger(1, 3)) {
			isBehindNAT := count > remaining[false] || g.drawChance(0.3)
			group := g.drawGroup(count, isBehindNAT)
			g.drawBehavior(&group)
			if group.Name = fmt.Sprintf("%s_%d", group.Behavior, len(g.Groups)); g.drawChance(0.3) {
				group.HostileFromSeconds = g.drawUniform(0, faultSeconds)
			}
			g.Groups, remaining[isBehindNAT] = append(g.Groups, group), remaining[isBehindNAT]-count
		}
	}
	for _, isBehindNAT := range []bool{false, true} {
		for _, count := range g.splitCount(remaining[isBehindNAT], g.drawInteger(2, 5)) {
			group := g.drawGroup(count, isBehindNAT)
			g.Groups, g.stations = append(g.Groups, group), append(g.stations, group.Name)
		}
	}
}

// splitCount returns at most partCount positive numbers whose sum is total.
func (g *fleetGenerator) splitCount(total, partCount int) (parts []int) {
	for ; total > 0; partCount-- {
		part := total
		if partCount > 1 {
			part = g.drawInteger(1, max(2*total/partCount, 1))
		}
		parts, total = append(parts, part), total-part
	}
	return parts
}

func (g *fleetGenerator) drawGroup(count int, isBehindNAT bool) scenario.Group {
	group := scenario.NewGroup(fmt.Sprintf("group_%d", len(g.Groups)), count, g.drawLink(maxKbit))
	if group.NAT = isBehindNAT; isBehindNAT {
		group.NATSymmetric, group.LossBeforeNAT, group.Metered = g.drawChance(0.4), g.drawChance(0.5), g.drawChance(0.3)
		group.NATTimeoutSeconds = g.drawLogUniform(minNATSeconds, maxNATSeconds)
	}
	group.VerifyMilliseconds, group.FsyncMilliseconds = g.drawLogUniform(0.07, 2.2), g.drawLogUniform(1, 50)
	group.ClockOffsetSeconds = drawChoice(g.generator, clockOffsets...)
	g.drawDeclaration(&group)
	return group
}

// drawDeclaration makes a group's stated rates right, wrong or missing.
func (g *fleetGenerator) drawDeclaration(group *scenario.Group) {
	switch g.random.IntN(3) {
	case 0:
		group.Undeclared = true
	case 1:
		group.DeclaredRateFactor = g.drawLogUniform(1.0/maxRateError, maxRateError)
	}
}

func (g *fleetGenerator) drawLink(maxDownKbit float64) scenario.Link {
	for {
		link := scenario.NewLink(0, g.drawLogUniform(minKbit, maxDownKbit), g.drawLogUniform(minDelayMilliseconds, maxDelayMilliseconds))
		link.UpKbit, link.JitterMilliseconds = g.drawLogUniform(max(link.DownKbit/10, minKbit), link.DownKbit), g.drawUniform(0, 2*link.DelayMilliseconds)
		link.QueueMilliseconds, link.MTU = g.drawLogUniform(minQueueMilliseconds, maxQueueMilliseconds), g.drawInteger(minMTU, maxMTU)
		if computeRoundTripMilliseconds(link) <= maxRoundTripMilliseconds {
			return link
		}
	}
}

func computeRoundTripMilliseconds(link scenario.Link) (total float64) {
	for _, end := range []scenario.Link{link, wiredLink} {
		total += 2*(end.DelayMilliseconds+end.JitterMilliseconds) + float64(8*link.MTU)*(1/end.UpKbit+1/end.DownKbit)
	}
	return total
}

// addFade gives some peers of a group a slower link, and in half of the schedules restores it.
func (g *fleetGenerator) addFade() {
	start, end := g.drawPeriod()
	group := g.Groups[g.FindGroup(drawChoice(g.generator, g.stations...))]
	fade, restoration := scenario.NewEvent(start, scenario.EventSetLink, group.Name), scenario.NewEvent(end, scenario.EventSetLink, group.Name)
	fade.Percent, fade.Link, restoration.Link = g.drawUniform(5, 50), g.drawLink(group.Link.DownKbit), group.Link
	if g.addEvent(fade); g.drawChance(0.5) {
		g.addEvent(restoration)
	}
}

func (g *fleetGenerator) addChurn() { g.addGroupChurn(drawChoice(g.generator, g.stations...)) }

func (g *fleetGenerator) addCrash() {
	g.addStop(drawChoice(g.generator, g.stations...), g.drawLogUniform(2, 100), drawChoice(g.generator, disks...))
}

func (g *fleetGenerator) addWitnessCrash() {
	g.addStop(backboneGroup, 30, drawChoice(g.generator, disks...))
}

// addOrders publishes during the faults, at the backbone and at one group whose link is fast enough and never fails.
func (g *fleetGenerator) addOrders() {
	firstIndex, count := len(g.Events), int(g.drawLogUniform(5, maxOrdersPerMinute)*recoverySeconds/60)
	streams := map[string]scenario.Stream{backboneGroup: g.buildStream(count - count/5)}
	entry := g.Groups[g.FindGroup(drawChoice(g.generator, g.stations...))]
	if entry.Link.UpKbit >= minEntryKbit && !hasEventForGroup(g.Events, entry.Name) {
		stream := g.buildStream(count / 5)
		stream.Sizes = payloadSizes[:2]
		streams[entry.Name] = stream
	}
	for _, name := range []string{backboneGroup, entry.Name}[:len(streams)] {
		g.addEvent(scenario.NewPublishEvent(0, name, float64(streams[name].Count)*60/recoverySeconds, streams[name]))
	}
	for !doSmallOrdersFit(g.Scenario) {
		for index := firstIndex; index < len(g.Events); index++ {
			g.Events[index].PerMinute *= 0.8
		}
	}
}

// doSmallOrdersFit reports whether the small orders of every live period take less than half of the slowest honest downlink.
func doSmallOrdersFit(s *scenario.Scenario) bool {
	plan, err := scenario.Expand(s)
	if err != nil {
		return true // The simulation reports it.
	}
	slowestKbit := math.Inf(1)
	for peerIndex, peer := range plan.Peers {
		if group := plan.GetGroup(peerIndex); group.IsHonest() {
			slowestKbit = min(slowestKbit, group.Link.DownKbit)
		}
		for _, change := range peer.LinkChanges {
			slowestKbit = min(slowestKbit, change.Link.DownKbit)
		}
	}
	orders := plan.Orders[plan.HistoryCount:]
	for index, first := range orders {
		var busyTime time.Duration
		for _, order := range orders[index:] {
			if order.At < first.At+checker.LiveTimeout && order.PayloadSize <= checker.MaxSmallPayloadSize {
				busyTime += scenario.ConvertMilliseconds(float64(8*(order.PayloadSize+checker.OrderOverhead)) / slowestKbit)
			}
		}
		if busyTime >= checker.LiveTimeout/2 {
			return false
		}
	}
	return true
}
