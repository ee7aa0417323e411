package process

import (
	"path/filepath"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
)

// enrollClusterForClone returns a relay and a station, without packet loss, which avoids known issue R107.
// A unit gets the alarm only from the unacknowledged close of a link that the other unit takes.
// With one relay, the displaced unit has no neighbor left, and takes the link back.
func enrollClusterForClone(t *testing.T) *cluster {
	t.Helper()
	return enrollProgram(t, localcluster.Options{Executable: executable, PeerCount: 2})
}

func TestClonedIdentityIsNamedInStatusAndCoverage(t *testing.T) {
	t.Parallel()
	c, cloneDirectory := enrollClusterForClone(t), filepath.Join(t.TempDir(), "clone")
	original := c.Peers[1]
	runProgram(t, "cp", "-a", original.Directory, cloneDirectory)
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	order := c.publishText("intake/14", "close")
	requireSuccess(t, original.WaitForStatus(newContext(t, liveDeadline), func(status client.Status) bool { return status.NeighborCount == 1 }))

	clone := localcluster.NewPeer(original.Certificate, cloneDirectory, "127.0.0.1:0", executable, "run", "--data", cloneDirectory, "--bootstrap", c.Peers[0].Address)
	requireSuccess(t, clone.Start(newContext(t, liveDeadline)))
	defer clone.Kill()
	for _, peer := range []*localcluster.Peer{original, clone} {
		requireSuccess(t, peer.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
			return status.OrderCount == 1 && slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemClonedIdentity })
		}))
	}
	c.surveyUntil(coverage.Options{OrderIDs: []string{order.ID.String()}}, func(report *coverage.Report) bool {
		return slices.Contains(report.Stations[1].Alarms, "cloned_identity")
	})
}
