package scenario

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"
)

// expander builds a Plan by applying events in time order.
type expander struct {
	*Plan
	isPaused         []bool
	targetsBySubject map[string]Target
}

// Expand validates s and makes every random choice of the fleet, its orders and its faults.
func Expand(s *Scenario) (*Plan, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	e := &expander{targetsBySubject: map[string]Target{}, Plan: &Plan{
		Scenario: s, Start: -ConvertSeconds(s.WarmupSeconds), End: ConvertSeconds(s.DurationSeconds),
		losses: []lossChange{{-Forever, s.Loss}},
	}}
	e.addFleet()
	e.addCells()
	e.addHistory()
	eventIndexes := make([]int, len(s.Events))
	for index := range eventIndexes {
		eventIndexes[index] = index
	}
	slices.SortStableFunc(eventIndexes, func(a, b int) int { return cmp.Compare(s.Events[a].AtSeconds, s.Events[b].AtSeconds) })
	for _, index := range eventIndexes {
		e.applyEvent(&s.Events[index], e.NewRandom("event", index))
	}
	for index := range e.Peers {
		peer := &e.Peers[index]
		peer.Outages = MergeIntervals(peer.Outages)
		slices.Sort(peer.AddressChanges)
	}
	e.addReportGroups()
	if err := e.addEntries(); err != nil {
		return nil, err
	}
	slices.SortStableFunc(e.Actions, func(a, b Action) int { return cmp.Compare(a.At, b.At) })
	e.End = max(e.End, e.Actions[len(e.Actions)-1].At)
	return e.Plan, nil
}

func (e *expander) addFleet() {
	// Every process of a cluster run expands the scenario, and growing these lists took half of that time.
	peerCount := 0
	for _, group := range e.Scenario.Groups {
		peerCount += group.Count
	}
	e.Peers, e.Actions = make([]Peer, 0, peerCount), make([]Action, 0, 2*peerCount)
	for groupIndex, group := range e.Scenario.Groups {
		e.groupOffsets = append(e.groupOffsets, len(e.Peers))
		for position := range group.Count {
			if position < group.SeedCount {
				e.BootstrapPeers = append(e.BootstrapPeers, len(e.Peers))
			}
			e.Peers = append(e.Peers, Peer{GroupIndex: groupIndex})
		}
	}
	e.groupOffsets = append(e.groupOffsets, len(e.Peers))
	e.isPaused = make([]bool, len(e.Peers))
	random := e.NewRandom("start", 0)
	for index := range e.Peers {
		e.startPeer(index, e.Start+ConvertSeconds(random.Float64()*e.Scenario.WarmupSeconds/2), DiskKept)
	}
}

func (e *expander) addReportGroups() {
	e.ReportGroups = make([]ReportGroup, len(e.Scenario.Groups))
	for groupIndex, group := range e.Scenario.Groups {
		isSlower := func(change LinkChange) bool {
			before, after := group.Link, change.Link
			return after.UpKbit < before.UpKbit || after.DownKbit < before.DownKbit || after.MTU < before.MTU ||
				after.DelayMilliseconds > before.DelayMilliseconds || after.JitterMilliseconds > before.JitterMilliseconds
		}
		var unchanged, slowed []int
		first, end := e.GetPeerRange(groupIndex)
		for index := first; index < end; index++ {
			if slices.ContainsFunc(e.Peers[index].LinkChanges, isSlower) {
				slowed = append(slowed, index)
			} else {
				unchanged = append(unchanged, index)
			}
		}
		e.ReportGroups[groupIndex] = ReportGroup{group.Name, groupIndex, unchanged}
		if len(slowed) > 0 {
			e.ReportGroups = append(e.ReportGroups, ReportGroup{group.Name + "_slowed", groupIndex, slowed})
		}
	}
}

// addHistory adds the history, and stops the groups that missed a part of it.
func (e *expander) addHistory() {
	if history := e.Scenario.History; history != nil {
		e.Orders = e.drawOrders(history.Stream, e.NewRandom("history", 0))
		e.HistoryCount = history.Count
		for index := range e.Orders {
			e.Orders[index].At = -ConvertSeconds(history.Days * 86400 * (float64(history.Count-index) - 0.5) / float64(history.Count))
		}
	}
	for index, peer := range e.Peers {
		if e.GetGroup(index).MissedHours > 0 {
			e.stopPeer(index, 0, StopKill)
			e.Actions = append(e.Actions, Action{Type: ActionTruncateHistory, Peer: index, Index: e.CountHeldHistory(peer.GroupIndex)})
		}
	}
}

func (e *expander) applyEvent(event *Event, random *rand.Rand) {
	at := ConvertSeconds(event.AtSeconds)
	switch event.Type {
	case EventPublish:
		seconds := event.AtSeconds
		for _, order := range e.drawOrders(event.Stream, random) {
			order.At, order.FromGroup = ConvertSeconds(seconds), e.Scenario.FindGroup(event.From)
			e.Orders = append(e.Orders, order)
			gap := 60 / event.PerMinute
			if event.Arrival == ArrivalPoisson {
				gap *= random.ExpFloat64()
			}
			seconds += gap
		}
	case EventRotate:
		e.Rotations = append(e.Rotations, Rotation{at, event.Replace, event.Erase, e.Scenario.FindGroup(event.From)})
	case EventPartition, EventHeal:
		change := partitionChange{at, make([]int, len(e.Scenario.Groups))}
		for sideIndex, names := range event.Sides {
			for _, name := range names {
				change.sides[e.Scenario.FindGroup(name)] = sideIndex + 1
			}
		}
		e.partitions = append(e.partitions, change)
	case EventStop:
		for _, index := range e.selectPeers(event.Groups, event.Percent, random) {
			e.stopPeer(index, at, event.Mode)
		}
	case EventStart:
		for _, index := range e.selectPeers(event.Groups, 100, random) {
			e.startPeer(index, at, event.Disk)
		}
	case EventChurn:
		for _, index := range e.selectPeers(event.Groups, event.Percent, random) {
			e.Peers[index].addOutages(event, random)
		}
	case EventSetLink:
		for _, index := range e.selectPeers(event.Groups, event.Percent, random) {
			e.Peers[index].LinkChanges = append(e.Peers[index].LinkChanges, LinkChange{at, &event.Link})
		}
	case EventSetLoss:
		e.losses = append(e.losses, lossChange{at, Loss{event.Percent, event.MeanBurstPackets}})
	}
}

func (e *expander) selectPeers(groupNames []string, percent float64, random *rand.Rand) []int {
	var indexes []int
	for _, name := range groupNames {
		first, end := e.GetPeerRange(e.Scenario.FindGroup(name))
		for index := first; index < end; index++ {
			indexes = append(indexes, index)
		}
	}
	random.Shuffle(len(indexes), func(a, b int) { indexes[a], indexes[b] = indexes[b], indexes[a] })
	return indexes[:int(math.Round(float64(len(indexes))*percent/100))]
}

func (e *expander) stopPeer(index int, at time.Duration, mode StopMode) {
	peer := &e.Peers[index]
	switch {
	case peer.Running.Contains(at):
		peer.Running = AppendIntersection(nil, peer.Running, Intervals{{-Forever, at}})
	case !e.isPaused[index] || mode == StopPause:
		return
	}
	if e.isPaused[index] = mode == StopPause; mode != StopPause {
		peer.Exits = append(peer.Exits, at)
	}
	e.Actions = append(e.Actions, Action{At: at, Type: ActionStop, Peer: index, Mode: mode})
}

func (e *expander) startPeer(index int, at time.Duration, disk Disk) {
	peer := &e.Peers[index]
	if peer.Running.Contains(at) {
		return
	}
	if disk != DiskKept {
		e.stopPeer(index, at, StopKill) // A paused process cannot continue on another disk.
		peer.DiskResets = append(peer.DiskResets, DiskReset{at, disk})
	}
	action := Action{At: at, Type: ActionStart, Peer: index, Disk: disk}
	if e.isPaused[index] {
		action.Type, e.isPaused[index] = ActionResume, false
	}
	peer.Running = append(peer.Running, Interval{at, Forever})
	e.Actions = append(e.Actions, action)
}

func (p *Peer) addOutages(event *Event, random *rand.Rand) {
	for seconds := event.AtSeconds; ; {
		down := seconds + random.ExpFloat64()*event.MeanUpSeconds
		if down >= event.UntilSeconds {
			return
		}
		seconds = min(down+random.ExpFloat64()*event.MeanDownSeconds, event.UntilSeconds)
		p.Outages = append(p.Outages, Interval{ConvertSeconds(down), ConvertSeconds(seconds)})
		if event.NewAddress {
			p.AddressChanges = append(p.AddressChanges, ConvertSeconds(seconds))
		}
	}
}

// addEntries sorts the published orders, and draws an entry peer for each of them and each rotation.
func (e *expander) addEntries() error {
	generationStarts := []time.Duration{0} // A record enters after the rotation that it depends on.
	addEntry := func(actionType ActionType, index, groupIndex int, earliest time.Duration) error {
		peerIndex, at, found := e.FindEntryPeer(groupIndex, earliest, index)
		if !found {
			return fmt.Errorf("events: from: no peer of group %q runs at or after %v", e.Scenario.Groups[groupIndex].Name, earliest)
		}
		e.Actions = append(e.Actions, Action{At: at, Type: actionType, Peer: peerIndex, Index: index})
		return nil
	}
	for index, rotation := range e.Rotations {
		if err := addEntry(ActionRotate, index, rotation.FromGroup, max(rotation.At, generationStarts[index])); err != nil {
			return err
		}
		generationStarts = append(generationStarts, e.Actions[len(e.Actions)-1].At)
	}
	slices.SortStableFunc(e.Orders[e.HistoryCount:], func(a, b Order) int { return cmp.Compare(a.At, b.At) })
	for index := e.HistoryCount; index < len(e.Orders); index++ {
		order := &e.Orders[index]
		order.Generation += uint32(sort.Search(len(e.Rotations), func(index int) bool { return e.Rotations[index].At > order.At }))
		if err := addEntry(ActionPublish, index, order.FromGroup, max(order.At, generationStarts[order.Generation-1])); err != nil {
			return err
		}
	}
	return nil
}

// drawOrders draws the payload sizes, subjects and targets of a stream.
func (e *expander) drawOrders(stream Stream, random *rand.Rand) []Order {
	drawSize := newWeightedDraw(len(stream.Sizes), func(index int) float64 { return stream.Sizes[index].Weight })
	drawSubject := newWeightedDraw(stream.SubjectCount, func(index int) float64 { return math.Pow(float64(index+1), -stream.SubjectZipf) })
	orders := make([]Order, stream.Count)
	for index := range orders {
		orders[index] = Order{
			PayloadSize: stream.Sizes[drawSize(random)].Bytes,
			Subject:     fmt.Sprintf("station/%d", drawSubject(random)+1),
			Generation:  1,
			IsOneShot:   stream.OneShotPercent > 0 && random.Float64()*100 < stream.OneShotPercent,
		}
	}
	e.assignTargets(orders, stream.Targets)
	return orders
}

// newWeightedDraw returns a function that draws an index below count in proportion to its weight.
func newWeightedDraw(count int, getWeight func(index int) float64) func(*rand.Rand) int {
	cumulative := make([]float64, count)
	var total float64
	for index := range cumulative {
		total += getWeight(index)
		cumulative[index] = total
	}
	return func(random *rand.Rand) int {
		value := random.Float64() * total
		return sort.Search(count-1, func(index int) bool { return cumulative[index] > value })
	}
}
