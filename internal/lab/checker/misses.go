package checker

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	// StablePeriod is how long a peer must have been up and connected before a miss no longer counts as one after its return.
	StablePeriod = 30 * time.Second
	// MinFastKbit is the least downlink rate of a fast link.
	MinFastKbit = 100
	// MaxMissExampleCount limits Misses.Examples.
	MaxMissExampleCount = 3
)

// MissKind is a category of missed pairs. Each pair has one kind before MissFastLink, and one from there on.
type MissKind int

// The first six kinds follow the order of the classes.
const (
	MissSmall MissKind = iota
	MissLarge
	MissCatchUp
	MissSmallAfterReturn
	MissLargeAfterReturn
	MissCatchUpAfterReturn
	MissFastLink
	MissFastLinkNoWitness
	MissSlowLink
	MissKindCount
)

// String returns the kind's key in the report.
func (k MissKind) String() string {
	return [...]string{
		"small", "large", "catch_up", "small_after_return", "large_after_return", "catch_up_after_return",
		"fast_link", "fast_link_no_witness", "slow_link",
	}[k]
}

// Misses describes the missed pairs of one kind.
type Misses struct {
	Count int
	// Examples holds the latest pairs, at most one for each peer.
	Examples []Pair
}

// GetLateness returns the time from the deadline to the arrival, or to the end of the run.
func (p Pair) GetLateness() time.Duration { return p.DueAt + p.Latency - p.Deadline }

func (m *Misses) addPair(pair Pair) {
	m.Count++
	if index := slices.IndexFunc(m.Examples, func(other Pair) bool { return other.PeerIndex == pair.PeerIndex }); index < 0 {
		m.Examples = append(m.Examples, pair)
	} else if pair.GetLateness() > m.Examples[index].GetLateness() {
		m.Examples[index] = pair
	}
	slices.SortStableFunc(m.Examples, func(a, b Pair) int { return cmp.Compare(b.GetLateness(), a.GetLateness()) })
	m.Examples = m.Examples[:min(len(m.Examples), MaxMissExampleCount)]
}

// classifyMiss counts a missed pair under both of its kinds.
func (e *evaluator) classifyMiss(pair Pair) {
	kind := MissSmall + MissKind(pair.Class)
	if !e.wasStable(pair) {
		kind = MissSmallAfterReturn + MissKind(pair.Class)
	}
	e.result.Misses[kind].addPair(pair)

	period := scenario.Interval{Start: pair.DueAt, End: pair.Deadline}
	switch {
	case e.plan.FindMinDownKbit(pair.PeerIndex, period) < MinFastKbit:
		kind = MissSlowLink
	case e.listAnyWitnessTimes(pair.PeerIndex).Covers(period):
		kind = MissFastLink
	default:
		kind = MissFastLinkNoWitness
	}
	e.result.Misses[kind].addPair(pair)
}

// wasStable reports whether the peer was available, and not cut off from the entry peer, for StablePeriod before the order fell due.
func (e *evaluator) wasStable(pair Pair) bool {
	period := scenario.Interval{Start: pair.DueAt - StablePeriod, End: pair.DueAt}
	connected := e.getConnectedTimes(e.plan.Peers[pair.PeerIndex].GroupIndex, e.plan.Peers[pair.EntryPeerIndex].GroupIndex)
	return e.plan.ListAvailableTimes(pair.PeerIndex).Covers(period) && connected.Covers(period)
}
