package process

import (
	"path/filepath"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
)

func TestClonedIdentityIsNamedInStatusAndCoverage(t *testing.T) {
	t.Parallel()
	c, cloneDirectory := enrollCluster(t, 4), filepath.Join(t.TempDir(), "clone")
	original := c.Peers[3]
	runProgram(t, "cp", "-a", original.Directory, cloneDirectory)
	requireSuccess(t, c.Start(newContext(t, liveDeadline), func() {}))
	order := c.publishText("intake/14", "close")
	requireSuccess(t, original.WaitForStatus(newContext(t, liveDeadline), func(status client.Status) bool { return status.NeighborCount == 3 }))

	clone := localcluster.NewPeer(original.Certificate, cloneDirectory, "127.0.0.1:0", executable, "run", "--data", cloneDirectory, "--bootstrap", c.Peers[0].Address)
	requireSuccess(t, clone.Start(newContext(t, liveDeadline)))
	defer clone.Kill()
	for _, peer := range []*localcluster.Peer{original, clone} {
		requireSuccess(t, peer.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
			return status.OrderCount == 1 && slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemClonedIdentity })
		}))
	}
	c.surveyUntil(coverage.Options{OrderIDs: []string{order.ID.String()}}, func(report *coverage.Report) bool {
		return slices.Contains(report.Stations[3].Alarms, "cloned_identity")
	})
}
