package cluster

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/timeline"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/record"
)

// buildTimeline returns what the records show of each delivery. They have no packets, so the time until the
// verification of an envelope is untraced, and so is the time of a body with its sync.
func buildTimeline(collector *timeline.Collector, runChecker *checker.Checker, signed *workload.Workload, records []*Record) *timeline.Timeline {
	plan := signed.Plan
	verificationTimes := make([]map[int]time.Duration, len(plan.Peers))
	isHostLimited := make([]bool, len(plan.Peers))
	for _, share := range records {
		isLimited := share.isLimited()
		for _, peer := range share.Peers {
			times := make(map[int]time.Duration, len(peer.Headers))
			for _, header := range slices.Backward(peer.Headers) {
				if orderIndex, _, found := runChecker.FindOrder(share.findDigest(signed, header.Order).ID); found {
					times[orderIndex] = header.At
				}
			}
			verificationTimes[peer.Index], isHostLimited[peer.Index] = times, isLimited
		}
	}
	return collector.BuildTimeline(func(pair checker.Pair) timeline.Trace {
		trace := timeline.Trace{HeardAt: scenario.Forever, VerifiedAt: scenario.Forever, CompleteAt: scenario.Forever}
		if at, found := verificationTimes[pair.PeerIndex][pair.OrderIndex]; found {
			if trace.VerifiedAt = at; plan.Orders[pair.OrderIndex].PayloadSize <= record.MaxInlinePayloadSize {
				trace.CompleteAt = at
			}
		}
		if isHostLimited[pair.PeerIndex] {
			trace.Traits = []string{"limited_host"}
		}
		return trace
	})
}
