package simulator

import (
	"time"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/timeline"
	"marrowbasin.example/quorumcast/record"
)

// manyRequestCount is the number of requests for an envelope that counts as a trait.
const manyRequestCount = 4

// attachProbes gives each honest peer a probe, and makes the checker's pairs go to s.collector.
func (s *Simulation) attachProbes() {
	if published := s.plan.Orders[s.plan.HistoryCount:]; len(published) > 0 {
		s.burst = scenario.Interval{Start: published[0].At, End: published[len(published)-1].At}
	}
	for _, n := range s.nodes {
		if n.group.IsHonest() {
			n.probe = newProbe(n)
		}
	}
	s.collector = timeline.NewCollector(s.plan)
}

// buildTimeline follows the checker's evaluation.
func (s *Simulation) buildTimeline() *timeline.Timeline {
	result := s.collector.BuildTimeline(s.traceDelivery)
	for groupIndex, group := range s.plan.Scenario.Groups {
		if !group.IsHonest() || s.burst.End == s.burst.Start {
			continue
		}
		first, end := s.plan.GetPeerRange(groupIndex)
		summarizeLoad := func(getBusyTime func(*probe) time.Duration) timeline.Quantiles {
			var percents []float64
			for _, n := range s.nodes[first:end] {
				percents = append(percents, 100*float64(getBusyTime(n.probe))/float64(s.burst.End-s.burst.Start))
			}
			return timeline.ComputeQuantiles(percents)
		}
		result.Loads = append(result.Loads, timeline.Load{
			Group:    group.Name,
			CPU:      summarizeLoad(func(p *probe) time.Duration { return p.busy.cpu }),
			Uplink:   summarizeLoad(func(p *probe) time.Duration { return p.busy.uplink }),
			Downlink: summarizeLoad(func(p *probe) time.Duration { return p.busy.downlink }),
			Disk:     summarizeLoad(func(p *probe) time.Duration { return p.busy.disk }),
		})
	}
	return result
}

func (s *Simulation) traceDelivery(pair checker.Pair) timeline.Trace {
	p := s.nodes[pair.PeerIndex].probe
	steps := &p.orders[pair.OrderIndex-s.plan.HistoryCount]
	trace := timeline.Trace{HeardAt: steps.heardAt, VerifiedAt: steps.verifiedAt, CompleteAt: steps.completeAt}
	if steps.completeAt == scenario.Forever {
		return trace
	}
	addTrait := func(isPresent bool, name string) {
		if isPresent {
			trace.Traits = append(trace.Traits, name)
		}
	}
	addTrait(steps.envelopeRequestCount >= manyRequestCount, "many_requests")
	addTrait(steps.hasFaultySource, "faulty_source")
	if reason, wasHeld := p.holdReasons[steps]; wasHeld {
		addTrait(true, "held: "+reason)
	}
	if s.traceEnvelope(pair, &trace.Durations); pair.PeerIndex == pair.EntryPeerIndex && steps.lastHop.senderIndex < 0 {
		trace.Durations[timeline.CauseEntry] = steps.verifiedAt - pair.DueAt
	}
	steps.traceBody(s.plan.Orders[pair.OrderIndex].PayloadSize > record.MaxInlinePayloadSize, &trace.Durations)
	return trace
}

// traceEnvelope follows the packets that completed an envelope from the pair's peer back to the entry peer, or to a hostile one.
func (s *Simulation) traceEnvelope(pair checker.Pair, durations *timeline.Durations) {
	position := pair.OrderIndex - s.plan.HistoryCount
	receiverIndex := pair.PeerIndex
	for steps := &s.nodes[receiverIndex].probe.orders[position]; steps.lastHop.senderIndex >= 0; {
		h := &steps.lastHop
		downlinkTime := netmodel.ComputeTransmissionTime(int(h.size), s.plan.GetLink(receiverIndex, h.arrivedAt).DownKbit)
		durations[timeline.CauseCPU] += steps.verifiedAt - h.receivedAt
		durations[timeline.CauseTransmission] += downlinkTime
		durations[timeline.CauseDownlinkQueue] += h.receivedAt - h.arrivedAt - downlinkTime
		sender := s.nodes[h.senderIndex]
		if sender.probe == nil {
			return
		}
		uplinkTime := netmodel.ComputeTransmissionTime(int(h.size), s.plan.GetLink(sender.index, h.sentAt).UpKbit)
		durations[timeline.CausePropagation] += h.arrivedAt - h.departedAt
		durations[timeline.CauseTransmission] += uplinkTime
		durations[timeline.CauseUplinkQueue] += h.departedAt - h.sentAt - uplinkTime
		durations[timeline.CauseCPU] += h.sentAt - h.batchAt
		durations[timeline.CauseSendQueue] += h.batchAt - h.queuedAt
		// The sender held the envelope from heldAt. Once any neighbor has queued a copy, the wait is for a further one.
		source := &sender.probe.orders[position]
		heldAt, waitCause := source.verifiedAt, timeline.CauseRequest
		if source.lastHop.senderIndex < 0 {
			heldAt, waitCause = pair.DueAt, timeline.CauseEntry
		}
		if heldAt > h.queuedAt {
			return // The sender forwarded an envelope before the probe saw its verification.
		}
		firstQueuedAt := min(max(time.Duration(steps.firstQueuedAt.Load()), heldAt), h.queuedAt)
		durations[waitCause] += firstQueuedAt - heldAt
		durations[timeline.CauseRetry] += h.queuedAt - firstQueuedAt
		steps, receiverIndex = source, sender.index
	}
}

// traceBody divides the time from the verification until the write by what the downlink did.
func (s *orderSteps) traceBody(hasBody bool, durations *timeline.Durations) {
	durations[timeline.CauseCPU] += s.completeAt - s.writeBatchAt
	total := s.writeBatchAt - s.verifiedAt
	if !hasBody {
		durations[timeline.CauseOtherHeader] = total
		return
	}
	idleAtLastPieces := min(s.idleAtLastPieces, s.idleAtWrite)
	idleAtFirstPiece := min(s.idleAtFirstPiece, idleAtLastPieces)
	durations[timeline.CauseFirstPiece] = idleAtFirstPiece - s.idleAtVerification
	durations[timeline.CauseMiddlePieces] = idleAtLastPieces - idleAtFirstPiece
	durations[timeline.CauseLastPieces] = s.idleAtWrite - idleAtLastPieces
	busyTime := total - (s.idleAtWrite - s.idleAtVerification)
	durations[timeline.CausePieces] = min(s.pieceTime, busyTime)
	durations[timeline.CauseOtherTraffic] = busyTime - durations[timeline.CausePieces]
}
