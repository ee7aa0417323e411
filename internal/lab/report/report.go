// Package report turns the checker's result and the runner's measurements into the report of a run,
// as JSON, a table or a self-contained page.
package report

import (
	"encoding/json"
	"io"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/timeline"
)

const month = 30 * 24 * time.Hour

// Usage is what a runner measured at one peer, from time 0. A runner leaves zero what it cannot measure.
type Usage struct {
	Traffic netmodel.Traffic
	// SignatureCheckCount counts checks of administrators' signatures, and CertificateCheckCount those
	// of enrollment keys' signatures.
	SignatureCheckCount, CertificateCheckCount int64
	CPUTime                                    time.Duration
	// MaxCPUPercent is the share of one core in the peer's busiest 10 s.
	MaxCPUPercent    float64
	MaxResidentBytes int64
	// MaxWitnessKbit and MaxWitnessCPUPercent are what a bootstrap peer spends on peers other than its neighbors in
	// the busiest 10 s. MaxHandshakeRate is the rate of handshakes per second, in either role.
	MaxWitnessKbit, MaxWitnessCPUPercent, MaxHandshakeRate float64
	// ConfirmedAfter and WaitEndedAfter are the times from the peer's last start to its registration and to the end of its
	// bounded wait, if that start was after time 0. FenceClosedAfter is 0 unless that start had an open fence.
	ConfirmedAfter, WaitEndedAfter, FenceClosedAfter time.Duration
	// SocketDropCount counts packets that arrived while the socket's receive buffer was full.
	SocketDropCount int64
	// AuditedMessageCount counts the envelopes, payloads and pieces that the peer queued, warm-up included,
	// and ForgedMessageCount those that differ from what was published.
	AuditedMessageCount, ForgedMessageCount int64
	// The remaining fields describe the end of the run. HonestBanCount is the number of honest
	// identities that the peer banned.
	IsRunning                           bool
	NeighborCount, HostileNeighborCount int
	HonestBanCount                      int
	HasForkAlarm, IsMisled              bool
	// IsStale marks a running peer whose chain is true but lacks the last rotation.
	IsStale bool
}

// Report is the outcome of one run.
type Report struct {
	Scenario string `json:"scenario"`
	// Runner is "simulate" or "cluster".
	Runner         string             `json:"runner"`
	Seed           int64              `json:"seed"`
	PeerCount      int                `json:"peer_count"`
	OrderCount     int                `json:"order_count"`
	ElapsedSeconds float64            `json:"elapsed_s"`
	Passed         bool               `json:"passed"`
	Violations     checker.Violations `json:"violations"`
	// ViolationExamples describes the first violations.
	ViolationExamples []string `json:"violation_examples,omitempty"`
	OutsideAssumption int      `json:"outside_assumption"`
	// Outcomes holds the totals of the groups.
	checker.Outcomes
	// Misses has one entry for each checker.MissKind.
	Misses map[string]Misses `json:"misses"`
	// FastStarts and FastFences count the last start of each honest peer on LTE-M or a faster link; see countLateStarts.
	FastStarts LateShare `json:"fast_starts"`
	FastFences LateShare `json:"fast_fences"`
	// Groups holds the honest groups.
	Groups []Group `json:"groups"`
	// Host is nil in a simulation.
	Host *HostLoad `json:"host,omitempty"`
	// Timeline is nil unless it was requested.
	Timeline *timeline.Timeline `json:"timeline,omitempty"`
	// Warnings holds the runner's remarks, such as an order that was refused or a host that limited the run.
	Warnings []string `json:"warnings,omitempty"`
}

// HostLoad shows whether the machines of a run on real processes kept up with the modelled links.
type HostLoad struct {
	MachineCount                int       `json:"machine_count"`
	LimitedMachineCount         int       `json:"limited_machine_count"`
	CoreCount                   int       `json:"core_count"`
	MeanCPUPercent              float64   `json:"cpu_percent_mean"`
	MaxCPUPercent               float64   `json:"cpu_percent_max"`
	Lateness                    Latencies `json:"packet_lateness_ms"`
	Sync                        Latencies `json:"sync_ms"`
	SocketDropCount             int64     `json:"socket_drop_count"`
	MaxPublishDelayMilliseconds float64   `json:"publish_delay_ms_max"`
	MaxClockErrorMilliseconds   float64   `json:"clock_error_ms_max"`
}

// Group is the outcome of one honest group. Byte and check counts are means per peer; docs/lab.md
// defines the main keys.
type Group struct {
	Name                  string    `json:"name"`
	PeerCount             int       `json:"peer_count"`
	Missed                int       `json:"missed"`
	BeyondPromise         int       `json:"beyond_promise"`
	RefusedSuperseded     int       `json:"refused_superseded"` // pairs of unsealed orders that were refused
	ForkAlarmCount        int       `json:"fork_alarm_count"`   // peers that end with a fork alarm
	MisledCount           int       `json:"misled_count"`       // peers that end on a hostile chain
	Small                 Latencies `json:"small_ms"`
	Large                 Latencies `json:"large_ms"`
	CatchUp               Latencies `json:"catch_up_ms"`
	OwnSmall              Latencies `json:"own_small_ms"` // only orders that target the peer
	OwnLarge              Latencies `json:"own_large_ms"`
	SettledSmall          Latencies `json:"settled_small_ms"` // only peers that had been running for 30 s
	Confirmed             Latencies `json:"confirmed_ms"`     // from a start until a majority has stored its token
	StartWait             Latencies `json:"start_wait_ms"`
	FenceClosed           Latencies `json:"fence_closed_ms"`
	SentBytes             int64     `json:"sent_bytes"`
	ReceivedBytes         int64     `json:"received_bytes"`
	DeliveredBytes        int64     `json:"delivered_bytes"`         // payload plus 300 bytes for each delivery
	CatchUpReceivedBytes  int64     `json:"catch_up_received_bytes"` // from each return of a peer until it is complete
	CatchUpDeliveredBytes int64     `json:"catch_up_delivered_bytes"`
	SignatureCheckCount   float64   `json:"signature_check_count"` // checks of administrators' signatures
	MaxCPUPercent         float64   `json:"cpu_percent_max"`       // the busiest 10 s of the busiest peer

	checker.Outcomes

	StaleCount             int     `json:"stale_count"` // peers that end behind the true head
	Undelivered            int     `json:"undelivered"`
	CertificateCheckCount  float64 `json:"certificate_check_count"`
	CPUMilliseconds        float64 `json:"cpu_ms"`
	SentPacketCount        float64 `json:"sent_packet_count"`
	MonthlyBytes           int64   `json:"monthly_bytes"`
	MaxSentBytes           int64   `json:"sent_bytes_max"`
	MaxWitnessKbit         float64 `json:"witness_kbit_max"`        // in the busiest 10 s of the busiest peer
	MaxWitnessCPUPercent   float64 `json:"witness_cpu_percent_max"` // likewise
	MaxHandshakeRate       float64 `json:"handshakes_per_s_max"`    // likewise
	MaxBootstrapSentBytes  int64   `json:"bootstrap_sent_bytes_max"`
	BootstrapSentRatio     float64 `json:"bootstrap_sent_ratio"` // the busiest bootstrap peer, relative to other honest peers on the same link
	UplinkDropCount        float64 `json:"uplink_drop_count"`
	DownlinkDropCount      float64 `json:"downlink_drop_count"`
	NATDropCount           float64 `json:"nat_drop_count"`
	OversizeDropCount      float64 `json:"oversize_drop_count"`
	SocketDropCount        float64 `json:"socket_drop_count"`
	NeighborCount          float64 `json:"neighbor_count"`
	HostileNeighborPercent float64 `json:"hostile_neighbor_percent"`
	IsolatedPeerCount      int     `json:"isolated_peer_count"` // peers that end without an honest neighbor
	HonestBanCount         int     `json:"honest_ban_count"`    // bans of honest peers
	AuditedMessageCount    int64   `json:"audited_message_count"`
	ForgedMessageCount     int64   `json:"forged_message_count"`
	MaxResidentBytes       int64   `json:"resident_bytes_max,omitempty"`
	WorstPairs             []Pair  `json:"worst_pairs"` // the three slowest of each class

	// Channel is nil for a group without cells.
	Channel *Channel `json:"channel,omitempty"`
}

// Latencies summarizes the (order, peer) pairs of one class, in milliseconds.
type Latencies struct {
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
	Count int     `json:"count"`
	// quantiles holds evenly spaced quantiles, from the minimum to the maximum, for the page.
	quantiles []float64
}

// Pair is one of the slowest (order, peer) pairs of a group.
type Pair struct {
	Class               string  `json:"class"`
	OrderIndex          int     `json:"order"`
	PayloadSize         int     `json:"payload_bytes"`
	PeerIndex           int     `json:"peer"`
	EntryPeerIndex      int     `json:"entry_peer"`
	DueSeconds          float64 `json:"due_s"`
	DeadlineSeconds     float64 `json:"deadline_s"`
	LatencyMilliseconds float64 `json:"latency_ms"`
	IsDelivered         bool    `json:"delivered"`
	IsMissed            bool    `json:"missed"`
	// IsLoggedInTime marks a miss that the consumer caused, and not the network.
	IsLoggedInTime bool `json:"logged_in_time"`
}

// Build returns the report of a run. usages is indexed like plan.Peers.
func Build(runner string, plan *scenario.Plan, result *checker.Result, usages []Usage) *Report {
	r := &Report{
		Scenario: plan.Scenario.Name, Runner: runner, Seed: plan.Scenario.Seed, PeerCount: len(plan.Peers),
		OrderCount: len(plan.Orders) - plan.HistoryCount, ElapsedSeconds: roundToThousandths(result.Elapsed.Seconds()),
		Passed: result.Violations == checker.Violations{}, Violations: result.Violations, Groups: []Group{},
		ViolationExamples: result.ViolationExamples, OutsideAssumption: result.OutsideAssumptionCount, Misses: summarizeMisses(plan, result),
	}
	for resultIndex, group := range plan.ReportGroups {
		if len(group.Peers) == 0 || !plan.Scenario.Groups[group.GroupIndex].IsHonest() {
			continue
		}
		groupUsages := make([]Usage, len(group.Peers))
		for position, peerIndex := range group.Peers {
			groupUsages[position] = usages[peerIndex]
		}
		summary := summarizeDeliveries(plan, group.Name, &result.Groups[resultIndex], groupUsages)
		summary.addUsage(groupUsages, result.Elapsed)
		summary.addBootstrapLoad(plan, group, usages)
		r.countLateStarts(&plan.Scenario.Groups[group.GroupIndex], groupUsages)
		r.Groups = append(r.Groups, summary)
		r.Add(summary.Outcomes)
		r.Passed = r.Passed && summary.Missed == 0
	}
	return r
}

// FindGroup returns the named honest group, or nil.
func (r *Report) FindGroup(name string) *Group {
	index := slices.IndexFunc(r.Groups, func(group Group) bool { return group.Name == name })
	if index < 0 {
		return nil
	}
	return &r.Groups[index]
}

// WriteJSON writes the report as one JSON object.
func (r *Report) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", " ")
	return encoder.Encode(r)
}

func summarizeDeliveries(plan *scenario.Plan, name string, result *checker.GroupResult, usages []Usage) Group {
	peerCount := int64(len(usages))
	summary := Group{
		Name: name, PeerCount: len(usages), Missed: result.MissedCount, BeyondPromise: result.BeyondPromiseCount,
		RefusedSuperseded: result.RefusedSupersededCount, Undelivered: result.UndeliveredCount, Outcomes: result.Outcomes,
		Small:          summarizeLatencies(result.Latencies[checker.ClassSmall]),
		Large:          summarizeLatencies(result.Latencies[checker.ClassLarge]),
		CatchUp:        summarizeLatencies(result.Latencies[checker.ClassCatchUp]),
		OwnSmall:       summarizeLatencies(result.OwnLatencies[checker.ClassSmall]),
		OwnLarge:       summarizeLatencies(result.OwnLatencies[checker.ClassLarge]),
		SettledSmall:   summarizeLatencies(result.SettledLatencies[checker.ClassSmall]),
		DeliveredBytes: result.DeliveredBytes / peerCount, CatchUpDeliveredBytes: result.CatchUpDeliveredBytes / peerCount,
		WorstPairs: []Pair{},
	}
	for position, periods := range result.CatchUpPeriods {
		for _, period := range periods {
			summary.CatchUpReceivedBytes += usages[position].Traffic.CountReceivedBytes(period.Start, period.End)
		}
	}
	summary.CatchUpReceivedBytes /= peerCount
	for _, pair := range slices.Concat(result.WorstPairs[:]...) {
		summary.WorstPairs = append(summary.WorstPairs, convertPair(plan, pair))
	}
	return summary
}

func convertPair(plan *scenario.Plan, pair checker.Pair) Pair {
	return Pair{
		Class: pair.Class.String(), OrderIndex: pair.OrderIndex, PayloadSize: plan.Orders[pair.OrderIndex].PayloadSize,
		PeerIndex: pair.PeerIndex, EntryPeerIndex: pair.EntryPeerIndex, DueSeconds: roundToThousandths(pair.DueAt.Seconds()),
		DeadlineSeconds: roundToThousandths(pair.Deadline.Seconds()), LatencyMilliseconds: convertToMilliseconds(pair.Latency),
		IsDelivered: pair.IsDelivered, IsMissed: pair.IsMissed, IsLoggedInTime: pair.LoggedAt <= pair.Deadline,
	}
}

func (g *Group) addUsage(usages []Usage, elapsed time.Duration) {
	average := func(getValue func(*Usage) int64) float64 {
		var total int64
		for index := range usages {
			total += getValue(&usages[index])
		}
		return roundToThousandths(float64(total) / float64(len(usages)))
	}
	g.SentBytes = int64(average(func(u *Usage) int64 { return u.Traffic.SentBytes }))
	g.ReceivedBytes = int64(average(func(u *Usage) int64 { return u.Traffic.ReceivedBytes }))
	g.SentPacketCount = average(func(u *Usage) int64 { return u.Traffic.SentPacketCount })
	g.UplinkDropCount = average(func(u *Usage) int64 { return u.Traffic.UplinkDropCount })
	g.DownlinkDropCount = average(func(u *Usage) int64 { return u.Traffic.DownlinkDropCount })
	g.NATDropCount = average(func(u *Usage) int64 { return u.Traffic.NATDropCount })
	g.OversizeDropCount = average(func(u *Usage) int64 { return u.Traffic.OversizeDropCount })
	g.SocketDropCount = average(func(u *Usage) int64 { return u.SocketDropCount })
	g.SignatureCheckCount = average(func(u *Usage) int64 { return u.SignatureCheckCount })
	g.CertificateCheckCount = average(func(u *Usage) int64 { return u.CertificateCheckCount })
	g.CPUMilliseconds = convertToMilliseconds(time.Duration(average(func(u *Usage) int64 { return int64(u.CPUTime) })))
	if elapsed > 0 {
		g.MonthlyBytes = int64(float64(g.SentBytes+g.ReceivedBytes) * month.Seconds() / elapsed.Seconds())
	}
	g.Confirmed = summarizeStarts(usages, func(u *Usage) time.Duration { return u.ConfirmedAfter })
	g.FenceClosed = summarizeStarts(usages, func(u *Usage) time.Duration { return u.FenceClosedAfter })
	g.StartWait = summarizeStarts(usages, func(u *Usage) time.Duration { return u.WaitEndedAfter })
	var runningCount, neighborCount, hostileCount int
	for index := range usages {
		usage := &usages[index]
		g.MaxSentBytes = max(g.MaxSentBytes, usage.Traffic.SentBytes)
		g.MaxCPUPercent = max(g.MaxCPUPercent, roundToThousandths(usage.MaxCPUPercent))
		g.MaxWitnessKbit = max(g.MaxWitnessKbit, roundToThousandths(usage.MaxWitnessKbit))
		g.MaxWitnessCPUPercent = max(g.MaxWitnessCPUPercent, roundToThousandths(usage.MaxWitnessCPUPercent))
		g.MaxHandshakeRate = max(g.MaxHandshakeRate, usage.MaxHandshakeRate)
		g.MaxResidentBytes = max(g.MaxResidentBytes, usage.MaxResidentBytes)
		g.HonestBanCount += usage.HonestBanCount
		g.AuditedMessageCount += usage.AuditedMessageCount
		g.ForgedMessageCount += usage.ForgedMessageCount
		if usage.HasForkAlarm {
			g.ForkAlarmCount++
		}
		if usage.IsStale {
			g.StaleCount++
		}
		if usage.IsMisled {
			g.MisledCount++
		}
		if usage.IsRunning {
			runningCount++
			neighborCount += usage.NeighborCount
			hostileCount += usage.HostileNeighborCount
			if usage.NeighborCount == usage.HostileNeighborCount {
				g.IsolatedPeerCount++
			}
		}
	}
	g.NeighborCount = roundToThousandths(float64(neighborCount) / float64(max(runningCount, 1)))
	g.HostileNeighborPercent = roundToThousandths(100 * float64(hostileCount) / float64(max(neighborCount, 1)))
}

// addBootstrapLoad compares the group's busiest bootstrap peer with the mean of the honest peers that
// have the same link, are not bootstrap peers and sent anything.
func (g *Group) addBootstrapLoad(plan *scenario.Plan, reported scenario.ReportGroup, usages []Usage) {
	group := &plan.Scenario.Groups[reported.GroupIndex]
	var classBytes, classPeerCount int64
	for otherIndex, other := range plan.Scenario.Groups {
		if !other.IsHonest() || other.Link != group.Link {
			continue
		}
		first, end := plan.GetPeerRange(otherIndex)
		for peerIndex := first; peerIndex < end; peerIndex++ {
			sentBytes := usages[peerIndex].Traffic.SentBytes
			if isBootstrap := peerIndex-first < other.SeedCount; !isBootstrap && sentBytes > 0 {
				classBytes, classPeerCount = classBytes+sentBytes, classPeerCount+1
			} else if isBootstrap && slices.Contains(reported.Peers, peerIndex) {
				g.MaxBootstrapSentBytes = max(g.MaxBootstrapSentBytes, sentBytes)
			}
		}
	}
	if classBytes > 0 {
		g.BootstrapSentRatio = roundToThousandths(float64(g.MaxBootstrapSentBytes) * float64(classPeerCount) / float64(classBytes))
	}
}

// quantileCount is the number of steps in a coverage curve.
const quantileCount = 200

func summarizeLatencies(sorted []time.Duration) Latencies {
	if len(sorted) == 0 {
		return Latencies{}
	}
	// getQuantile uses the nearest rank.
	getQuantile := func(numerator, denominator int64) float64 {
		rank := (int64(len(sorted))*numerator + denominator - 1) / denominator
		return convertToMilliseconds(sorted[max(rank, 1)-1])
	}
	summary := Latencies{P50: getQuantile(1, 2), P99: getQuantile(99, 100), Max: getQuantile(1, 1), Count: len(sorted)}
	for step := range int64(quantileCount + 1) {
		summary.quantiles = append(summary.quantiles, getQuantile(step, quantileCount))
	}
	return summary
}

func convertToMilliseconds(duration time.Duration) float64 {
	return math.Round(duration.Seconds()*1e4) / 10
}

// roundToThousandths keeps three decimals.
func roundToThousandths(value float64) float64 { return math.Round(value*1000) / 1000 }
