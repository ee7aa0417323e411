package cli

import (
	"io"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

func TestSealSourceMustLackNoUnavailableOrder(t *testing.T) {
	status := client.Status{CatchUp: client.CatchUpStatus{UnavailableCount: 3}}
	if err := checkSealSource(t.Context(), io.Discard, startStubPeer(t, status)); err != nil {
		t.Errorf("error %v, expected none for a claim that the peer does not believe", err)
	}
	status.Problems = []client.Problem{{Code: client.ProblemOrdersUnavailable}}
	if err := checkSealSource(t.Context(), io.Discard, startStubPeer(t, status)); err == nil || !strings.Contains(err.Error(), "lacks at least 3 orders") {
		t.Errorf("error %v, expected a refusal with the count of unavailable orders", err)
	}
}

type stubSnapshot struct{ isRecovering bool }

func (s stubSnapshot) IsRecovering() bool { return s.isRecovering }
func (stubSnapshot) Close()               {}

func TestSealSourceIsOpenedAgainUntilItsCompletedRecoveryIsSaved(t *testing.T) {
	for _, isPeerRecovering := range []bool{false, true} {
		openCount := 0
		snapshot, err := openSealSource(t.Context(), startStubPeer(t, client.Status{Recovering: isPeerRecovering}), func(datadir.Directory) (stubSnapshot, error) {
			openCount++
			return stubSnapshot{isRecovering: openCount < 3}, nil
		})
		if err != nil || snapshot.isRecovering != isPeerRecovering {
			t.Errorf("recovering %t and error %v after %d opens, expected %t", snapshot.isRecovering, err, openCount, isPeerRecovering)
		}
	}
}
