package daemon

import (
	"strings"
	"testing"
	"time"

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

func TestPeerWithoutARecentCheckpointIsNotHealthy(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1).start()
	neighbor, station := enrollPeer(t, 2, witness).start(), enrollPeer(t, 3, witness)
	station.Config.Pinned = []string{neighbor.GetStatus().ListenAddress}
	station.start().waitForStatus("a checkpoint and both neighbors", func(status client.Status) bool {
		return status.Synchronized && status.Healthy && status.NeighborCount == 2
	})
	witness.Config.Listen = witness.listenAddress
	witness.stop()
	var status client.Status
	for deadline := time.Now().Add(time.Minute + liveDeadline); !hasProblem(status, client.ProblemNotCurrent); time.Sleep(time.Second) {
		if status = station.GetStatus(); time.Now().After(deadline) {
			t.Fatalf("healthy %t with checkpoint %+v and problems %+v, expected not_current", status.Healthy, status.Checkpoint, status.Problems)
		}
	}
	witness.start()
	station.waitForStatus("the end of the problem", func(status client.Status) bool { return status.Healthy })
}
