package process

import (
	"testing"

	"golang.org/x/sys/unix"

	"marrowbasin.example/quorumcast/client"
)

// A file size limit makes the kernel refuse writes as a full disk does, without
// the privileges that a small file system would need.
func TestFullDiskDeliversNothingUntilSpaceReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	faultyPeer, ctx := c.Peers[2], newContext(t, catchUpDeadline)
	var limit unix.Rlimit
	requireSuccess(t, unix.Prlimit(faultyPeer.ProcessID(), unix.RLIMIT_FSIZE, nil, &limit))
	requireSuccess(t, unix.Prlimit(faultyPeer.ProcessID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 10_000, Max: limit.Max}, nil))

	c.publishOrder(c.Peers[0], c.newOrder("pumps/schedule", newRandomPayload(20_000)))
	requireSuccess(t, faultyPeer.WaitForStatus(ctx, func(status client.Status) bool {
		return len(status.Problems) > 0 && status.Problems[0].Code == client.ProblemDiskWriteFailed && !status.Healthy && !status.Synchronized
	}))
	local := c.newOrder("intake/14", []byte("close"))
	requireFailure(t, "file too large", "publish", "--data", faultyPeer.Directory, c.writeRecordFile(local.File))
	requireSuccess(t, faultyPeer.CheckLog(ctx, nil))

	requireSuccess(t, unix.Prlimit(faultyPeer.ProcessID(), unix.RLIMIT_FSIZE, &limit, nil))
	c.publishOrder(c.Peers[0], local)
	c.waitForConvergence(catchUpDeadline)
}
