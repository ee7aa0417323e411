package simulator

import (
	"flag"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/record"
)

var rotationScale = flag.Float64("rotation-scale", 0.02, "scale of the fleets in the rotation scenarios; 1 also keeps their whole history")

func loadRotationScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	if testing.Short() {
		t.Skip("simulates several minutes of a fleet")
	}
	description, err := scenario.Load("../../../scenarios/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	description.History.Count = int(float64(description.History.Count) * *rotationScale)
	return description.Scale(*rotationScale)
}

func TestRotationScenariosEndOnTheTrueHead(t *testing.T) {
	for name, expectsAlarms := range map[string]bool{"missed-rotations": false, "leaked-old-keys": true} {
		t.Run(name, func(t *testing.T) {
			result := finishRun(t, newSimulation(t, loadRotationScenario(t, name), Options{WorkerCount: 2}))
			requirePass(t, result)
			for _, group := range result.Groups {
				if group.MisledCount+group.StaleCount+group.HonestBanCount > 0 || group.ForkAlarmCount > 0 != expectsAlarms {
					t.Errorf("group %s: %d misled, %d stale, %d honest bans, %d fork alarms",
						group.Name, group.MisledCount, group.StaleCount, group.HonestBanCount, group.ForkAlarmCount)
				}
			}
		})
	}
}

// Without erasure the attackers hold old quorums, which the threat model excludes, so the run must fail.
// The damage must still be confined to peers that did not know the true rotations, and must be visible.
func TestUnerasedKeysMisleadOnlyStalePeers(t *testing.T) {
	const samplingInterval, maxAlarmDelay = time.Second, 20 * time.Second
	description := loadRotationScenario(t, "missed-rotations")
	for index := range description.Events {
		description.Events[index].Erase = false
	}
	simulation := newSimulation(t, description, Options{WorkerCount: 2})
	chains, heardBothBranches := make([]*record.Chain, len(simulation.nodes)), map[int]bool{}
	for at := time.Duration(0); at < scenario.ConvertSeconds(description.DurationSeconds); at += samplingInterval {
		if err := simulation.RunUntil(t.Context(), at); err != nil {
			t.Fatal(err)
		}
		for index := range chains {
			simulation.CallPeer(index, func(now time.Duration, core *peer.Peer) {
				chain := core.Chain()
				if previous := chains[index]; previous != nil && !chain.Contains(previous.Generation(), previous.HeadHash()) {
					t.Errorf("peer %d left its chain at %v", index, at)
				}
				chains[index] = chain
				for l := range core.Endpoint().Links() {
					remoteIndex, _ := simulation.workload.FindPeer(l.Certificate().Serial)
					if isForked(chain, chains[remoteIndex]) && now-l.OpenedAt() > maxAlarmDelay && l.IsResponsive() {
						heardBothBranches[index] = true
					}
				}
			})
		}
	}
	for index := range heardBothBranches {
		simulation.CallPeer(index, func(now time.Duration, core *peer.Peer) {
			if core.Status(now).Chain.Fork == nil {
				t.Errorf("peer %d had a link to the other branch, and raised no alarm", index)
			}
		})
	}
	result, misledCount := finishRun(t, simulation), 0
	for _, group := range result.Groups {
		t.Logf("group %s: %d peers, %d fork alarms, %d misled, %d missed", group.Name, group.PeerCount, group.ForkAlarmCount, group.MisledCount, group.Missed)
		misledCount += group.MisledCount
		if wasConnected := group.Name == "wired" || group.Name == "cellular_4g"; wasConnected && group.Missed+group.MisledCount+group.StaleCount > 0 {
			t.Errorf("group %s knew the true rotations, but was harmed", group.Name)
		}
	}
	if result.Passed || misledCount == 0 || len(heardBothBranches) == 0 {
		t.Errorf("passed %t, %d misled, %d heard both branches: the attack had no effect", result.Passed, misledCount, len(heardBothBranches))
	}
}

func isForked(chain, other *record.Chain) bool {
	return other != nil && !chain.Contains(other.Generation(), other.HeadHash()) && !other.Contains(chain.Generation(), chain.HeadHash())
}
