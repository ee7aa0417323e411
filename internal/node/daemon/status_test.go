package daemon

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

// Known failure: the status of a revoked device blames its link.
func TestRevokedDeviceNamesItsRevocationAndNotItsLink(t *testing.T) {
	t.Parallel()
	seed := enrollPeer(t, 1)
	seed.LossPercent = 0 // The revocation is sent once on each link.
	stolen := enrollPeer(t, 2, seed.start())
	stolen.LossPercent = 0
	stolen.start().waitForOrderCount(0)
	_, err := seed.Publish(t.Context(), network.Revoke(stolen.identity.Certificate.DeviceKey))
	requireSuccess(t, err)
	stolen.waitForStatus("the end of the link", func(status client.Status) bool { return hasProblem(status, client.ProblemNoNeighbors) })
	for _, problem := range stolen.GetStatus().Problems {
		if !strings.Contains(problem.Message, "refuse this device") {
			t.Errorf("problem %s is %q, expected it to name the refused certificate", problem.Code, problem.Message)
		}
	}
}
