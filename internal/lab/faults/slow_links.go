package faults

import (
	"cmp"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	slowLinkSeconds = 300
	fastPeerCount   = 12
	slowPeerCount   = 4
	bootstrapCount  = 3

	// An outage of any peers but the first is drawn every outageInterval seconds. It is omitted if more than
	// maxUnavailableCount peers would then be stopped or isolated.
	outageInterval      = 8
	outageCount         = 29
	maxOutageSeconds    = 80
	maxUnavailableCount = 7
	// In addition, one fast peer stops for neighborOutageSeconds every neighborOutageInterval seconds.
	neighborOutageInterval = 12
	neighborOutageCount    = 20
	neighborOutageSeconds  = 35

	orderInterval = 3
	orderCount    = 80
	// An entry peer stays available for entrySeconds after its publication.
	entrySeconds = 30
	// maxSlowEntryBytes is the largest payload that enters at a slow peer.
	maxSlowEntryBytes = 512
)

var (
	fastLink       = scenario.Link{UpKbit: 20000, DownKbit: 50000, DelayMilliseconds: 5, JitterMilliseconds: 20, QueueMilliseconds: 100, MTU: 1280}
	narrowbandLink = scenario.Link{UpKbit: 20, DownKbit: 25, DelayMilliseconds: 800, JitterMilliseconds: 1500, QueueMilliseconds: 8000, MTU: 1280}
	uhfLink        = scenario.Link{UpKbit: 9.6, DownKbit: 9.6, DelayMilliseconds: 150, JitterMilliseconds: 300, QueueMilliseconds: 4000, MTU: 576}

	// neighborIndexes lists the fast peers that addNeighborOutage stops, with those that it prefers first.
	neighborIndexes = []int{1, 2, 4, 6, 8, 10, 3, 7, 11}
)

// slowLinkGenerator draws one schedule of SlowLinks. Each group is one peer, and the first one never fails.
type slowLinkGenerator struct {
	*generator
	names []string
	// outages holds the periods, in seconds, in which each peer is stopped or isolated.
	outages map[string][][2]float64
	// healSeconds is the end of the last partition.
	healSeconds float64
}

func generateSlowLinks(seed int64) *scenario.Scenario { return drawSlowLinks(seed).Scenario }

func drawSlowLinks(seed int64) *slowLinkGenerator {
	g := &slowLinkGenerator{generator: newGenerator("slow-link-faults", slowLinkSeconds, seed), outages: map[string][][2]float64{}}
	g.Description, g.Loss = fmt.Sprintf("Random fault schedule %d with slow links.", seed), scenario.NewLoss(maxLossPercent)
	g.addPeers()
	entryNames := g.names
	if seed%2 == 0 {
		entryNames = g.names[:1] // Another peer may lack the generation of an order, and would rightly refuse it.
		for _, atSeconds := range []float64{g.drawUniform(40, 80), g.drawUniform(130, 180)} {
			rotation := scenario.NewEvent(atSeconds, scenario.EventRotate)
			rotation.Replace, rotation.From = 1, g.names[0]
			g.addEvent(rotation)
		}
	}
	for index := range outageCount {
		g.addOutage(float64((index+1)*outageInterval) + g.drawUniform(0, 0.1))
	}
	for index := range neighborOutageCount {
		g.addNeighborOutage((float64(index) + 1.5) * neighborOutageInterval)
	}
	for index := range orderCount {
		g.addOrder(float64((index+1)*orderInterval), entryNames)
	}
	slices.SortStableFunc(g.Events, func(x, y scenario.Event) int { return cmp.Compare(x.AtSeconds, y.AtSeconds) })
	return g
}

func (g *slowLinkGenerator) addPeers() {
	for index := range fastPeerCount {
		group := scenario.NewGroup(fmt.Sprintf("fast_%d", index), 1, fastLink)
		if index < bootstrapCount {
			group.SeedCount = 1
		} else {
			group.NAT, group.Metered = index%2 == 1, index%4 == 1
		}
		g.Groups = append(g.Groups, group)
	}
	g.Groups[0].Link.UpKbit = cellularLink.UpKbit
	for index := range slowPeerCount / 2 {
		narrowband := scenario.NewGroup(fmt.Sprintf("narrowband_%d", index), 1, narrowbandLink)
		narrowband.NAT, narrowband.Metered = true, true
		g.Groups = append(g.Groups, narrowband, scenario.NewGroup(fmt.Sprintf("uhf_%d", index), 1, uhfLink))
	}
	for _, group := range g.Groups {
		g.names = append(g.names, group.Name)
	}
}

// addOutage kills one peer (40%), pauses one (10%), or takes one to four and isolates each (30%), kills them (10%),
// or kills them and empties or restores their disks (10%).
func (g *slowLinkGenerator) addOutage(start float64) {
	end := g.drawUniform(start+0.3, start+0.3+g.drawUniform(0, maxOutageSeconds))
	mode, disk, isPartition, peerCount := scenario.StopKill, scenario.DiskKept, false, g.drawInteger(1, 4)
	switch decile := g.random.IntN(10); {
	case decile < 4:
		peerCount = 1
	case decile < 5:
		mode, peerCount = scenario.StopPause, 1
	case decile < 8:
		isPartition = true
	case decile < 9:
		disk = drawChoice(g.generator, scenario.DiskEmpty, scenario.DiskEmpty, scenario.DiskOld)
	}
	names := g.listAvailable(g.names[1:], start, end)
	g.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:min(len(names), peerCount)]
	unavailableCount := len(g.names) - len(g.listAvailable(g.names, start, start))
	switch {
	case len(names) == 0 || unavailableCount+len(names) > maxUnavailableCount:
	case !isPartition:
		g.stopPeers(names, start, end, mode, disk)
	case start >= g.healSeconds+0.1:
		g.isolatePeers(names, start, end)
	}
}

// addNeighborOutage stops a fast peer that is likely to be a neighbor of the slow ones.
func (g *slowLinkGenerator) addNeighborOutage(start float64) {
	var names []string
	for _, index := range neighborIndexes {
		names = append(names, g.names[index])
	}
	end := start + neighborOutageSeconds
	if names = g.listAvailable(names, start, end); len(names) > 0 {
		name := drawChoice(g.generator, names[:min(len(names), max(3, len(names)-2))]...)
		g.stopPeers([]string{name}, start, end, drawChoice(g.generator, scenario.StopKill, scenario.StopPause), scenario.DiskKept)
	}
}

func (g *slowLinkGenerator) stopPeers(names []string, start, end float64, mode scenario.StopMode, disk scenario.Disk) {
	stop, restart := scenario.NewEvent(start, scenario.EventStop, names...), scenario.NewEvent(end, scenario.EventStart, names...)
	stop.Mode, restart.Disk = mode, disk
	g.addEvent(stop, restart)
	g.recordOutage(names, start, end)
}

func (g *slowLinkGenerator) isolatePeers(names []string, start, end float64) {
	partition := scenario.NewEvent(start, scenario.EventPartition)
	partition.Sides = [][]string{slices.DeleteFunc(slices.Clone(g.names), func(name string) bool { return slices.Contains(names, name) })}
	partition.Sides = slices.AppendSeq(partition.Sides, slices.Chunk(names, 1))
	g.addEvent(partition, scenario.NewEvent(end, scenario.EventHeal))
	g.healSeconds = end
	g.recordOutage(names, start, end)
}

func (g *slowLinkGenerator) recordOutage(names []string, start, end float64) {
	for _, name := range names {
		g.outages[name] = append(g.outages[name], [2]float64{start, end})
	}
}

// addOrder publishes 128 bytes (60%), 512 bytes (30%) or 4 KiB (10%) at one of entryNames.
func (g *slowLinkGenerator) addOrder(atSeconds float64, entryNames []string) {
	size := drawChoice(g.generator, 128, 128, 128, 128, 128, 128, 512, 512, 512, 4096)
	if size > maxSlowEntryBytes {
		entryNames = entryNames[:min(len(entryNames), fastPeerCount)]
	}
	entryName := drawChoice(g.generator, g.listAvailable(entryNames, atSeconds-1, atSeconds+entrySeconds)...)
	g.addEvent(scenario.NewPublishEvent(atSeconds, entryName, 60, g.newStream(1, size)))
}

// listAvailable returns those of names that have no outage within 1 s of the period from start to end.
func (g *slowLinkGenerator) listAvailable(names []string, start, end float64) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(g.outages[name], func(outage [2]float64) bool { return end+1 >= outage[0] && start <= outage[1]+1 })
	})
}
