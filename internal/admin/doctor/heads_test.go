package doctor

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/node/daemon"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestHeadsToReissueAreNamedBeforeTheUpgrade(t *testing.T) {
	for _, test := range []struct {
		fixture       string
		maxMiB        uint32
		expectedTexts []string
	}{
		{"version3-recovered/station", 0, []string{"no order in force is"}},
		{"version3-recovered/witness", 0, []string{"no order in force is"}},
		{"version3-consumers/witness", 0, []string{`"gates/postdated" for every device was postdated`}},
		{"version3-consumers/witness", 8, []string{`"gates/postdated" for every device was postdated`, "storage.max_mib = 8 it confirms no start"}},
		{"version3-pinned/data", 0, []string{`"intake/13" for every device is in force but in no seal`, `"intake/13" for every device is in force but pruned`}},
	} {
		directory := datadir.Directory(filepath.Join(t.TempDir(), "peer"))
		if err := os.CopyFS(string(directory), os.DirFS("../../node/daemon/testdata/"+test.fixture)); err != nil {
			t.Fatal(err)
		}
		snapshot, err := daemon.OpenSnapshot(directory)
		if err != nil {
			t.Fatal(err)
		}
		var r report
		config := datadir.DefaultConfig()
		config.Storage.MaxMiB = test.maxMiB
		r.checkHeads(time.UnixMilli(credentials.Epoch), snapshot, config)
		snapshot.Close()
		if !slices.EqualFunc(r, test.expectedTexts, func(finding Finding, text string) bool { return strings.Contains(finding.Message, text) }) {
			t.Errorf("%s: findings %+v, expected %q", test.fixture, r, test.expectedTexts)
		}
	}
}

func TestOperatorWithADiskCapIsReported(t *testing.T) {
	var r report
	r.checkDiskCap(64, false, false)
	r.checkDiskCap(0, true, true)
	r.checkDiskCap(64, true, false)
	requireOneFinding(t, r, LevelWarning, "operator's peer")
}

func TestWitnessesAsTheOnlySourceOfTimeAreReported(t *testing.T) {
	var r report
	r.checkTimeSource(host{isClockSynchronized: true}, false)
	r.checkTimeSource(host{}, true)
	r.checkTimeSource(host{}, false)
	requireOneFinding(t, r, LevelWarning, "only source of time")
}

func TestCappedSocketBufferIsReportedAtABusyPeer(t *testing.T) {
	var r report
	r.checkSocketBuffer(host{}, true)
	r.checkSocketBuffer(host{maxReceiveBufferSize: daemon.SocketBufferSize}, true)
	r.checkSocketBuffer(host{maxReceiveBufferSize: 212992}, false)
	r.checkSocketBuffer(host{maxReceiveBufferSize: 212992}, true)
	requireOneFinding(t, r, LevelWarning, "208 KiB instead of 2048 KiB")
}
