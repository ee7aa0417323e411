package ceremony

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestDraftTimeIsRefusedIfPeersWouldInferAnEarlierSeal(t *testing.T) {
	for _, lag := range []time.Duration{-time.Hour, 0, time.Hour, 2 * time.Hour, 72 * time.Hour} {
		rotation := &record.Rotation{Seal: record.PagedSet{{LastPosition: credentials.Epoch}}}
		rotation.IssuedAt = credentials.Epoch - lag.Milliseconds()
		hasGap := orderset.ComputeSealedWindowStart(rotation) < orderset.ComputeWindowStart(credentials.Epoch)
		if err := CheckDraftTime(rotation.IssuedAt, credentials.Epoch); (err != nil) != hasGap {
			t.Errorf("lag %v: error %v, expected a refusal: %t", lag, err, hasGap)
		}
	}
}
