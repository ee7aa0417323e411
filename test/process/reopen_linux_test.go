package process

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

// The daemon keeps the epoch of an opening that it cannot write.
func TestBridgeOutlastsADaemonThatReturnsRestoredWithAFullDisk(t *testing.T) {
	t.Parallel()
	c, backupPath := startCluster(t, 2), filepath.Join(t.TempDir(), "store")
	station := c.Peers[0]
	storePath := datadir.Directory(station.Directory).StorePath()
	_, err := station.Client.OpenConsumer(t.Context(), "test", client.ConsumerOptions{})
	requireSuccess(t, err)
	requireSuccess(t, station.Stop())
	runProgram(t, "cp", "-a", storePath, backupPath)
	requireSuccess(t, station.Start(t.Context()))
	bridge := c.startConsumer("exec", "cat")
	c.publishCurrentSetpoint("gate", "before the restore")
	c.waitForResults(1, 0)
	requireSuccess(t, bridge.command.Process.Signal(unix.SIGSTOP))
	station.Kill()
	requireSuccess(t, os.RemoveAll(storePath))
	requireSuccess(t, os.Rename(backupPath, storePath))
	requireSuccess(t, station.Start(t.Context()))
	c.waitForConvergence(catchUpDeadline)

	var limit unix.Rlimit
	requireSuccess(t, unix.Prlimit(station.ProcessID(), unix.RLIMIT_FSIZE, nil, &limit))
	requireSuccess(t, unix.Prlimit(station.ProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}, nil))
	requireSuccess(t, bridge.command.Process.Signal(unix.SIGCONT))
	requireSuccess(t, station.WaitForStatus(newContext(t, liveDeadline), func(status client.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemDiskWriteFailed })
	}))
	time.Sleep(2 * time.Second) // The bridge retries.
	requireSuccess(t, unix.Prlimit(station.ProcessID(), unix.RLIMIT_FSIZE, &limit, nil))
	c.publishOrder(c.Peers[1], c.newOrder("pump", []byte("after the restore")))
	bridge.waitForOutput("after the restore")
}
