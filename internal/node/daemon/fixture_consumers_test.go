package daemon

import (
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// consumersFixture has a witness, and one station of the third release at four points of its life. See write_test.go there.
const consumersFixture = "testdata/version3-consumers/"

// copyOriginal returns a peer that has not started, and that takes its copy of a fixture for the original.
// Its clock starts two hours after credentials.Epoch.
func copyOriginal(t *testing.T, fixture string, witnesses ...*testPeer) *testPeer {
	directory, startTime := filepath.Join(t.TempDir(), "peer"), time.Now()
	requireSuccess(t, os.CopyFS(directory, os.DirFS(fixture)))
	p := &testPeer{t: t, client: client.New(directory)}
	p.Options = Options{Directory: datadir.Directory(directory), Config: datadir.DefaultConfig()}
	p.FileSystem, p.Config.Listen = newOriginalFileSystem(t, fixture, directory), selectListenAddress(t)
	p.Now = func() time.Time { return time.UnixMilli(credentials.Epoch).Add(2*time.Hour + time.Since(startTime)) }
	for _, witness := range witnesses {
		p.Config.Bootstrap, p.Now = append(p.Config.Bootstrap, witness.listenAddress), witness.Now
	}
	t.Cleanup(p.stop)
	return p
}

func (p *testPeer) getConsumerStatus(name string) client.ConsumerStatus {
	statuses := p.consumers.List()
	return statuses[slices.IndexFunc(statuses, func(status client.ConsumerStatus) bool { return status.Name == name })]
}

// drainConsumer applies orders until the peer has its evidence and none is unread. It returns each as "PAYLOAD:ATTEMPT", sorted.
func (p *testPeer) drainConsumer(name string) string {
	p.t.Helper()
	var applied []string
	p.waitForStatus("the last order of "+name, func(status client.Status) bool {
		delivery, isFound, err := p.takeNext(name)
		if requireSuccess(p.t, err); isFound {
			applied = append(applied, fmt.Sprintf("%.16s:%d", delivery.Payload, delivery.Attempt))
			requireSuccess(p.t, p.consumers.Acknowledge(name, 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
		}
		return !isFound && len(status.Evidence.Awaited) == 0 && p.getConsumerStatus(name).UnreadCount == 0
	})
	slices.Sort(applied)
	return strings.Join(applied, " ")
}

// describeReports returns each unresolved order as "SUBJECT:OUTCOME", sorted.
func (p *testPeer) describeReports(name string) string {
	var reports []string
	for _, order := range p.getConsumerStatus(name).Unresolved {
		reports = append(reports, order.Subject+":"+order.Outcome)
	}
	slices.Sort(reports)
	return strings.Join(reports, " ")
}

type upgradeOutcome struct{ applied, reports string }

var intactUpgradeOutcomes = map[string]upgradeOutcome{
	"pumps":  {"outstanding:2 retried:2 unread:1", "pumps/failed:failed"},
	"dosing": {"", "dosing/outstanding:failed dosing/skipped:skipped dosing/unread:fenced"},
	"lights": {"reserved:2", "lights/1:skipped"},
	"gates":  {"", "gates/postdated:unverified"},
	"audit":  {"applied:1 failed:1 forwarded:1 outstanding:1 retried:1 run:1 stop:1 unread:1", ""},
}

func (p *testPeer) checkUpgradeOutcomes(expected map[string]upgradeOutcome) {
	p.t.Helper()
	for name, outcome := range expected {
		if actual := (upgradeOutcome{p.drainConsumer(name), p.describeReports(name)}); actual != outcome {
			p.t.Errorf("consumer %s: %+v, expected %+v", name, actual, outcome)
		}
	}
}

func TestUpgradeContinuesEachConsumerAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"stopped", "killed"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			witness := copyOriginal(t, consumersFixture+"witness").start()
			station := copyOriginal(t, consumersFixture+name, witness).start()
			if witness.IsRecovering() || station.IsRecovering() {
				t.Error("the upgrade has started a recovery")
			}
			expected := map[string]upgradeOutcome{}
			for consumer, outcome := range intactUpgradeOutcomes {
				if expected[consumer] = outcome; name == "killed" { // Its state has reserved the next handout.
					expected[consumer] = upgradeOutcome{strings.Replace(outcome.applied, "applied:1", "applied:2", 1), outcome.reports}
				}
			}
			station.checkUpgradeOutcomes(expected)
			station.stop()
			for consumer, outcome := range expected {
				expected[consumer] = upgradeOutcome{"", outcome.reports}
			}
			station.start().checkUpgradeOutcomes(expected)
			station.requireNoObsoleteState()

			_, err := station.consumers.Open("removed", client.ConsumerOptions{Subjects: []string{"sirens/*"}})
			requireSuccess(t, err)
			station.checkUpgradeOutcomes(map[string]upgradeOutcome{"removed": {"", "sirens/1:fenced"}})
			witness.storeOrders(station.newCommand("dosing/applied", "dose-5"))
			station.waitForStatus("the new command", func(status client.Status) bool { return status.OrderCount == 21 })
			if applied := station.drainConsumer("dosing"); applied != "dose-5:1" {
				t.Errorf("applied %q after the upgrade, expected dose-5:1", applied)
			}
		})
	}
}

func (p *testPeer) requireNoObsoleteState() {
	states, err := p.store.ReadStates()
	requireSuccess(p.t, err)
	for name := range states {
		if strings.HasPrefix(name, "consumer") || strings.HasPrefix(name, "counter") || name == "snapshot" {
			p.t.Errorf("the state %q remains", name)
		}
	}
}

func TestUpgradeTurnsOnlyAPendingRecoveryIntoAFence(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]string{
		"recovering": "applied:2 failed:2 forwarded:2 outstanding:2 retried:2 unread:2",
		"recovered":  "outstanding:1 retried:2 unread:1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			station := copyOriginal(t, consumersFixture+name, copyOriginal(t, consumersFixture+"witness").start())
			if applied := station.start().drainConsumer("pumps"); applied != expected {
				t.Errorf("applied %q, expected %q", applied, expected)
			}
			if applied := station.drainConsumer("dosing"); applied != "" {
				t.Errorf("applied the commands %q, expected none", applied)
			}
		})
	}
}

// stoppingFileSystem fails every write from the one with a given number on, which leaves the files as a kill does.
type stoppingFileSystem struct {
	store.FileSystem
	remainingCount *atomic.Int64
}

func (s stoppingFileSystem) runOperation(operation func() error) error {
	if s.remainingCount.Add(-1) < 0 {
		return syscall.EIO
	}
	return operation()
}

func (s stoppingFileSystem) Rename(oldPath, newPath string) error {
	return s.runOperation(func() error { return s.FileSystem.Rename(oldPath, newPath) })
}

func (s stoppingFileSystem) Remove(path string) error {
	return s.runOperation(func() error { return s.FileSystem.Remove(path) })
}

func (s stoppingFileSystem) OpenFile(path string, flag int) (store.File, error) {
	file, err := s.FileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	check := func() error { return s.runOperation(func() error { return nil }) }
	return hookedFile{file, &hookedFileSystem{beforeWrite: check, beforeSync: check}}, nil
}

func TestUpgradeContinuesAfterAKillAtEveryOperation(t *testing.T) {
	t.Parallel()
	var expectedJournal map[string][]byte
	for operationCount, isInterrupted := int64(1000), true; isInterrupted; operationCount++ {
		station := copyOriginal(t, consumersFixture+"killed")
		identity, err := station.Directory.LoadIdentity()
		requireSuccess(t, err)
		remainingCount := new(atomic.Int64)
		remainingCount.Store(operationCount)
		for _, fileSystem := range []store.FileSystem{stoppingFileSystem{station.FileSystem, remainingCount}, station.FileSystem} {
			station.Daemon = &Daemon{options: station.Options, identity: identity}
			station.options.FileSystem, station.options.Logger = fileSystem, slog.New(slog.DiscardHandler)
			_, err := station.openStore()
			requireSuccess(t, err)
			_ = station.store.Close() // It fails after the kill.
		}
		if expectedJournal == nil { // The first upgrade is undisturbed.
			expectedJournal, operationCount = station.store.ReadJournal(), -1
		} else {
			isInterrupted = remainingCount.Load() < 0
		}
		if !maps.EqualFunc(station.store.ReadJournal(), expectedJournal, slices.Equal) || !station.store.IsNeverRun() {
			t.Fatalf("kill after %d operations: the journal or the epoch differs from that of an undisturbed upgrade", operationCount)
		}
		station.requireNoObsoleteState()
		station.Daemon = nil
	}
}

// fullFileSystem accepts only writes within a file's present size, as into the journal's reserve.
type fullFileSystem struct{ store.FileSystem }

type fullFile struct{ store.File }

func (s fullFileSystem) OpenFile(path string, flag int) (store.File, error) {
	file, err := s.FileSystem.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return fullFile{file}, nil
}

func (f fullFile) WriteAt(data []byte, offset int64) (int, error) {
	if size, err := f.Size(); err != nil || offset+int64(len(data)) > size {
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestUpgradeOnAFullDiskKeepsServingConsumers(t *testing.T) {
	t.Parallel()
	station := copyOriginal(t, consumersFixture+"stopped", copyOriginal(t, consumersFixture+"witness").start())
	station.FileSystem = fullFileSystem{station.FileSystem}
	_, err := station.start().consumers.Open("pumps", client.ConsumerOptions{Subjects: []string{"pumps/*"}})
	if err != nil && !strings.Contains(err.Error(), syscall.ENOSPC.Error()) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "B1409", err)
}
