package process

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// startAppliedCommand returns a cluster whose last station has applied a command, and confirmed that in a survey.
func startAppliedCommand(t *testing.T) (c *cluster, station *localcluster.Peer, id string) {
	t.Helper()
	c = startCluster(t, 4)
	c.writeRoster(4, nil)
	station = c.Peers[3]
	id = c.publishToStation(3, record.Header{Subject: "dose", OneShot: true}).ID.String()
	reportResult(t, station, client.ResultApplied, "")
	c.requireCoverage(0, "1 applied", "--applied", "--targeted", id)
	return c, station, id
}

func TestCoverageRecallsThatAWipedStationHadAppliedACommand(t *testing.T) {
	t.Parallel()
	c, station, id := startAppliedCommand(t)
	c.wipePeer(station)
	requireSuccess(t, station.Start(newContext(t, liveDeadline)))
	for range 2 { // The first survey replaces the saved result.
		c.requireCoverage(1, `fenced, but may have run: record lost; it had reported applied at 20.* NOTE fenced`, "--wait", "--targeted", id)
	}
	requireSuccess(t, station.Stop())
	c.restartFirstPeer()
	c.requireCoverage(1, `uncertain \(fenced, but may have run: record lost\) at 20[^;]*; it had reported applied at 20.*, not answering now`, "--wait", "--targeted", "--timeout", "1s", id)
}

func TestCoverageReportsDamageToTheSavedResults(t *testing.T) {
	t.Parallel()
	c, station, id := startAppliedCommand(t)
	requireSuccess(t, errors.Join(station.Stop(), c.Peers[0].Stop()))
	paths, err := filepath.Glob(filepath.Join(datadir.Directory(c.Peers[0].Directory).ReceiptsPath(), "*"))
	requireSuccess(t, err)
	for _, path := range paths {
		information, err := os.Stat(path)
		requireSuccess(t, err)
		requireSuccess(t, os.WriteFile(path, make([]byte, information.Size()), 0o600))
	}
	requireSuccess(t, c.Peers[0].Start(newContext(t, liveDeadline)))
	for range 2 { // The first survey deletes the damaged file.
		c.requireCoverage(1, "ALARM this peer has lost saved results", "--wait", "--timeout", "1s", id)
	}
}

func TestCoverageOfASilentStationThatHadAClone(t *testing.T) {
	t.Parallel()
	c, cloneDirectory := enrollCluster(t, 4), filepath.Join(t.TempDir(), "clone")
	original := c.Peers[3]
	runProgram(t, "cp", "-a", original.Directory, cloneDirectory)
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	c.waitForConvergence(catchUpDeadline)
	id := c.publishText("gate", "close").ID.String()
	clone := localcluster.NewPeer(original.Certificate, cloneDirectory, "127.0.0.1:0", executable, "run", "--data", cloneDirectory, "--bootstrap", c.Peers[0].Address)
	requireSuccess(t, clone.Start(newContext(t, liveDeadline)))
	defer clone.Kill()
	for _, peer := range []*localcluster.Peer{original, clone} {
		requireSuccess(t, peer.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
			return status.OrderCount == 1 && slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemClonedIdentity })
		}))
	}
	c.writeRoster(4, nil)
	c.requireCoverage(1, "ALARM cloned_identity", "--wait", id)
	requireSuccess(t, errors.Join(original.Stop(), clone.Stop()))
	c.requireCoverage(1, "ALARM cloned_identity; reported stored .*not answering now.* shares its key", "--wait", "--timeout", "2s", id)
}

func TestCoverageStartsBesideLongSurveysInEverySlot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	fleet, err := roster.Load(c.writeRoster(3, func(station *record.Certificate) { station.Name = "silent" }))
	requireSuccess(t, err)
	options := coverage.Options{OrderIDs: []string{c.publishText("drill", "none").ID.String()}, Timeout: survey.MaxDuration}
	var runs sync.WaitGroup
	defer runs.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var last *coverage.Survey
	for range survey.MaxCollectionCount {
		long, err := coverage.NewSurvey(ctx, c.Peers[0].Client, fleet, options)
		requireSuccess(t, err)
		runs.Go(func() {
			if err := long.Run(ctx, func(int, int) {}); ctx.Err() == nil {
				t.Errorf("a long survey has ended before its timeout, with error %v", err)
			}
		})
		waitUntil(t, "the start of a long survey", func() bool { return long.BuildReport().Nonce != "" })
		last = long
	}
	firstNonce := last.BuildReport().Nonce
	c.requireCoverage(0, "1 stored", "--targeted", "--timeout", "5s", c.publishToStation(1, record.Header{Subject: "gate"}).ID.String())
	waitUntil(t, "the continuation of the last survey", func() bool {
		report := last.BuildReport()
		return report.Nonce != firstNonce && !report.Finished && report.Counts.Stored == 2 && report.Counts.Earlier == 0
	})
}

func TestCoverageReportsTheRestoreOfABackupOfTheEarlierRelease(t *testing.T) {
	t.Parallel()
	c, station, id := startAppliedCommand(t)
	requireSuccess(t, errors.Join(station.Stop(), c.Peers[0].Stop()))
	// Such a backup has a file of states, and nothing of the record of results.
	receiptsPath := datadir.Directory(c.Peers[0].Directory).ReceiptsPath()
	requireSuccess(t, errors.Join(os.RemoveAll(receiptsPath), os.Remove(receiptsPath+".sequence")))
	c.wipePeer(c.Peers[0])
	requireSuccess(t, errors.Join(os.MkdirAll(receiptsPath, 0o700), os.WriteFile(filepath.Join(receiptsPath, "states"), nil, 0o600)))
	requireSuccess(t, c.Peers[0].Start(newContext(t, liveDeadline)))
	requireSuccess(t, c.Peers[0].WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool { return status.OrderCount > 0 }))
	c.requireCoverage(1, "ALARM this peer has lost saved results", "--wait", "--targeted", "--timeout", "1s", id)
}

func TestCoverageHasTheUnnamedHeadsOfAStateThatNoReaderHasDecoded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.writeRoster(4, nil)
	station := c.Peers[3]
	var ids []string
	for _, subject := range []string{"a", "b", "c", "d", "e", "f"} {
		ids = append(ids, c.publishToStation(3, record.Header{Subject: subject}).ID.String())
	}
	c.waitForConvergence(catchUpDeadline)
	asked := client.SurveyStation{Serial: station.Certificate.Serial, DeviceKey: station.Certificate.DeviceKey.String()}
	request := client.SurveyRequest{State: true, DurationSeconds: liveDeadline.Seconds(), Stations: []client.SurveyStation{asked}}
	for _, err := range client.New(c.Peers[0].Directory).Survey(t.Context(), request) {
		requireSuccess(t, err)
	}
	requireSuccess(t, station.Stop())
	c.requireCoverage(0, "reported .* not answering now", "--targeted", "--timeout", "1s", ids[0])
}
