package cli

import (
	"io"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/client"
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
