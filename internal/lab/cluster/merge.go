package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/audit"
	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/timeline"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// A share was limited by its host if it exceeds one of these. maxLateness, for the 99th percentile of its packets,
// is the shortest path delay in the sample scenarios.
const (
	maxLateness     = 10 * time.Millisecond
	maxPublishDelay = 100 * time.Millisecond
)

// Merge judges the records of one run. A run whose records are incomplete does not pass, but the peers that
// they cover are judged by the same rules.
func Merge(records []*Record) (*report.Report, error) {
	if len(records) == 0 {
		return nil, errors.New("no records to merge")
	}
	plan, err := scenario.Expand(records[0].Scenario)
	if err != nil {
		return nil, err
	}
	records = slices.SortedFunc(slices.Values(records), func(a, b *Record) int { return cmp.Compare(a.ShareIndex, b.ShareIndex) })
	for position, share := range records {
		if position > 0 && share.ShareIndex == records[position-1].ShareIndex {
			return nil, fmt.Errorf("two records are of share %d; give each share's record once", share.ShareIndex)
		}
		if err := share.validate(plan, records[0]); err != nil {
			return nil, fmt.Errorf("record of share %d: %w", share.ShareIndex, err)
		}
	}
	signed, err := signWorkload(plan, records)
	if err != nil {
		return nil, err
	}
	fleet := layout{Hosts: make([]netip.AddrPort, records[0].ShareCount), PowerCutShareCount: records[0].PowerCutShareCount}
	if err := fleet.assignPeers(plan); err != nil {
		return nil, err
	}
	lateCount, absentCount, lastResumedAt := extendPowerCut(plan, fleet.powerCutAt, records)
	runChecker, end := replayRecords(signed, records), records[0].End
	unobservedCount := excludeUnobservedPeers(runChecker, signed, records)
	collector := timeline.NewCollector(plan)
	runChecker.OnPair = collector.AddPair
	result := report.Build("cluster", plan, runChecker.Evaluate(end), collectUsages(signed, records))
	result.Timeline = buildTimeline(collector, runChecker, signed, records)
	addFailure := func(format string, arguments ...any) {
		result.Passed, result.Warnings = false, append(result.Warnings, fmt.Sprintf(format, arguments...))
	}
	if missingCount := records[0].ShareCount - len(records); missingCount > 0 {
		addFailure("the records of %d of %d shares are missing; their %d peers, and any order that never left one of them, are not judged, "+
			"and count as 0 in the means", missingCount, records[0].ShareCount, unobservedCount)
	}
	if absentCount > 0 {
		addFailure("%d shares did not resume after the power cut; their peers are judged only until %v", absentCount, fleet.powerCutAt)
	}
	if lateCount > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf("%d shares resumed after the planned start of their peers, the last at %v; "+
			"those peers count as stopped until then", lateCount, lastResumedAt.Round(time.Millisecond)))
	}
	if pendingCount := runChecker.CountPending(end); pendingCount > 0 {
		addFailure("%d deliveries were still due, and not yet late, when the run ended; run it again with a longer --linger", pendingCount)
	}
	var warnings []string
	failureCount := 0
	for _, share := range records {
		failureCount, warnings = failureCount+share.FailureCount, append(warnings, share.Warnings...)
	}
	if failureCount > 0 {
		addFailure("%d processes or actions failed; --directory keeps each peer's %s", failureCount, logFileName)
	}
	addHostLoad(result, records)
	result.Warnings = append(result.Warnings, warnings[:min(len(warnings), maxWarningCount)]...)
	return result, nil
}

// validate checks that a record belongs to the run of first, and that its indexes are inside the plan.
func (r *Record) validate(plan *scenario.Plan, first *Record) error {
	if r.RunID != first.RunID || r.ShareCount != first.ShareCount || r.PowerCutShareCount != first.PowerCutShareCount || r.End != first.End {
		return fmt.Errorf("it is of another run than share %d; merge only the records of one run", first.ShareIndex)
	}
	isOutside := func(index, count int) bool { return index < 0 || index >= count }
	if isOutside(r.ShareIndex, r.ShareCount) || r.ShareCount > maxShareCount || r.End < plan.End ||
		slices.ContainsFunc(r.Peers, func(p *PeerRecord) bool { return p == nil || isOutside(p.Index, len(plan.Peers)) }) ||
		slices.ContainsFunc(r.RefusedOrders, func(index int) bool { return isOutside(index, len(plan.Orders)) }) ||
		slices.ContainsFunc(slices.Concat(r.Republished, r.Confirmed), func(action scenario.Action) bool { return !isPublishAction(plan, action) }) {
		return errors.New("it names a share, peer, order or time outside its scenario")
	}
	return nil
}

// extendPowerCut removes from the plan the time for which peers did not run because their machine was still off.
// It counts the shares that resumed late and those that never did.
func extendPowerCut(plan *scenario.Plan, cutAt time.Duration, records []*Record) (lateCount, absentCount int, lastResumedAt time.Duration) {
	for _, share := range records {
		if share.ResumedAt <= cutAt {
			continue
		}
		powered := scenario.Intervals{{Start: -scenario.Forever, End: cutAt}, {Start: share.ResumedAt, End: scenario.Forever}}
		isLate := false
		for _, peer := range share.Peers {
			planned := plan.Peers[peer.Index].Running
			plan.Peers[peer.Index].Running = scenario.AppendIntersection(nil, planned, powered)
			isLate = isLate || !slices.Equal(planned, plan.Peers[peer.Index].Running)
		}
		if share.ResumedAt == scenario.Forever {
			absentCount++
		} else if isLate {
			lateCount, lastResumedAt = lateCount+1, max(lastResumedAt, share.ResumedAt)
		}
	}
	return lateCount, absentCount, lastResumedAt
}

// excludeUnobservedPeers excludes the peers that no record covers from the judgement, and returns their number.
func excludeUnobservedPeers(runChecker *checker.Checker, signed *workload.Workload, records []*Record) (excludedCount int) {
	isObserved, seals := make([]bool, len(signed.Plan.Peers)), collectSeals(records)
	for _, share := range records {
		for _, peer := range share.Peers {
			isObserved[peer.Index] = true
		}
	}
	for peerIndex := range isObserved {
		if !isObserved[peerIndex] {
			runChecker.ExcludePeer(peerIndex)
			excludedCount++
		}
	}
	// A seal shows what its entry peer held, and so which orders no peer may refuse.
	for _, action := range signed.Plan.Actions {
		if action.Type != scenario.ActionRotate || isObserved[action.Peer] {
			continue
		}
		for _, orderIndex := range seals[action.Index].OrderIndexes {
			digest := records[0].findDigest(signed, orderIndex)
			runChecker.RecordDelivery(action.Peer, action.At, digest.ID, digest.PayloadHash)
		}
	}
	return excludedCount
}

// collectSeals returns the seals of all records by rotation index.
func collectSeals(records []*Record) map[int]seal {
	seals := map[int]seal{}
	for _, share := range records {
		for _, added := range share.Seals {
			seals[added.RotationIndex] = added
		}
	}
	return seals
}

// signWorkload signs what the run's administrators signed.
func signWorkload(plan *scenario.Plan, records []*Record) (*workload.Workload, error) {
	signed, seals := workload.New(plan, credentials.Epoch), collectSeals(records)
	for index := range plan.Rotations {
		next, found := seals[index]
		if !found {
			return nil, fmt.Errorf("no record has the seal of rotation %d; the share at which it was to enter did not run", index)
		}
		next.signRotation(signed)
	}
	return signed, nil
}

// replayRecords returns a checker that has seen everything in records.
func replayRecords(signed *workload.Workload, records []*Record) *checker.Checker {
	runChecker := checker.New(signed.Plan)
	for index, order := range signed.Orders {
		if order.File != nil {
			runChecker.RecordOrder(index, order.ID, order.PayloadHash)
		}
	}
	var republished []scenario.Action
	for _, share := range records {
		republished = append(republished, share.Republished...)
		for _, action := range share.Confirmed {
			action.At = scenario.Forever // A witness that is killed reports its last deliveries only after its next start.
			runChecker.RecordConfirmation(action)
		}
		for _, orderIndex := range share.RefusedOrders {
			runChecker.RecordRefusal(orderIndex)
		}
		for _, peer := range share.Peers {
			share.replayPeer(runChecker, signed, peer)
		}
	}
	slices.SortFunc(republished, func(a, b scenario.Action) int { return cmp.Compare(a.At, b.At) })
	for _, action := range republished {
		runChecker.RecordEntry(action)
	}
	return runChecker
}

func (r *Record) replayPeer(runChecker *checker.Checker, signed *workload.Workload, peer *PeerRecord) {
	for _, batch := range peer.Deliveries {
		for _, number := range batch.Orders {
			digest := r.findDigest(signed, number)
			runChecker.RecordDelivery(peer.Index, batch.At, digest.ID, digest.PayloadHash)
		}
	}
	for _, header := range peer.Headers {
		runChecker.RecordHeader(peer.Index, header.At, r.findDigest(signed, header.Order).ID)
	}
	for _, handout := range peer.Handouts {
		digest := r.findDigest(signed, handout.Order)
		runChecker.RecordHandout(peer.Index, checker.Handout{
			RequestedAt: handout.RequestedAt, At: handout.At, ID: digest.ID, PayloadHash: digest.PayloadHash,
		})
	}
	for _, skip := range peer.Skips {
		runChecker.RecordSkip(peer.Index, skip.At, r.findDigest(signed, skip.Order).ID, skip.Reason)
	}
	for _, at := range peer.StartTimeouts {
		runChecker.RecordStartTimeout(peer.Index, at)
	}
	for _, at := range signed.Plan.Peers[peer.Index].Exits {
		runChecker.RecordInterruption(peer.Index, at) // A killed process cannot tell whether it was in a handout.
	}
	for _, envelope := range peer.OtherEnvelopes {
		if !audit.VerifyEnvelope(signed, runChecker, envelope.Encoded) {
			runChecker.RecordForgery(peer.Index, envelope.At)
		}
	}
	for _, report := range peer.SentReports {
		if !audit.VerifyReport(signed, report.Encoded) {
			runChecker.RecordForgery(peer.Index, report.At)
		}
	}
	for _, restart := range peer.Restarts {
		isHeld := make(map[[32]byte]bool, len(restart.HeldOrders))
		for _, number := range restart.HeldOrders {
			isHeld[r.findDigest(signed, number).ID] = true
		}
		runChecker.RecordRestart(peer.Index, restart.At, func(id [32]byte) bool { return isHeld[id] })
	}
}

func collectUsages(signed *workload.Workload, records []*Record) []report.Usage {
	usages := make([]report.Usage, len(signed.Plan.Peers))
	trueChain := signed.Generations[len(signed.Generations)-1].Chain
	for _, share := range records {
		for _, peer := range share.Peers {
			usages[peer.Index] = peer.Usage.Usage
			usages[peer.Index].AuditedMessageCount = peer.SentEnvelopeCount
			usages[peer.Index].IsMisled = peer.Usage.Generation != 0 && !trueChain.Contains(peer.Usage.Generation, peer.Usage.HeadHash)
			usages[peer.Index].IsStale = peer.Usage.IsRunning && !usages[peer.Index].IsMisled && peer.Usage.Generation < trueChain.Generation()
		}
	}
	return usages
}

func (r *Record) countSocketDrops() (dropCount int64) {
	for _, peer := range r.Peers {
		dropCount += peer.Usage.SocketDropCount
	}
	return dropCount
}

// isLimited reports whether the share's machine did not keep up with the modelled links.
func (r *Record) isLimited() bool {
	return r.Lateness.findQuantile(0.99) > maxLateness || r.MaxPublishDelay > maxPublishDelay || r.countSocketDrops() > 0
}

// addHostLoad reports how far the machines, rather than the modelled links, determined the result.
func addHostLoad(result *report.Report, records []*Record) {
	toMilliseconds := func(duration time.Duration) float64 { return math.Round(duration.Seconds()*1e5) / 100 }
	load := &report.HostLoad{MachineCount: len(records)}
	var lateness, syncTimes histogram
	for _, share := range records {
		if share.isLimited() {
			load.LimitedMachineCount++
		}
		lateness.merge(share.Lateness)
		syncTimes.merge(share.SyncTimes)
		load.CoreCount += share.CoreCount
		load.SocketDropCount += share.countSocketDrops()
		load.MaxCPUPercent = max(load.MaxCPUPercent, math.Round(share.MaxHostCPUPercent))
		load.MeanCPUPercent += share.MeanHostCPUPercent / float64(len(records))
		load.MaxPublishDelayMilliseconds = max(load.MaxPublishDelayMilliseconds, toMilliseconds(share.MaxPublishDelay))
		load.MaxClockErrorMilliseconds = max(load.MaxClockErrorMilliseconds, toMilliseconds(share.MaxClockError))
	}
	summarize := func(h histogram) report.Latencies {
		summary := report.Latencies{P50: toMilliseconds(h.findQuantile(0.5)), P99: toMilliseconds(h.findQuantile(0.99)), Max: toMilliseconds(h.findQuantile(1))}
		summary.Count = int(h.countSamples())
		return summary
	}
	load.MeanCPUPercent, load.Lateness, load.Sync = math.Round(load.MeanCPUPercent), summarize(lateness), summarize(syncTimes)
	result.Host = load
	if load.LimitedMachineCount > 0 {
		result.Warnings = append(result.Warnings, fmt.Sprintf(
			"the host, not the links, limited %d of %d machines: packets were %g ms late (p99), %d overflowed a socket, and a publish was %g ms late, "+
				"with CPUs up to %g%% busy; latencies are overstated, so use fewer peers for each core",
			load.LimitedMachineCount, len(records), load.Lateness.P99, load.SocketDropCount, load.MaxPublishDelayMilliseconds, load.MaxCPUPercent))
	}
}
