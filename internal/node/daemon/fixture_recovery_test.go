package daemon

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

// recoveringFixture holds two data directories of the first release, without address books. The station's consumer
// "actuator" ran dose-1 before a rotation and dose-2 after it. The station then lost its log, and "actuator" ran dose-3
// during a recovery that never ended. The consumer "dosing" has read nothing.
const recoveringFixture = "testdata/version1-recovering"

func TestUpgradeDuringARecoveryRepeatsNoCommand(t *testing.T) {
	t.Parallel()
	// The upgrade lies between the last command in the logs and the next one.
	nextCommandIssuedAt := time.Date(2027, time.January, 8, 19, 41, 16, 47e6, time.UTC)
	clockOffset := time.Until(nextCommandIssuedAt.Add(-4 * time.Second))
	startCopy := func(name string, bootstrap ...string) *testPeer {
		directory := filepath.Join(t.TempDir(), name)
		requireSuccess(t, os.CopyFS(directory, os.DirFS(filepath.Join(recoveringFixture, name))))
		p := &testPeer{t: t, client: client.New(directory)}
		p.Options = Options{Directory: datadir.Directory(directory), Config: datadir.DefaultConfig(), FileSystem: inPlaceFileSystem{}}
		p.Config.Listen, p.Config.Bootstrap = selectListenAddress(t), bootstrap
		p.Now = func() time.Time { return time.Now().Add(clockOffset) }
		t.Cleanup(p.stop)
		return p.start()
	}
	witness := startCopy("witness")
	station := startCopy("station", witness.listenAddress)
	if witness.store.GetEpoch() != 0 || station.store.GetEpoch() == 0 || station.store.IsNeverRun() {
		t.Fatalf("epochs %x and %x, expected 0 at the witness and a recovery at the station", witness.store.GetEpoch(), station.store.GetEpoch())
	}
	if status := station.GetStatus(); status.OrderCount != 5 || status.Generation != 2 || len(station.consumers.List()) != 2 {
		t.Fatalf("status %+v, consumers %+v; expected 5 orders, generation 2 and 2 consumers", status, station.consumers.List())
	}
	station.waitForStatus("the end of the recovery", func(status client.Status) bool { return !status.Recovering })
	for name, expected := range map[string]string{"actuator": "close:2", "dosing": ""} { // A fence repeats the setpoint.
		if applied := station.drainConsumer(name); applied != expected {
			t.Errorf("%s got %q, expected %q", name, applied, expected)
		}
	}
	command, err := os.ReadFile(filepath.Join(recoveringFixture, "next-command"))
	requireSuccess(t, err)
	_, err = witness.client.Publish(t.Context(), command)
	requireSuccess(t, err)
	station.waitForStatus("the command", func(status client.Status) bool { return status.OrderCount == 6 })
	expected := "dose-4:1"
	if station.GetStatus().Evidence.FenceTime.After(nextCommandIssuedAt) { // The host has stalled the start for 4 s.
		expected = ""
	}
	for _, name := range []string{"actuator", "dosing"} {
		if applied := station.drainConsumer(name); applied != expected {
			t.Errorf("%s got %q, expected %q", name, applied, expected)
		}
	}
}

func TestDamageToAFileThatCanBeFetchedAgainPreventsNoStart(t *testing.T) {
	t.Parallel()
	const fixture = "testdata/version1.1"
	paths, err := filepath.Glob(fixture + "/data/store/*/*")
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths %q, error %v, expected the fixture's files", paths, err)
	}
	for _, path := range paths {
		p, _ := copyFixture(t, fixture)
		p.FileSystem = inPlaceFileSystem{}
		requireSuccess(t, os.WriteFile(string(p.Directory)+strings.TrimPrefix(path, fixture+"/data"), make([]byte, 300), 0o600))
		name := filepath.Base(path)
		if status := p.start().GetStatus(); hasProblem(status, client.ProblemPinDamaged) != slices.Contains([]string{"fork.state", "abandoned.state"}, name) {
			t.Errorf("%s: problems %v, expected %s only for the states of a pin", name, status.Problems, client.ProblemPinDamaged)
		} else if name == "chain.state" && !p.GetStatus().Recovering {
			t.Error("a peer that has lost its chain is not recovering")
		}
		p.stop()
	}
}
