package cluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

const (
	peerArgument = "run-cluster-peer"
	// shareStartDelay is the time in which the shares install their peers, also on a busy host.
	shareStartDelay = 6 * time.Second
	// shareLinger is twice the 20 s for which a restarted peer may wait for its witnesses. It extends no deadline.
	shareLinger = 40 * time.Second
)

// TestMain lets the test binary serve as the peer process.
func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == peerArgument {
		if err := RunPeer(os.Stdin, os.Stdout, os.Stderr); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	m.Run()
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildScenario returns three peers named "core", and one peer in each further group.
func buildScenario(durationSeconds float64, groupNames ...string) *scenario.Scenario {
	description := scenario.New("test", durationSeconds)
	description.WarmupSeconds, description.Loss = 3, scenario.NewLoss(20)
	description.Groups = []scenario.Group{scenario.NewGroup("core", 3, scenario.NewLink(5000, 5000, 10))}
	description.Groups[0].SeedCount = 2
	for _, name := range groupNames {
		description.Groups = append(description.Groups, scenario.NewGroup(name, 1, scenario.NewLink(2000, 5000, 20)))
	}
	return description
}

func addRestart(description *scenario.Scenario, group string, stopSeconds, startSeconds float64, mode scenario.StopMode, disk scenario.Disk) {
	stop, start := scenario.NewEvent(stopSeconds, scenario.EventStop, group), scenario.NewEvent(startSeconds, scenario.EventStart, group)
	stop.Mode, start.Disk = mode, disk
	description.Events = append(description.Events, stop, start)
}

func runScenario(t *testing.T, description *scenario.Scenario, options Options) (*Record, error) {
	plan, err := scenario.Expand(description)
	if err != nil {
		return nil, err
	}
	if options.Directory = cmp.Or(options.Directory, t.TempDir()); options.PeerCommand == nil {
		options.PeerCommand = []string{os.Args[0], peerArgument}
	}
	return Run(t.Context(), plan, options)
}

func mergeRecords(t *testing.T, records ...*Record) *report.Report {
	t.Helper()
	result, err := Merge(records)
	requireNoError(t, err)
	var table strings.Builder
	requireNoError(t, result.WriteTable(&table))
	t.Log(table.String())
	return result
}

func TestEveryStopModeAndDiskPasses(t *testing.T) {
	t.Parallel()
	description := buildScenario(5, "killed", "unpowered", "paused", "wiped", "restored", "returning", "moving")
	description.History = &scenario.History{Stream: scenario.NewStream(20, 200, 3000), Days: 2}
	description.Groups[description.FindGroup("returning")].MissedHours = 24
	description.Groups[description.FindGroup("moving")].NAT = true
	churn := scenario.NewEvent(0, scenario.EventChurn, "moving")
	churn.UntilSeconds, churn.MeanUpSeconds, churn.MeanDownSeconds, churn.NewAddress = 3, 1, 0.3, true
	stream := scenario.NewStream(8, 256, 8000)
	stream.OneShotPercent = 50
	description.Events = append(description.Events, churn, scenario.NewEvent(2, scenario.EventStart, "returning"),
		scenario.NewPublishEvent(0, "core", 120, stream))
	addRestart(description, "killed", 2, 2.5, scenario.StopKill, scenario.DiskKept)
	addRestart(description, "unpowered", 2, 2.5, scenario.StopPowerLoss, scenario.DiskKept)
	addRestart(description, "paused", 1, 3, scenario.StopPause, scenario.DiskKept)
	addRestart(description, "wiped", 2, 2, scenario.StopKill, scenario.DiskEmpty)
	addRestart(description, "restored", 2, 3, scenario.StopPowerLoss, scenario.DiskOld)
	record, err := runScenario(t, description, Options{})
	requireNoError(t, err)
	result := mergeRecords(t, record)
	if !result.Passed || result.Host.Lateness.Count == 0 || result.Host.Sync.Count == 0 {
		t.Fatalf("passed: %t, host: %+v; expected a pass with packets and syncs measured", result.Passed, result.Host)
	}
	for name, minCount := range map[string]int{"wiped": 28, "returning": 10} {
		if count := result.FindGroup(name).CatchUp.Count; count < minCount*3/4 {
			t.Errorf("group %s caught up on %d orders, expected about %d", name, count, minCount)
		}
	}
	if result.FastStarts.Count < 4 || result.FindGroup("wiped").FenceClosed.Count != 1 || result.FindGroup("core").Confirmed.Count != 0 {
		t.Errorf("FastStarts is %+v and FastFences %+v, expected the starts after time 0 and the fence of the wiped peer", result.FastStarts, result.FastFences)
	}
	if group := result.FindGroup("killed"); group.ReceivedBytes < group.DeliveredBytes/2 || group.SignatureCheckCount == 0 {
		t.Errorf("a restarted peer received %d bytes and made %g signature checks", group.ReceivedBytes, group.SignatureCheckCount)
	}
}

// Only a power loss that really discards unsynced writes tells these two peers apart.
func TestPeerThatNeverSyncsLosesOrdersAtAPowerLoss(t *testing.T) {
	t.Parallel()
	for mode, losesOrders := range map[scenario.StopMode]bool{scenario.StopPowerLoss: true, scenario.StopKill: false} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			description := buildScenario(21, "broken")
			description.Loss = scenario.NewLoss(0)
			description.Events = append(description.Events, scenario.NewPublishEvent(0, "broken", 600, scenario.NewStream(2, 256)))
			addRestart(description, "broken", 18, 18, mode, scenario.DiskKept) // The publications may wait 10 s after a slow start.
			record, err := runScenario(t, description, Options{UnsyncedPeers: []int{3}})
			requireNoError(t, err)
			if result := mergeRecords(t, record); result.Passed == losesOrders || (result.Violations.Lost == 2) != losesOrders {
				t.Errorf("passed: %t, violations: %+v; expected both orders lost: %t", result.Passed, result.Violations, losesOrders)
			}
		})
	}
}

func TestEveryHostileBehaviorRuns(t *testing.T) {
	t.Parallel()
	description := buildScenario(3, "forge", "outsider", "drop", "stall", "eclipse", "replay", "leech", "removed_keys", "delay", "censor", "lie")
	for index := 1; index < len(description.Groups); index++ {
		description.Groups[index].Behavior = scenario.Behavior(description.Groups[index].Name)
	}
	description.History = &scenario.History{Stream: scenario.NewStream(5, 200), Days: 2}
	description.Groups[1].ForgedPerSecond, description.Groups[2].ForgedPerSecond = 50, 50
	rotation := scenario.NewEvent(1.2, scenario.EventRotate)
	rotation.From, rotation.Replace = "core", 1
	description.Events = append(description.Events, rotation, scenario.NewPublishEvent(0, "core", 120, scenario.NewStream(5, 256, 8000)))
	record, err := runScenario(t, description, Options{})
	requireNoError(t, err)
	if result := mergeRecords(t, record); record.FailureCount != 0 || result.Violations != (checker.Violations{}) {
		t.Errorf("%d processes failed, with violations %+v", record.FailureCount, result.Violations)
	}
}

func TestCrashedProcessFailsTheRun(t *testing.T) {
	t.Parallel()
	description := buildScenario(0.5)
	description.WarmupSeconds = 1
	record, err := runScenario(t, description, Options{PeerCommand: []string{"sh", "-c", "echo last words >&2; exit 3"}})
	requireNoError(t, err)
	if result := mergeRecords(t, record); result.Passed || !strings.Contains(strings.Join(result.Warnings, "\n"), "last words") {
		t.Errorf("passed: %t, warnings %q; expected a failure that quotes the log", result.Passed, result.Warnings)
	}
}

// findFreeHosts returns loopback ports, below the ephemeral range, that are each followed by enough free ones.
func findFreeHosts(t *testing.T, hostCount, portCount int) (hosts []netip.AddrPort) {
	isFree := func(address netip.AddrPort) bool {
		listener, err := net.Listen("tcp", address.String())
		if err != nil {
			return false
		}
		requireNoError(t, listener.Close())
		connection, err := net.ListenPacket("udp", address.String())
		return err == nil && connection.Close() == nil
	}
	for port, freeCount := uint16(10000+rand.IntN(15000)), 0; len(hosts) < hostCount; port++ {
		if freeCount++; !isFree(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port)) {
			freeCount = 0
		} else if freeCount == portCount {
			hosts, freeCount = append(hosts, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), port+1-uint16(portCount))), 0
		}
	}
	return hosts
}

// runShare returns the share's record as another process would read it.
func runShare(t *testing.T, description *scenario.Scenario, share *Share, directory string) (*Record, error) {
	record, err := runScenario(t, description, Options{Share: share, Directory: directory})
	if err != nil {
		return nil, err
	}
	var encoded bytes.Buffer
	if err := record.Write(&encoded); err != nil {
		return nil, err
	}
	return ReadRecord(&encoded)
}

// The last share exits at the power loss, and misses a rotation. Its peer's planned start is before it can resume.
func TestShareResumesAfterAPowerCutOfItsMachine(t *testing.T) {
	t.Parallel()
	description := buildScenario(11, "unpowered", "wiped")
	description.Loss = scenario.NewLoss(0)
	rotation := scenario.NewEvent(9.5, scenario.EventRotate) // The last order of the old keys has 5.5 s to enter the seal.
	rotation.From, rotation.Replace = "core", 1
	description.Events = append(description.Events, rotation,
		scenario.NewPublishEvent(0, "core", 60, scenario.NewStream(5, 256)), scenario.NewPublishEvent(10, "core", 60, scenario.NewStream(1, 256)))
	addRestart(description, "unpowered", 3.5, 4, scenario.StopPowerLoss, scenario.DiskKept)
	addRestart(description, "wiped", 3.5, 4, scenario.StopPowerLoss, scenario.DiskEmpty)

	first := Share{Hosts: findFreeHosts(t, 2, 3), StartTime: time.Now().Add(shareStartDelay), Linger: shareLinger, PowerCutShareCount: 1}
	var steady, resumed *Record
	var shares errgroup.Group
	shares.Go(func() (err error) {
		steady, err = runShare(t, description, &first, "")
		return err
	})
	last, directory := first, t.TempDir()
	last.Index = 1
	interrupted, err := runShare(t, description, &last, directory)
	requireNoError(t, err)
	var saved bytes.Buffer
	requireNoError(t, interrupted.Write(&saved))
	last.Interrupted, err = ReadRecord(&saved)
	requireNoError(t, err)
	time.Sleep(time.Until(first.StartTime.Add(scenario.ConvertSeconds(description.WarmupSeconds + 10.5)))) // until after the rotation
	resumed, err = runShare(t, description, &last, directory)
	requireNoError(t, errors.Join(err, shares.Wait()))

	result := mergeRecords(t, steady, resumed)
	if !result.Passed || !strings.Contains(strings.Join(result.Warnings, "\n"), "1 shares resumed after") {
		t.Errorf("passed: %t, warnings %q; expected a pass that reports the late start", result.Passed, result.Warnings)
	}
	if group := result.FindGroup("unpowered"); len(resumed.Peers) != 2 || group.DeliveredBytes != 6*(256+checker.OrderOverhead) {
		t.Errorf("the last share has %d peers and one delivered %d bytes, expected 2 peers and 6 orders", len(resumed.Peers), group.DeliveredBytes)
	}
	for name, records := range map[string][]*Record{"not resumed": {steady, interrupted}, "lost": {steady}} {
		result := mergeRecords(t, records...)
		if result.Passed || result.FindGroup("unpowered").Missed != 0 || result.FindGroup("core").Small.Count != 3*6 {
			t.Errorf("%s: passed: %t, groups %+v; expected a failure without misses that judges the other share", name, result.Passed, result.Groups)
		}
	}
	last.Interrupted = resumed
	if _, err := runShare(t, description, &last, directory); err == nil {
		t.Error("a complete record was resumed")
	}
}

// The rotation enters at share 0, and later orders need its seal at share 1. The entry peer of the last order
// loses power before it can confirm, so the run passes only if that order is published again.
func TestSharesAgreeOnRotationsAndMergeIntoOneReport(t *testing.T) {
	t.Parallel()
	description := buildScenario(3, "late", "rotating")
	description.Loss = scenario.NewLoss(0)
	rotation := scenario.NewEvent(1, scenario.EventRotate)
	rotation.From, rotation.Replace = "rotating", 1
	description.Events = append(description.Events, rotation,
		scenario.NewPublishEvent(0, "rotating", 600, scenario.NewStream(2, 256)),
		scenario.NewPublishEvent(2, "late", 600, scenario.NewStream(2, 8000)),
		scenario.NewPublishEvent(3, "core", 600, scenario.NewStream(1, 256)))
	addRestart(description, "core", 3.000001, 3.5, scenario.StopPowerLoss, scenario.DiskKept)

	hosts, startTime := findFreeHosts(t, 2, 3), time.Now().Add(shareStartDelay)
	records := make([]*Record, len(hosts))
	var shares errgroup.Group
	for index := range hosts {
		shares.Go(func() (err error) {
			share := &Share{Hosts: hosts, Index: index, StartTime: startTime, Linger: shareLinger}
			records[index], err = runShare(t, description, share, "")
			return err
		})
	}
	requireNoError(t, shares.Wait())
	if result := mergeRecords(t, records...); !result.Passed || result.Host.MachineCount != 2 {
		t.Errorf("passed: %t with %d machines, expected a pass with 2", result.Passed, result.Host.MachineCount)
	}
	if result := mergeRecords(t, records[0]); result.Passed {
		t.Error("one of two shares passed alone")
	}
	if _, err := Merge([]*Record{records[0], records[0]}); err == nil {
		t.Error("the same share was merged twice")
	}
	records[1].RunID++
	if _, err := Merge(records); err == nil {
		t.Error("records of different runs were merged")
	}
}

// The wipe leaves the commands published before it to be skipped, and each tampered copy of the record has one violation.
func TestRecordShowsWhatConsumersGotAndPeersSent(t *testing.T) {
	t.Parallel()
	description := buildScenario(9, "wiped")
	description.WarmupSeconds = 20 // A process that a busy host starts after time 0 fences the commands on its first disk.
	commands, setpoints := scenario.NewStream(2, 200), scenario.NewStream(2, 200)
	commands.OneShotPercent, setpoints.SubjectCount = 100, 1
	description.Loss, description.Events = scenario.NewLoss(0), []scenario.Event{
		scenario.NewPublishEvent(0, "core", 600, commands), scenario.NewPublishEvent(1, "core", 600, setpoints),
	}
	addRestart(description, "wiped", 8, 8, scenario.StopKill, scenario.DiskEmpty)
	record, err := runScenario(t, description, Options{})
	requireNoError(t, err)
	wiped := record.Peers[3]
	if result := mergeRecords(t, record); !result.Passed || result.FindGroup("core").AuditedMessageCount == 0 || len(wiped.Headers) == 0 || result.Fenced != 2 {
		t.Fatalf("passed: %t, wiped peer: %+v; expected a pass with audited envelopes, headers and 2 fenced commands", result.Passed, wiped)
	}
	for _, row := range mergeRecords(t, record).Timeline.Rows {
		if verified := row.Phases["verified"]; verified.Max <= 0 || row.Typical.Causes["log_sync"] <= 0 {
			t.Errorf("timeline row is %+v, expected times of verifications and log syncs", row)
		}
	}
	original, late := *wiped, record.End-1
	for expected, tamper := range map[checker.Violations]func(){
		{Repeated: 1}:           func() { wiped.Handouts = append(wiped.Handouts, Handout{OrderEvent{late, 0}, late, 1}) },
		{Reverted: 1, Stale: 1}: func() { wiped.Handouts = append(wiped.Handouts, Handout{OrderEvent{late, 2}, late, 2}) },
		{Skipped: 1}: func() {
			wiped.Skips = append([]Skip{{OrderEvent{wiped.Skips[len(wiped.Skips)-1].At, 0}, checker.SkipUnreported}}, wiped.Skips...)
		},
		{RelayedForgery: 1}: func() { wiped.OtherEnvelopes = []SentEnvelope{{late, []byte("forged")}} },
		{RelayedForgery: 2}: func() { wiped.SentReports = []SentEnvelope{{late, []byte("forged")}, {late, nil}} },
	} {
		*wiped = original
		tamper()
		if actual := mergeRecords(t, record).Violations; actual != expected {
			t.Errorf("%v, expected %v", actual, expected)
		}
	}
}
