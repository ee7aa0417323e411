// Package faults generates seeded random fault schedules and runs them in the simulator.
// A schedule is an ordinary scenario, so the checker judges safety throughout, and every deadline that
// the faults leave in force.
package faults

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	warmupSeconds = 60
	// faultSeconds is the period in which faults begin. All of them end by recoverySeconds.
	faultSeconds    = 60
	recoverySeconds = faultSeconds + 30
	// quietSeconds separates the end of the faults from the orders that test liveness after them.
	quietSeconds = 30
	// maxLossPercent is the highest loss at which delivery is promised. A deadline holds at any loss,
	// so a higher one is set only for maxBlackoutSeconds.
	maxLossPercent     = 20
	maxBlackoutSeconds = 5
	maxHostilePercent  = 20
	maxFaultCount      = 6
	maxSubjectCount    = 30
	oneShotPercent     = 30
	// joinSeconds is how long the bootstrap peers stay reachable after a start on an empty disk.
	joinSeconds   = 30
	backboneGroup = "backbone"
)

var (
	wiredLink    = scenario.Link{UpKbit: 20000, DownKbit: 50000, DelayMilliseconds: 5, JitterMilliseconds: 2, QueueMilliseconds: 100, MTU: 1500}
	cellularLink = scenario.Link{UpKbit: 2000, DownKbit: 8000, DelayMilliseconds: 35, JitterMilliseconds: 20, QueueMilliseconds: 500, MTU: 1280}
	weakLink     = scenario.Link{UpKbit: 250, DownKbit: 1000, DelayMilliseconds: 70, JitterMilliseconds: 60, QueueMilliseconds: 1500, MTU: 1280}
	meteredLink  = scenario.Link{UpKbit: 200, DownKbit: 300, DelayMilliseconds: 100, JitterMilliseconds: 80, QueueMilliseconds: 2000, MTU: 1280}
	radioLink    = scenario.Link{UpKbit: 1000, DownKbit: 1000, DelayMilliseconds: 50, JitterMilliseconds: 20, QueueMilliseconds: 500, MTU: 576}

	payloadSizes = []scenario.Size{{Bytes: 128, Weight: 55}, {Bytes: 1000, Weight: 20}, {Bytes: 1025, Weight: 10}, {Bytes: 8192, Weight: 12}, {Bytes: 65536, Weight: 3}}

	disks = []scenario.Disk{scenario.DiskKept, scenario.DiskEmpty, scenario.DiskOld}
	// clockOffsets includes a clock that is decades behind.
	clockOffsets = []float64{0, 0, -86400, 366 * 86400, -1.7e9}

	hostileBehaviors = []scenario.Behavior{
		scenario.BehaviorForge, scenario.BehaviorOutsider, scenario.BehaviorDrop, scenario.BehaviorStall,
		scenario.BehaviorEclipse, scenario.BehaviorReplay, scenario.BehaviorLeech, scenario.BehaviorRemovedKeys,
		scenario.BehaviorDelay, scenario.BehaviorCensor, scenario.BehaviorLie,
	}
)

// generator draws one schedule. The fleet of Regional is a backbone with the bootstrap peers, and regions of a router
// group without NAT and a device group. Faults never take all routers from a region, and partitions keep
// regions whole: two peers behind NAT have no path without a third, and the promises assume a path.
type generator struct {
	*scenario.Scenario
	random       *rand.Rand
	subjectCount int
	// regions holds the names of the router and the device group of each region.
	regions [][]string
	// bootstrapOutages holds the periods, in seconds, in which some peer may reach no bootstrap peer.
	bootstrapOutages [][2]float64
}

func newGenerator(name string, durationSeconds float64, seed int64) *generator {
	g := &generator{Scenario: scenario.New(name, durationSeconds), random: rand.New(rand.NewPCG(uint64(seed), 0))}
	g.Seed, g.WarmupSeconds = seed, warmupSeconds
	g.subjectCount = int(g.drawLogUniform(1, maxSubjectCount))
	return g
}

func generateRegional(seed int64) *scenario.Scenario {
	g := drawRegional(seed)
	g.endRegionalOrdersAtRotation()
	g.keepBootstrapForEmptyDisks()
	return g.Scenario
}

// drawRegional combines faults freely, also where no peer can meet its deadline.
func drawRegional(seed int64) *generator {
	g := newGenerator("faults", recoverySeconds+quietSeconds+10, seed)
	g.Description, g.Loss = fmt.Sprintf("Random fault schedule %d.", seed), g.drawLoss()
	g.addFleet()
	if g.drawChance(0.6) {
		g.addHistory()
	}
	g.addOrders(0, faultSeconds, g.drawInteger(4, 12))
	g.addOrders(recoverySeconds+quietSeconds, 5, 2)
	faults := []func(){g.addPartition, g.addCrash, g.addCrash, g.addRouterCrash, g.addChurn, g.addLossChange, g.addRotation}
	for _, index := range g.random.Perm(len(faults))[:g.drawInteger(1, maxFaultCount)] {
		faults[index]()
	}
	return g
}

func (g *generator) addFleet() {
	backbone := scenario.NewGroup(backboneGroup, g.drawInteger(3, 5), wiredLink)
	backbone.SeedCount = g.drawInteger(1, 3)
	g.Groups = append(g.Groups, backbone)
	honestCount := backbone.Count
	for region := range g.drawInteger(2, 3) {
		routers := scenario.NewGroup(fmt.Sprintf("router_%d", region), g.drawInteger(2, 3), drawChoice(g, cellularLink, radioLink))
		devices := scenario.NewGroup(fmt.Sprintf("device_%d", region), g.drawInteger(2, 6), drawChoice(g, cellularLink, weakLink, meteredLink))
		devices.NAT, devices.Metered = g.drawChance(0.8), devices.Link == meteredLink
		devices.NATSymmetric = devices.NAT && g.drawChance(0.4)
		devices.ClockOffsetSeconds = drawChoice(g, clockOffsets...)
		if g.drawChance(0.5) {
			devices.VerifyMilliseconds, devices.FsyncMilliseconds = 2.2, drawChoice(g, 30.0, 300)
		}
		g.Groups, g.regions = append(g.Groups, routers, devices), append(g.regions, []string{routers.Name, devices.Name})
		honestCount += routers.Count + devices.Count
	}
	if g.drawChance(0.6) {
		g.addHostileGroup(honestCount * maxHostilePercent / (100 - maxHostilePercent))
	}
}

func (g *generator) addHostileGroup(maxCount int) {
	group := scenario.NewGroup("", g.drawInteger(1, maxCount), drawChoice(g, wiredLink, cellularLink))
	g.drawBehavior(&group)
	group.Name = string(group.Behavior)
	if g.drawChance(0.5) {
		group.Target = drawChoice(g, g.Groups...).Name
	}
	g.Groups = append(g.Groups, group)
}

func (g *generator) drawBehavior(group *scenario.Group) {
	group.Behavior = drawChoice(g, hostileBehaviors...)
	if group.Behavior == scenario.BehaviorForge || group.Behavior == scenario.BehaviorOutsider {
		group.ForgedPerSecond = float64(g.drawInteger(1, 20))
	}
}

func (g *generator) addHistory() {
	g.History = &scenario.History{Stream: g.buildStream(g.drawInteger(1, 40)), Days: drawChoice(g, 1.0, 30)}
	if g.drawChance(0.5) {
		devices := &g.Groups[g.FindGroup(drawChoice(g, g.regions...)[1])]
		devices.MissedHours = math.Ceil(g.random.Float64() * g.History.Days * 24)
		g.addEvent(scenario.NewEvent(g.drawUniform(0, faultSeconds), scenario.EventStart, devices.Name))
	}
}

// addOrders publishes about count orders at the backbone and count/2 at a region, within a period.
func (g *generator) addOrders(startSeconds, lengthSeconds float64, count int) {
	g.addEvent(scenario.NewPublishEvent(startSeconds, backboneGroup, float64(count)*60/lengthSeconds, g.buildStream(count)))
	group := g.Groups[g.FindGroup(drawChoice(g, drawChoice(g, g.regions...)...))]
	stream := g.buildStream(count / 2)
	if group.Link.UpKbit < cellularLink.UpKbit {
		stream.Sizes = payloadSizes[:3] // The entry peer's uplink bounds every other peer's deadline.
	}
	g.addEvent(scenario.NewPublishEvent(startSeconds, group.Name, float64(stream.Count)*60/lengthSeconds, stream))
}

// newStream returns a stream on the schedule's few subjects, so that many of its orders supersede each other.
func (g *generator) newStream(count int, payloadSizes ...int) scenario.Stream {
	stream := scenario.NewStream(count, payloadSizes...)
	stream.SubjectCount, stream.OneShotPercent = g.subjectCount, oneShotPercent
	return stream
}

func (g *generator) buildStream(count int) scenario.Stream {
	stream := g.newStream(count)
	stream.Sizes, stream.Arrival = payloadSizes, drawChoice(g, scenario.ArrivalEven, scenario.ArrivalPoisson)
	return stream
}

func (g *generator) addPartition() {
	start, end := g.drawPeriod()
	partition := scenario.NewEvent(start, scenario.EventPartition)
	partition.Sides = [][]string{{backboneGroup}, slices.Clone(g.regions[0])}
	for _, region := range g.regions[1:] {
		if side := g.random.IntN(len(partition.Sides) + 1); side < len(partition.Sides) {
			partition.Sides[side] = append(partition.Sides[side], region...)
		} else {
			partition.Sides = append(partition.Sides, slices.Clone(region))
		}
	}
	g.bootstrapOutages = append(g.bootstrapOutages, [2]float64{start, end})
	g.addEvent(partition, scenario.NewEvent(end, scenario.EventHeal))
}

func (g *generator) addCrash() {
	g.addStop(drawChoice(g, g.regions...)[1], drawChoice(g, 30.0, 60, 100), drawChoice(g, disks...))
}

// addRouterCrash stops one or two peers without NAT, which leaves their group at least one.
func (g *generator) addRouterCrash() {
	g.addStop(drawChoice(g, backboneGroup, drawChoice(g, g.regions...)[0]), 40, drawChoice(g, disks...))
}

func (g *generator) addStop(groupName string, percent float64, disk scenario.Disk) {
	start, end := g.drawPeriod()
	stop, restart := scenario.NewEvent(start, scenario.EventStop, groupName), scenario.NewEvent(end, scenario.EventStart, groupName)
	stop.Percent, stop.Mode, restart.Disk = percent, drawChoice(g, scenario.StopKill, scenario.StopPowerLoss, scenario.StopPause), disk
	if groupName == backboneGroup {
		g.bootstrapOutages = append(g.bootstrapOutages, [2]float64{start, end})
	}
	g.addEvent(stop, restart)
}

func (g *generator) addChurn() { g.addGroupChurn(drawChoice(g, g.regions...)[1]) }

func (g *generator) addGroupChurn(groupName string) {
	start, end := g.drawPeriod()
	churn := scenario.NewEvent(start, scenario.EventChurn, groupName)
	churn.Percent, churn.UntilSeconds, churn.NewAddress = drawChoice(g, 50.0, 100), end, g.drawChance(0.5)
	churn.MeanUpSeconds, churn.MeanDownSeconds = g.drawUniform(1, 20), g.drawUniform(0.2, 10)
	g.addEvent(churn)
}

// addLossChange sets a loss of up to 100% for a few seconds, and then a new promised one.
func (g *generator) addLossChange() {
	blackout := scenario.NewEvent(g.drawUniform(0, faultSeconds), scenario.EventSetLoss)
	blackout.Percent = float64(g.drawInteger(maxLossPercent, 100))
	change, loss := scenario.NewEvent(g.drawUniform(blackout.AtSeconds+0.1, blackout.AtSeconds+maxBlackoutSeconds), scenario.EventSetLoss), g.drawLoss()
	change.Percent, change.MeanBurstPackets = loss.Percent, loss.MeanBurstPackets
	g.addEvent(blackout, change)
}

func (g *generator) addRotation() {
	rotation := scenario.NewEvent(g.drawUniform(1, faultSeconds), scenario.EventRotate)
	rotation.Replace, rotation.From = g.drawInteger(0, 2), backboneGroup
	g.addEvent(rotation)
}

// endRegionalOrdersAtRotation moves a region's orders before the rotation if a link fault can keep the
// rotation from their entry peer. That peer rightly refuses an order of a generation that it cannot learn,
// and a refused order counts as missed.
func (g *generator) endRegionalOrdersAtRotation() {
	findEvent := func(eventType scenario.EventType) int {
		return slices.IndexFunc(g.Events, func(event scenario.Event) bool { return event.Type == eventType })
	}
	rotationIndex := findEvent(scenario.EventRotate)
	if rotationIndex < 0 || findEvent(scenario.EventPartition) < 0 && findEvent(scenario.EventChurn) < 0 {
		return
	}
	regional := &g.Events[findEvent(scenario.EventPublish)+1]
	regional.Arrival, regional.PerMinute = scenario.ArrivalEven, float64(regional.Count)*60/g.Events[rotationIndex].AtSeconds
}

// keepBootstrapForEmptyDisks turns a start on an empty disk into one on an old disk if the bootstrap peers
// may be unreachable then. An empty disk holds no other address, so no protocol could join.
func (g *generator) keepBootstrapForEmptyDisks() {
	for index := range g.Events {
		event := &g.Events[index]
		for _, outage := range g.bootstrapOutages {
			if event.Disk == scenario.DiskEmpty && event.AtSeconds+joinSeconds > outage[0] && event.AtSeconds < outage[1] {
				event.Disk = scenario.DiskOld
			}
		}
	}
}

func (g *generator) addEvent(events ...scenario.Event) { g.Events = append(g.Events, events...) }

func (g *generator) drawLoss() scenario.Loss {
	return scenario.Loss{Percent: drawChoice[float64](g, 0, 5, maxLossPercent, maxLossPercent), MeanBurstPackets: drawChoice(g, 1.0, 1, 4)}
}

// drawPeriod returns the start and the end of a fault. A third of the faults last at most 2 s.
func (g *generator) drawPeriod() (startSeconds, endSeconds float64) {
	start := g.drawUniform(0, faultSeconds)
	return start, g.drawUniform(start+0.01, drawChoice(g, start+2, recoverySeconds, recoverySeconds))
}

func (g *generator) drawUniform(low, high float64) float64 {
	return math.Round((low+g.random.Float64()*(high-low))*1000) / 1000
}

func (g *generator) drawLogUniform(low, high float64) float64 {
	return math.Round(low*math.Pow(high/low, g.random.Float64())*1000) / 1000
}

func (g *generator) drawInteger(low, high int) int { return low + g.random.IntN(high-low+1) }

func (g *generator) drawChance(probability float64) bool { return g.random.Float64() < probability }

func drawChoice[T any](g *generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }
