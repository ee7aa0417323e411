package drafting

import (
	"context"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	// synchronizationTimeout covers the moments in which an order is being fetched or written.
	synchronizationTimeout      = 3 * time.Second
	synchronizationPollInterval = 100 * time.Millisecond
)

// WaitForSynchronization reports whether peer runs and has the orders of all its witnesses and neighbors, or is the only
// peer that it knows of. Its log must be read afterwards.
func WaitForSynchronization(ctx context.Context, peer *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*statusTimeout)
	defer cancel()
	if comparison, err := peer.CompareWitnesses(ctx); err != nil || comparison.PendingCount > 0 {
		return false
	}
	for deadline := time.Now().Add(synchronizationTimeout); time.Now().Before(deadline); time.Sleep(synchronizationPollInterval) {
		status, err := peer.GetStatus(ctx)
		if err != nil {
			return false
		} else if status.Synchronized || len(status.Contacts) == 0 && status.Counters.EstablishedSessions == 0 {
			return true
		}
	}
	return false
}
