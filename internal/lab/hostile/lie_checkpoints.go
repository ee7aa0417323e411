package hostile

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxRecordedCount proofs span more than the longest stride.
	maxRecordedCount = 16
	// The strides that package checkpoint requests, in slots.
	defaultStride, sparseStride = 2, 6
	// lagMargin covers the interval between steps and the age at which a proof was recorded.
	lagMargin = time.Second
)

// proofReplayer replays the proofs that its core receives at their original pace, each as late as the victim
// accepts. It so stays the victim's feeder, and postpones the evidence of every withheld order.
type proofReplayer struct {
	*attacker
	recorded    []recordedProof // oldest first
	subscribers []*proofSubscriber
}

type recordedProof struct {
	checkpoint.Proof
	recordedAt time.Duration
}

type proofSubscriber struct {
	state *linkState
	lag   time.Duration
	sent  checkpoint.Proof
}

func (r *proofReplayer) handleMessage(now time.Duration, l *link.Link, kind wire.Kind, body []byte) {
	if kind == checkpoint.KindRepeat {
		r.handleRepeat(now, l)
	} else if kind != checkpoint.KindRequest {
		r.recordProof(now, kind, body)
	} else if state := r.links.Get(l); state != nil {
		r.handleRequest(now, state, body)
	}
}

// recordProof ignores all but proofs, and ticks of the last recorded checkpoint.
func (r *proofReplayer) recordProof(now time.Duration, kind wire.Kind, body []byte) {
	var proof checkpoint.Proof
	if kind == checkpoint.KindProof {
		proof, _ = checkpoint.DecodeProof(body) // No behavior sends a malformed one.
	} else if kind == checkpoint.KindTick && len(r.recorded) > 0 {
		last := r.recorded[len(r.recorded)-1]
		if tick, _ := checkpoint.DecodeTick(body); tick.Tag == last.GetTick().Tag {
			proof = checkpoint.Proof{Checkpoint: last.Checkpoint, TickCount: tick.TickCount, Value: tick.Value}
		}
	}
	if proof.Checkpoint != nil {
		r.recorded = append(r.recorded[max(len(r.recorded)+1-maxRecordedCount, 0):], recordedProof{proof, now})
	}
}

// selectProof returns the oldest proof that was recorded within lag, or else the newest, or the zero value.
func (r *proofReplayer) selectProof(now, lag time.Duration) (proof checkpoint.Proof) {
	for _, recorded := range r.recorded {
		if proof = recorded.Proof; recorded.recordedAt >= now-lag {
			break
		}
	}
	return proof
}

// computeLag returns the age of a proof at which the sender of request, on l, does not yet look for another feeder.
func computeLag(l *link.Link, request *checkpoint.Request) time.Duration {
	stride := request.Stride
	if remote := l.GetRemoteAccess(); stride == 0 && (remote.IsMetered || remote.IsSlow()) {
		stride = sparseStride
	} else if stride == defaultStride && !request.IsReliable { // It waits for the next tick after a lost one.
		stride *= 2
	}
	return time.Duration(stride)*checkpoint.SlotDuration - lagMargin
}

func (r *proofReplayer) handleRequest(now time.Duration, state *linkState, body []byte) {
	request, _ := checkpoint.DecodeRequest(body)
	r.subscribers = slices.DeleteFunc(r.subscribers, func(s *proofSubscriber) bool { return s.state == state || !s.state.link.IsOpen() })
	subscriber := &proofSubscriber{state: state, lag: computeLag(state.link, &request)}
	if subscriber.sent = r.selectProof(now, subscriber.lag); subscriber.sent.Checkpoint != nil && len(request.Witnesses) > 0 && r.hasStarted(now) {
		r.sendMessage(state.link, link.Message{Kind: checkpoint.KindProof, Body: subscriber.sent.Encode(), Unreliable: true})
	}
	if request.Stride > 0 {
		r.subscribers = append(r.subscribers, subscriber)
	}
}

// handleRepeat sends the subscriber on l its latest proof again, so that it keeps this feeder.
func (r *proofReplayer) handleRepeat(now time.Duration, l *link.Link) {
	for _, s := range r.subscribers {
		if s.state.link == l && s.sent.Checkpoint != nil && r.hasStarted(now) {
			r.sendMessage(l, link.Message{Kind: checkpoint.KindTick, Body: s.sent.GetTick().Encode(), Unreliable: true})
		}
	}
}

// replayProofs sends more proofs than a stride asks for, so they count against the traffic cap.
func (r *proofReplayer) replayProofs(now time.Duration) {
	for _, s := range r.subscribers {
		proof := r.selectProof(now, s.lag)
		if proof == s.sent {
			continue
		}
		message := link.Message{Kind: checkpoint.KindProof, Body: proof.Encode()}
		if proof.Checkpoint == s.sent.Checkpoint {
			message = link.Message{Kind: checkpoint.KindTick, Body: proof.GetTick().Encode()}
		}
		if r.sendUnrequested(now, s.state, message) {
			s.sent = proof
		}
	}
}
