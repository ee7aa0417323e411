package hostile_test

import (
	"maps"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/hostile"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/transfer"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// These tests show that each behavior still has its effect, so that a protocol change cannot
// quietly turn a hostile scenario into an honest one.

const (
	historyCount    = 40
	orderCount      = 10
	durationSeconds = 40
	// The groups of newScenario, and the index of its first victim.
	victimGroup, hostileGroup = 2, 3
	firstVictim               = 14
)

// newScenario returns a small fleet whose hostile group targets the group "victim".
func newScenario(behavior scenario.Behavior) *scenario.Scenario {
	cellular := scenario.NewLink(2000, 8000, 35)
	s := scenario.New("hostile", durationSeconds)
	s.WarmupSeconds, s.Loss = 60, scenario.NewLoss(20)
	s.History = &scenario.History{Stream: scenario.NewStream(historyCount, 128, 65536), Days: 1}
	s.Groups = []scenario.Group{
		scenario.NewGroup("bootstrap", 2, scenario.NewLink(20000, 50000, 5)), scenario.NewGroup("other", 12, cellular),
		scenario.NewGroup("victim", 3, cellular), scenario.NewGroup("hostile", 12, cellular),
	}
	s.Groups[0].SeedCount, s.Groups[hostileGroup].Behavior = 2, behavior
	if behavior != scenario.BehaviorHonest {
		s.Groups[hostileGroup].Target = "victim"
	}
	if behavior == scenario.BehaviorLie {
		s.Groups[hostileGroup].Count = 4
	}
	if behavior == scenario.BehaviorForge || behavior == scenario.BehaviorOutsider {
		s.Groups[hostileGroup].ForgedPerSecond = 300
	}
	s.Events = []scenario.Event{scenario.NewPublishEvent(2, "other", 30, scenario.NewStream(orderCount, 128, 16384))}
	return s
}

// outcome is the result of a run for the group "victim".
type outcome struct {
	*report.Group
	status peer.Status // of the first victim, at the end of the planned duration
}

func simulateScenario(t *testing.T, s *scenario.Scenario) (result outcome) {
	t.Helper()
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	simulation := simulator.New(plan, simulator.Options{WorkerCount: 1})
	if err := simulation.RunUntil(t.Context(), plan.End); err != nil {
		t.Fatal(err)
	}
	simulation.CallPeer(firstVictim, func(now time.Duration, core *peer.Peer) { result.status = core.Status(now) })
	whole, err := simulation.Finish(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if violations := whole.Violations; violations.Invalid+violations.Duplicate+violations.Lost > 0 {
		t.Errorf("violations %+v", violations)
	}
	for _, group := range whole.Groups {
		if strings.HasPrefix(group.Name, "victim") { // The report renames a slowed group.
			result.Group = &group
		}
		if group.HonestBanCount > 0 || group.ForgedMessageCount > 0 {
			t.Errorf("group %s banned %d honest peers and relayed %d forged messages", group.Name, group.HonestBanCount, group.ForgedMessageCount)
		}
	}
	return result
}

func (o outcome) requireDeadlinesMet(t *testing.T) {
	t.Helper()
	if o.Missed > 0 {
		t.Errorf("the victims missed %d deadlines", o.Missed)
	}
}

func (o outcome) requireMinimalChecks(t *testing.T) {
	t.Helper()
	if expected := float64(credentials.Threshold * orderCount); o.SignatureCheckCount != expected {
		t.Errorf("%g signature checks for %d orders, expected %g", o.SignatureCheckCount, orderCount, expected)
	}
}

func TestHonestFleetSpendsTheThresholdOfChecksOnEachOrder(t *testing.T) {
	t.Parallel()
	result := simulateScenario(t, newScenario(scenario.BehaviorHonest))
	result.requireDeadlinesMet(t)
	result.requireMinimalChecks(t)
}

func TestForgeIsBannedAndKeepsSending(t *testing.T) {
	t.Parallel()
	s := newScenario(scenario.BehaviorForge)
	s.Groups[victimGroup].VerifyMilliseconds = 2.2
	result := simulateScenario(t, s)
	result.requireDeadlinesMet(t)
	if result.status.Counters.Bans == 0 || result.status.Sessions.Refused == 0 || result.status.Counters.MalformedMessages > 0 {
		t.Errorf("counters %+v and %+v, expected bans, refused reconnections and only well-formed messages", result.status.Counters, result.status.Sessions)
	}
	// Each victim is sent 100 forgeries a second of at least 250 bytes, of which 20% are lost.
	if expected := int64(durationSeconds * 100 * 250 * 0.7); result.ReceivedBytes < expected || result.MaxCPUPercent >= 25 {
		t.Errorf("received %d bytes at up to %g%% CPU, expected at least %d and under 25%%", result.ReceivedBytes, result.MaxCPUPercent, expected)
	}
}

func TestOutsiderReachesTheHandshakeButNoOrderCheck(t *testing.T) {
	t.Parallel()
	s := newScenario(scenario.BehaviorOutsider)
	s.Groups[victimGroup].VerifyMilliseconds = 2.2
	result := simulateScenario(t, s)
	result.requireDeadlinesMet(t)
	result.requireMinimalChecks(t)
	if c := result.status.Sessions; c.Refused == 0 || c.CookiesSent == 0 || c.Throttled == 0 || c.UnknownSession < 1000 || c.Invalid > 0 {
		t.Errorf("session counters %+v, expected refusals, cookies, throttling, unknown sessions and no invalid MAC", c)
	}
}

func TestOrdersCrossOnlyPeersThatRelay(t *testing.T) {
	t.Parallel()
	results := map[scenario.Behavior]outcome{}
	for _, behavior := range []scenario.Behavior{scenario.BehaviorHonest, scenario.BehaviorDrop, scenario.BehaviorEclipse} {
		s := newBridgedScenario(behavior)
		s.DurationSeconds = 23 // 3 s after the last order
		results[behavior] = simulateScenario(t, s)
	}
	for _, behavior := range []scenario.Behavior{scenario.BehaviorDrop, scenario.BehaviorEclipse} {
		if status := results[behavior].status; status.OrderCount != historyCount || !status.CatchUp.Synchronized {
			t.Errorf("%s: %d orders, synchronized %t; expected only the history, and a reconciliation that is deceived", behavior, status.OrderCount, status.CatchUp.Synchronized)
		}
	}
	if count := results[scenario.BehaviorHonest].status.OrderCount - historyCount; count != orderCount {
		t.Errorf("%d orders through honest peers, expected all %d", count, orderCount)
	}
}

func TestStallServesAFastVictimLate(t *testing.T) {
	t.Parallel()
	latencies := measureLatencies(t, newBridgedScenario(scenario.BehaviorStall))
	sorted := slices.Sorted(maps.Values(latencies))
	if len(sorted) == 0 || sorted[0] < 1400*time.Millisecond || sorted[len(sorted)/2] < 3*time.Second {
		t.Errorf("latencies %v, expected some, each of at least 1.4s, and a median of at least 3s", sorted)
	}
}

func TestEclipseGetsThroughTheNATOfItsTargets(t *testing.T) {
	t.Parallel()
	s := newScenario(scenario.BehaviorEclipse)
	s.Groups[victimGroup].NAT = true
	inboundCount := 0
	for _, neighbor := range simulateScenario(t, s).status.Neighbors {
		if !neighbor.Outbound && neighbor.Certificate.Serial > firstVictim+3 {
			inboundCount++
		}
	}
	if inboundCount < 4 {
		t.Errorf("%d hostile inbound links, expected at least 4", inboundCount)
	}
}

func TestReplayCostsBytesButNoChecks(t *testing.T) {
	t.Parallel()
	honest, result := simulateScenario(t, newScenario(scenario.BehaviorHonest)), simulateScenario(t, newScenario(scenario.BehaviorReplay))
	result.requireDeadlinesMet(t)
	result.requireMinimalChecks(t)
	if extra := result.ReceivedBytes - honest.ReceivedBytes; extra < 5*durationSeconds*250 || result.status.Counters.Bans > 0 {
		t.Errorf("%d more bytes than without replay and %d bans, expected those of at least 5 links and no ban", extra, result.status.Counters.Bans)
	}
}

func TestLeechIsServed(t *testing.T) {
	t.Parallel()
	honest, result := simulateScenario(t, newScenario(scenario.BehaviorHonest)), simulateScenario(t, newScenario(scenario.BehaviorLeech))
	result.requireDeadlinesMet(t)
	if result.SentBytes < 3*honest.SentBytes || result.status.Counters.MalformedMessages > 0 {
		t.Errorf("sent %d bytes against %d without leeches, and got %d malformed messages; expected three times as many and none",
			result.SentBytes, honest.SentBytes, result.status.Counters.MalformedMessages)
	}
}

func TestUnrequestedTrafficStaysWithinTheCap(t *testing.T) {
	t.Parallel()
	t.Run("constant link", func(t *testing.T) { requireCappedTraffic(t, 1) })
	t.Run("faded link", func(t *testing.T) { requireCappedTraffic(t, 4) })
}

// requireCappedTraffic gives the victims a link that is fadeFactor times as fast until time 0.
func requireCappedTraffic(t *testing.T, fadeFactor float64) {
	const downlinkKbit, seconds = 20, 200
	measureReceivedBytes := func(behavior scenario.Behavior) int64 {
		s := newScenario(behavior)
		s.Groups[victimGroup].Link = scenario.NewLink(fadeFactor*downlinkKbit, fadeFactor*downlinkKbit, 150)
		fade := scenario.NewEvent(0, scenario.EventSetLink)
		fade.Groups, fade.Link = []string{"victim"}, scenario.NewLink(downlinkKbit, downlinkKbit, 150)
		s.Events, s.DurationSeconds, s.Loss = []scenario.Event{fade}, seconds, scenario.NewLoss(0)
		s.History.Stream = scenario.NewStream(historyCount, 128)
		return simulateScenario(t, s).ReceivedBytes
	}
	honest := measureReceivedBytes(scenario.BehaviorDrop)
	for _, behavior := range []scenario.Behavior{scenario.BehaviorForge, scenario.BehaviorOutsider, scenario.BehaviorReplay} {
		share := float64(measureReceivedBytes(behavior)-honest) / (downlinkKbit * 1000 / 8 * seconds)
		if t.Logf("%s takes %.1f%% of the downlink", behavior, 100*share); share > 0.15 || share < 0.02 {
			t.Errorf("%s: expected 2 to 15%%", behavior)
		}
	}
}

func TestForgeriesAreWellFormedAndInvalid(t *testing.T) {
	t.Parallel()
	keys, random := credentials.New(1), rand.New(rand.NewPCG(1, 1))
	model := keys.NewOrder("intake/14", credentials.Epoch, []byte("open"))
	for kind := hostile.ForgeryInvented; kind <= hostile.ForgeryFutureGeneration; kind++ {
		envelope, err := record.DecodeEnvelope(keys.Chain.NetworkID(), hostile.ForgeEnvelope(kind, model.Verified, random))
		if err != nil {
			t.Fatalf("kind %d: %v", kind, err)
		}
		_, err = keys.Chain.VerifyEnvelope(envelope, nil)
		hasRealID := kind == hostile.ForgeryUnderSigned || kind == hostile.ForgeryLastSignature
		if err == nil || record.IsProvablyInvalid(err) != (int(kind) < hostile.ProvableForgeryCount) || (envelope.ID() == model.ID) != hasRealID {
			t.Errorf("kind %d: ID %s, error %v", kind, envelope.ID(), err)
		}
	}
}

func TestDeviceProgramContainsNoLabCode(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "../../../cmd/quorumcast").Output()
	if err != nil {
		t.Fatal(err)
	}
	if packages := string(output); strings.Contains(packages, "/internal/lab/") || !strings.Contains(packages, "/internal/protocol/peer\n") {
		t.Errorf("cmd/quorumcast depends on:\n%s\nexpected internal/protocol/peer and nothing in internal/lab", packages)
	}
}

func TestRemovedKeysOfferForgedOrdersAndRotations(t *testing.T) {
	t.Parallel()
	s, rotation := newScenario(scenario.BehaviorRemovedKeys), scenario.NewEvent(2, scenario.EventRotate)
	rotation.From, rotation.Replace, rotation.Erase = "other", 1, false
	s.Events, s.DurationSeconds = []scenario.Event{rotation}, 50
	c := captureMessages(t, s)
	c.requireMessage(t, "an unpublished order with valid signatures of generation 1", transfer.KindEnvelope, func(m receivedMessage) bool {
		part, _ := transfer.DecodeEnvelopePart(m.body)
		genesis := c.Generations[0].Chain
		envelope, _ := record.DecodeEnvelope(genesis.NetworkID(), part.Data)
		_, err := genesis.VerifyEnvelope(envelope, nil)
		return err == nil && !c.isRealOrder(part.Prefix)
	})
	if c.status.Chain.Fork == nil || c.status.OrderCount != historyCount {
		t.Errorf("fork %v and %d orders, expected a fork alarm and only the history", c.status.Chain.Fork, c.status.OrderCount)
	}
}
