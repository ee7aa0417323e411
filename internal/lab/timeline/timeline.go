// Package timeline says where the time of live deliveries goes: when each phase ended, and what the time was spent on.
// A runner supplies what it can observe, and the remainder counts as CauseUntraced.
package timeline

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// lastDeliveryCount is the size of Row.Last.
const lastDeliveryCount = 10

// PhaseNames lists the keys of Row.Phases, in the order in which the phases end.
var PhaseNames = [...]string{"heard", "verified", "complete", "on_disk", "arrived"}

// Trace is what a runner observed of one delivery. A time that it did not observe is scenario.Forever.
type Trace struct {
	// HeardAt is the first offer or envelope, VerifiedAt the check of the signatures, and CompleteAt the start of the write.
	HeardAt, VerifiedAt, CompleteAt time.Duration
	// Durations covers at most the time from the publication until CompleteAt.
	Durations Durations
	// Traits names the circumstances that may explain a late delivery.
	Traits []string
}

// Timeline is the result for one run.
type Timeline struct {
	Rows []Row `json:"rows"`
	// Loads is empty unless the runner measured them.
	Loads []Load `json:"loads,omitempty"`
}

// Row covers the live deliveries of one kind of order in one group.
type Row struct {
	Group string `json:"group"`
	// Orders is "small" or a payload size, after "own " or "other " if the scenario has targets.
	Orders string `json:"orders"`
	// Phases holds the milliseconds from the publication until the end of each phase that was observed.
	Phases map[string]Quantiles `json:"phases_ms"`
	// Typical covers the fastest 90% of the deliveries, Slowest the slowest 1%, and Last the last ten.
	Typical Band `json:"fastest_90_percent"`
	Slowest Band `json:"slowest_1_percent"`
	Last    Band `json:"last_10"`
	// LastPeerIndex and LastOrderIndex identify the last delivery.
	LastPeerIndex  int `json:"last_peer"`
	LastOrderIndex int `json:"last_order"`
}

// Quantiles summarizes a distribution.
type Quantiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// Band holds the means over a range of deliveries. Causes and Categories each add up to MeanMilliseconds.
type Band struct {
	Count            int                `json:"count"`
	MeanMilliseconds float64            `json:"mean_ms"`
	Causes           map[string]float64 `json:"causes_ms"`
	Categories       map[string]float64 `json:"categories_ms"`
	// Traits holds the share of the deliveries that have each trait.
	Traits map[string]float64 `json:"traits_percent"`
}

// Load says how busy the peers of a group were from the first publication until the last, in percent.
type Load struct {
	Group    string    `json:"group"`
	CPU      Quantiles `json:"cpu_percent"`
	Uplink   Quantiles `json:"uplink_percent"`
	Downlink Quantiles `json:"downlink_percent"`
	Disk     Quantiles `json:"disk_percent"`
}

// Collector sorts the checker's pairs into rows.
type Collector struct {
	plan  *scenario.Plan
	pairs map[rowKey][]checker.Pair
}

type rowKey struct {
	groupIndex int
	// payloadSize is 0 for all small orders.
	payloadSize int
	isOwn       bool
}

// NewCollector returns a collector without pairs.
func NewCollector(plan *scenario.Plan) *Collector {
	return &Collector{plan: plan, pairs: map[rowKey][]checker.Pair{}}
}

// AddPair is a checker.Checker.OnPair. It keeps the live pairs.
func (c *Collector) AddPair(pair checker.Pair) {
	if pair.Class == checker.ClassCatchUp {
		return
	}
	key := rowKey{groupIndex: c.plan.Peers[pair.PeerIndex].GroupIndex, isOwn: pair.IsOwn}
	if pair.Class == checker.ClassLarge {
		key.payloadSize = c.plan.Orders[pair.OrderIndex].PayloadSize
	}
	c.pairs[key] = append(c.pairs[key], pair)
}

// BuildTimeline calls getTrace once for each pair.
func (c *Collector) BuildTimeline(getTrace func(checker.Pair) Trace) *Timeline {
	var keys []rowKey
	hasTargets := false
	for key := range c.pairs {
		keys, hasTargets = append(keys, key), hasTargets || !key.isOwn
	}
	getPrefix := func(key rowKey) string {
		switch {
		case !hasTargets:
			return ""
		case key.isOwn:
			return "own "
		}
		return "other "
	}
	slices.SortFunc(keys, func(a, b rowKey) int {
		return cmp.Or(cmp.Compare(getPrefix(b), getPrefix(a)), a.payloadSize-b.payloadSize, a.groupIndex-b.groupIndex)
	})
	result := &Timeline{Rows: []Row{}}
	for _, key := range keys {
		row := buildRow(c.pairs[key], getTrace)
		if row.Group, row.Orders = c.plan.Scenario.Groups[key.groupIndex].Name, getPrefix(key)+"small"; key.payloadSize > 0 {
			row.Orders = fmt.Sprintf("%s%d B", getPrefix(key), key.payloadSize)
		}
		result.Rows = append(result.Rows, row)
	}
	return result
}

func buildRow(pairs []checker.Pair, getTrace func(checker.Pair) Trace) Row {
	slices.SortStableFunc(pairs, func(a, b checker.Pair) int { return cmp.Compare(a.Latency, b.Latency) })
	var typical, slowest, last bandTotals
	var phaseTimes [len(PhaseNames)][]float64
	for index, pair := range pairs {
		trace := getTrace(pair)
		for phase, at := range completeTrace(pair, &trace) {
			if at != scenario.Forever {
				phaseTimes[phase] = append(phaseTimes[phase], float64(at-pair.DueAt)/float64(time.Millisecond))
			}
		}
		if index < computeRank(len(pairs), 90) {
			typical.addTrace(&trace)
		}
		if index >= computeRank(len(pairs), 99)-1 {
			slowest.addTrace(&trace)
		}
		if index >= len(pairs)-lastDeliveryCount {
			last.addTrace(&trace)
		}
	}
	row := Row{
		Phases: map[string]Quantiles{}, Typical: typical.computeMeans(), Slowest: slowest.computeMeans(), Last: last.computeMeans(),
		LastPeerIndex: pairs[len(pairs)-1].PeerIndex, LastOrderIndex: pairs[len(pairs)-1].OrderIndex,
	}
	for phase, times := range phaseTimes {
		if len(times) > 0 {
			row.Phases[PhaseNames[phase]] = ComputeQuantiles(times)
		}
	}
	return row
}

// completeTrace adds what the checker knows, so that trace.Durations adds up to pair.Latency. It returns the end of each phase.
func completeTrace(pair checker.Pair, trace *Trace) [len(PhaseNames)]time.Duration {
	arrivedAt := pair.DueAt + pair.Latency
	loggedAt := min(max(pair.LoggedAt, pair.DueAt), arrivedAt)
	selectedAt := min(max(pair.SelectedAt, loggedAt), arrivedAt)
	trace.Durations[CauseLogSync] = loggedAt - min(max(trace.CompleteAt, pair.DueAt), loggedAt)
	trace.Durations[CauseHeld], trace.Durations[CauseCursorSync] = selectedAt-loggedAt, arrivedAt-selectedAt
	remainder := pair.Latency
	for _, duration := range trace.Durations {
		remainder -= duration
	}
	trace.Durations[CauseUntraced] += remainder
	if !pair.IsSettled {
		trace.Traits = append(trace.Traits, "restarted")
	}
	if !pair.IsDelivered {
		trace.Traits = append(trace.Traits, "undelivered")
	} else if pair.IsOwn && pair.SelectedAt == scenario.Forever {
		trace.Traits = append(trace.Traits, "skipped")
	}
	return [...]time.Duration{trace.HeardAt, trace.VerifiedAt, trace.CompleteAt, loggedAt, arrivedAt}
}

type bandTotals struct {
	count       int
	durations   Durations
	traitCounts map[string]int
}

func (b *bandTotals) addTrace(trace *Trace) {
	if b.count++; b.traitCounts == nil {
		b.traitCounts = map[string]int{}
	}
	for cause, duration := range trace.Durations {
		b.durations[cause] += duration
	}
	for _, trait := range trace.Traits {
		b.traitCounts[trait]++
	}
}

func (b *bandTotals) computeMeans() Band {
	band := Band{Count: b.count, Causes: map[string]float64{}, Categories: map[string]float64{}, Traits: map[string]float64{}}
	for cause, total := range b.durations {
		if mean := roundToHundredths(float64(total) / float64(time.Millisecond) / float64(b.count)); mean != 0 {
			names := causeNames[cause]
			band.Causes[names.name], band.MeanMilliseconds = mean, roundToHundredths(band.MeanMilliseconds+mean)
			band.Categories[names.category] = roundToHundredths(band.Categories[names.category] + mean)
		}
	}
	for trait, count := range b.traitCounts {
		band.Traits[trait] = roundToHundredths(100 * float64(count) / float64(b.count))
	}
	return band
}

// ComputeQuantiles sorts values, which must not be empty, and returns their quantiles by the nearest rank.
func ComputeQuantiles(values []float64) Quantiles {
	slices.Sort(values)
	getQuantile := func(percent int) float64 { return roundToHundredths(values[computeRank(len(values), percent)-1]) }
	return Quantiles{getQuantile(50), getQuantile(90), getQuantile(99), getQuantile(100)}
}

func computeRank(count, percent int) int { return int((int64(count)*int64(percent) + 99) / 100) }

func roundToHundredths(value float64) float64 { return math.Round(value*100) / 100 }
