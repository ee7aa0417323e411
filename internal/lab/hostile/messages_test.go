package hostile_test

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/lab/workload"
	"marrowbasin.example/quorumcast/internal/protocol/checkpoint"
	"marrowbasin.example/quorumcast/internal/protocol/heads"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/reconcile"
	"marrowbasin.example/quorumcast/internal/protocol/registration"
	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/successor"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

type receivedMessage struct {
	at   time.Duration
	body []byte
}

// capture holds the messages that the first victim has received from the hostile group since time 0.
type capture struct {
	*workload.Workload
	messages map[wire.Kind][]receivedMessage
	core     *peer.Peer
	status   peer.Status
}

func captureMessages(t *testing.T, s *scenario.Scenario, otherVictims ...int) *capture {
	t.Helper()
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	c := &capture{messages: map[wire.Kind][]receivedMessage{}}
	simulation := simulator.New(plan, simulator.Options{
		WorkerCount: 1, LogOutput: io.Discard, TracedPeers: append(otherVictims, firstVictim),
		OnMessage: func(now time.Duration, senderIndex int, kind wire.Kind, body []byte) {
			if now > time.Second && !plan.GetGroup(senderIndex).IsHonest() {
				c.messages[kind] = append(c.messages[kind], receivedMessage{now, bytes.Clone(body)})
			}
		},
	})
	if err := simulation.RunUntil(t.Context(), plan.End); err != nil {
		t.Fatal(err)
	}
	c.Workload = simulation.GetWorkload()
	simulation.CallPeer(firstVictim, func(now time.Duration, core *peer.Peer) { c.core, c.status = core, core.Status(now) })
	return c
}

func (c *capture) isRealOrder(prefix uint64) bool {
	return slices.ContainsFunc(c.Orders, func(order workload.Order) bool { return order.ID.Prefix() == prefix })
}

// requireMessage fails the test unless isMatch is true for a message of the given kind.
func (c *capture) requireMessage(t *testing.T, description string, kind wire.Kind, isMatch func(receivedMessage) bool) {
	t.Helper()
	if !slices.ContainsFunc(c.messages[kind], isMatch) {
		t.Errorf("none of %d messages of kind %#x is %s", len(c.messages[kind]), kind, description)
	}
}

func TestLieInventsOrdersAndAges(t *testing.T) {
	t.Parallel()
	c := captureMessages(t, newScenario(scenario.BehaviorLie))
	c.requireMessage(t, "an invented offer", transfer.KindOffer, func(m receivedMessage) bool {
		return !c.isRealOrder(wire.NewReader(m.body).Uint64())
	})
	c.requireMessage(t, "a real order with a false age", transfer.KindOffer, func(m receivedMessage) bool {
		offer, _ := transfer.DecodeOffer(m.body)
		return offer.Age > m.at && c.isRealOrder(offer.Prefix)
	})
	c.requireMessage(t, "an inflated digest", reconcile.KindDigest, func(m receivedMessage) bool {
		digest, _ := reconcile.DecodeDigest(m.body)
		return digest.Count > len(c.Orders)
	})
	c.requireMessage(t, "an invented listing", reconcile.KindAnswer, func(m receivedMessage) bool {
		answer, _ := reconcile.DecodeAnswer(m.body)
		return slices.ContainsFunc(answer.Ranges[0].Entries, func(entry reconcile.ListedEntry) bool { return !c.isRealOrder(entry.ID.Prefix()) })
	})
	// The victim does not wait for the invented successors of an order that a real one supersedes.
	envelopes := slices.DeleteFunc(c.messages[transfer.KindEnvelope], func(m receivedMessage) bool {
		part, err := transfer.DecodeEnvelopePart(m.body)
		return err == nil && len(part.Data) == 0
	})
	if count := len(envelopes) + len(c.messages[transfer.KindPiece]); count > 0 {
		t.Errorf("%d messages with order data were dispatched, expected 0", count)
	}
}

// The difference to an honest run would include the listings and proofs that the victim requests.
func TestInventedClaimsStayWithinTheCap(t *testing.T) {
	t.Parallel()
	// The share grows with the number of liars that get a link, from 1 to 7% among seeds.
	if share := max(measureClaimShare(t, 0), measureClaimShare(t, 1), measureClaimShare(t, 2)); share > 0.15 || share < 0.02 {
		t.Errorf("offers and digests take up to %.1f%% of the downlink, expected 2 to 15%%", 100*share)
	}
}

func measureClaimShare(t *testing.T, seedOffset int64) float64 {
	const downlinkKbit, seconds, packetOverhead, frameOverhead = 10, 120, 52, 4
	s := newScenario(scenario.BehaviorLie)
	s.Seed += seedOffset
	s.Groups[victimGroup].Link = scenario.NewLink(downlinkKbit, downlinkKbit, 150)
	s.Events, s.DurationSeconds, s.Loss = nil, seconds, scenario.NewLoss(0)
	c, byteCount, packetTimes := captureMessages(t, s), 0, map[time.Duration]bool{}
	for _, m := range slices.Concat(c.messages[transfer.KindOffer], c.messages[reconcile.KindDigest]) {
		byteCount, packetTimes[m.at] = byteCount+frameOverhead+len(m.body), true
	}
	return float64(byteCount+packetOverhead*len(packetTimes)) / (downlinkKbit * 1000 / 8 * seconds)
}

func TestLieMisstatesItsLink(t *testing.T) {
	t.Parallel()
	s := newScenario(scenario.BehaviorLie)
	s.Groups[hostileGroup].DeclaredRateFactor, s.Events, s.DurationSeconds = 10, nil, 5
	s.Groups[1].Metered, s.Groups[hostileGroup].Count = true, 12 // Too few honest relays are left to fill the slots of the victim.
	liarCount := 0
	for l := range captureMessages(t, s).core.Endpoint().Links() {
		if l.Certificate().Serial > firstVictim+3 && l.GetRemoteAccess().IsHub {
			if liarCount++; l.MinRoundTrip() < 70*time.Millisecond {
				t.Errorf("liar %d has a least round trip of %v, expected at least half of its 140 ms", l.Certificate().Serial, l.MinRoundTrip())
			}
		}
	}
	if liarCount == 0 {
		t.Error("no liar passes for a hub; each has 2 Mbit/s")
	}
}

// The liars are the victim's only source of checkpoints, and no order is published.
func TestLieReplaysCheckpointsLate(t *testing.T) {
	t.Parallel()
	measureArrivalAge := func(behavior scenario.Behavior, endSeconds float64) time.Duration {
		s := newBridgedScenario(behavior)
		s.Events, s.Groups[victimGroup].Metered, s.DurationSeconds = s.Events[1:], true, endSeconds
		s.Groups[victimGroup].Count = 1 // Another victim would relay checkpoints too.
		c := captureMessages(t, s)
		ticks := c.messages[checkpoint.KindTick]
		if len(ticks) == 0 {
			t.Fatalf("%s sent no tick", behavior)
		}
		last := slices.MaxFunc(slices.Concat(ticks, c.messages[checkpoint.KindProof]), func(a, b receivedMessage) int { return cmp.Compare(a.at, b.at) })
		return c.status.Checkpoint.Age - (c.Plan.End - last.at)
	}
	var lateAges []time.Duration
	for _, endSeconds := range []float64{60, 75, 90, 105, 120} {
		prompt, late := measureArrivalAge(scenario.BehaviorCensor, endSeconds), measureArrivalAge(scenario.BehaviorLie, endSeconds)
		if lateAges = append(lateAges, late); prompt > 4*time.Second || late > checkpoint.MaxCurrentAge {
			t.Errorf("the last proof arrived at age %v from a censor and %v from a liar, expected at most 4s and 28s", prompt, late)
		}
	}
	// A liar that has lost a tick must replay a younger one, so single samples can be low.
	if slices.Sort(lateAges); lateAges[len(lateAges)/2] < 6*time.Second {
		t.Errorf("proofs arrived from liars at ages %v, expected a median of at least 6s", lateAges)
	}
}

func TestLyingWitnessFalsifiesEveryAnswer(t *testing.T) {
	t.Parallel()
	s := newScenario(scenario.BehaviorLie)
	stop, start := scenario.NewEvent(8, scenario.EventStop), scenario.NewEvent(9, scenario.EventStart)
	stop.Groups, stop.Mode, start.Groups, start.Disk = []string{"victim"}, scenario.StopKill, []string{"victim"}, scenario.DiskEmpty
	s.Events = append(s.Events, stop, start, scenario.NewPublishEvent(20, "victim", 60, scenario.NewStream(12, 128)))
	s.Groups[0].SeedCount, s.Groups[hostileGroup].SeedCount = 1, 2
	c := captureMessages(t, s, firstVictim+1, firstVictim+2, firstVictim+3)
	c.requireMessage(t, "a claim that an empty disk has every head", heads.KindPage, func(m receivedMessage) bool {
		page, err := heads.DecodePage(m.body)
		return err == nil && page.Outcome == heads.OutcomeEqual
	})
	c.requireMessage(t, "a page of invented heads", heads.KindPage, func(m receivedMessage) bool {
		page, err := heads.DecodePage(m.body)
		return err == nil && len(page.Heads) > 0 && !c.isRealOrder(page.Heads[0].Rank.ID.Prefix())
	})
	for _, status := range []registration.Status{registration.StatusUnavailable, registration.StatusRead} {
		c.requireMessage(t, fmt.Sprintf("an answer of status %d without a token", status), starts.KindAnswer, func(m receivedMessage) bool {
			answer, err := starts.DecodeAnswer(m.body)
			return err == nil && answer.Token.Status == status && answer.Token.Later == nil
		})
	}
	c.requireMessage(t, "a time in the next year", starts.KindAnswer, func(m receivedMessage) bool {
		answer, _ := starts.DecodeAnswer(m.body)
		return int64(answer.WallTime) > c.GetIssuedAt(365*24*time.Hour)
	})
	c.requireMessage(t, "a claim to have forwarded an order", witness.KindStored, func(m receivedMessage) bool { return m.body[len(m.body)-1] == 3 })
	c.requireMessage(t, "a fresh checkpoint without the new orders", checkpoint.KindAnswer, func(m receivedMessage) bool {
		answer, _ := checkpoint.DecodeAnswer(m.body)
		return m.at > 9*time.Second && answer.Proof.Digest.Count == historyCount
	})
}

func TestForgeCorruptsWhatALeafCannotCheckAtOnce(t *testing.T) {
	t.Parallel()
	s := newBridgedScenario(scenario.BehaviorForge)
	s.Groups[victimGroup].Metered = true
	c := captureMessages(t, s)
	c.requireMessage(t, "a corrupt piece without a proof", transfer.KindPiece, func(m receivedMessage) bool {
		piece, _ := transfer.DecodePiece(m.body)
		return bytes.Equal(piece.Data, make([]byte, 1024))
	})
	c.requireMessage(t, "a false part of a real envelope", transfer.KindEnvelope, func(m receivedMessage) bool {
		part, _ := transfer.DecodeEnvelopePart(m.body)
		return len(part.Data) == 1 && c.isRealOrder(part.Prefix)
	})
}

func TestLeechAsksEveryService(t *testing.T) {
	t.Parallel()
	c := captureMessages(t, newScenario(scenario.BehaviorLeech))
	for _, kind := range []wire.Kind{transfer.KindRequest, reconcile.KindQuery, heads.KindRequest, registration.KindPage, successor.KindHeaderRequest} {
		if count := len(c.messages[kind]); count < durationSeconds/2 {
			t.Errorf("%d messages of kind %#x, expected at least %d", count, kind, durationSeconds/2)
		}
	}
}

func TestRemovedKeysReportInventedOrdersOnlyWithAQuorum(t *testing.T) {
	t.Parallel()
	for _, isErased := range []bool{false, true} {
		s, rotation := newScenario(scenario.BehaviorRemovedKeys), scenario.NewEvent(1, scenario.EventRotate)
		rotation.From, rotation.Replace, rotation.Erase = "other", 1, isErased
		s.Events, s.DurationSeconds = append(s.Events, rotation), 50
		status := simulateScenario(t, s).status
		if reportCount := len(status.Chain.Reports); (reportCount == 0) != isErased || isErased && status.Counters.Bans == 0 {
			t.Errorf("erased %t: %d reports and %d bans, expected reports with a leaked quorum, and only bans without", isErased, reportCount, status.Counters.Bans)
		}
	}
}

func TestStallServesASlowVictimLateButCompletely(t *testing.T) {
	t.Parallel()
	sumLatencies := func(behavior scenario.Behavior) (sum time.Duration) {
		s := newBridgedScenario(behavior)
		s.Groups[victimGroup].Link, s.Events[0].Stream, s.DurationSeconds = scenario.NewLink(20, 25, 400), scenario.NewStream(orderCount, 128), 80
		s.Loss = scenario.NewLoss(0) // Repairs take as long as the stalling.
		latencies := measureLatencies(t, s)
		if len(latencies) != orderCount {
			t.Errorf("%s: %d orders arrived, expected %d", behavior, len(latencies), orderCount)
		}
		for _, latency := range latencies {
			sum += latency
		}
		return sum
	}
	if honest, stalled := sumLatencies(scenario.BehaviorHonest), sumLatencies(scenario.BehaviorStall); stalled < 3*honest/2 {
		t.Errorf("latencies sum to %v through stalling peers, expected at least 1.5 times the %v through honest ones", stalled, honest)
	}
}

func TestStallServesSomeSlowVictimsOneMessageAtATime(t *testing.T) {
	t.Parallel()
	s := newBridgedScenario(scenario.BehaviorStall)
	s.Seed, s.Groups[hostileGroup].Count, s.Groups[victimGroup].Link = 1, 1, scenario.NewLink(80, 80, 50)
	s.Events[0].Stream, s.Loss, s.DurationSeconds = scenario.NewStream(1, 16384), scenario.NewLoss(0), 120
	pieces := captureMessages(t, s).messages[transfer.KindPiece]
	if len(pieces) < 2 {
		t.Fatalf("%d pieces arrived, expected at least 2", len(pieces))
	}
	for index, piece := range pieces[1:] {
		if interval := piece.at - pieces[index].at; interval < time.Second {
			t.Errorf("piece %d arrived %v after the previous one, expected at least 1s", index+1, interval)
		}
	}
}

func TestForgeSendsUnsolicitedPieces(t *testing.T) {
	t.Parallel()
	for _, isLeaf := range []bool{false, true} {
		s := newBridgedScenario(scenario.BehaviorForge)
		s.Seed, s.Groups[victimGroup].Metered = 1, isLeaf
		// A forger is banned for its first forgery, so a large order must be in flight when they start.
		s.Events[0].Stream, s.Groups[hostileGroup].HostileFromSeconds = scenario.NewStream(orderCount, 16384), 2
		c := captureMessages(t, s, firstVictim+1, firstVictim+2, firstVictim+3)
		c.requireMessage(t, "an unsolicited piece of a real order", transfer.KindPiece, func(m receivedMessage) bool {
			piece, _ := transfer.DecodePiece(m.body)
			return piece.Tag == 0 && c.isRealOrder(piece.Prefix)
		})
	}
}
