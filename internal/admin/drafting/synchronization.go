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

// WaitForSynchronization reports whether peer runs and has the fleet's orders, or is the only peer that it knows of.
func WaitForSynchronization(ctx context.Context, peer *client.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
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
