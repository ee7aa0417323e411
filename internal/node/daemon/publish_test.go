package daemon

import (
	"errors"
	"fmt"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/peer"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// Known failure: a valid record whose wait for a seal page timed out is reported as refused, so nobody retries it.
func TestOnlyAFinalVerdictIsARefusal(t *testing.T) {
	for cause, expected := range map[error]bool{
		orderset.ErrSealPending: false, chain.ErrChainInDoubt: false, orderset.ErrWriteBacklog: false,
		peer.ErrNotStored: false, witness.ErrClocksAwaited: false,
		chain.ErrNotSealed: true, record.ErrUnknownGeneration: true, record.ErrBelowThreshold: true,
	} {
		apiError, isAPIError := errors.AsType[*client.Error](classifyPublishError(fmt.Errorf("publish: %w", cause)))
		if isRefused := isAPIError && apiError.Code == client.CodeRefused; isRefused != expected {
			t.Errorf("%q: refused %t, expected %t", cause, isRefused, expected)
		}
	}
}
