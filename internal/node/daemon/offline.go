package daemon

import (
	"iter"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

// ReadOrdersOffline is client.Client.ReadOrders without a daemon. It changes no
// file and does not read the device key.
func ReadOrdersOffline(directory datadir.Directory, afterCursor string) iter.Seq2[client.Order, error] {
	return func(yield func(client.Order, error) bool) {
		if err := scanOrdersOffline(directory, afterCursor, yield); err != nil {
			yield(client.Order{}, err)
		}
	}
}

func scanOrdersOffline(directory datadir.Directory, afterCursor string, yield func(client.Order, error) bool) error {
	snapshot, err := OpenSnapshot(directory)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	config, err := directory.LoadConfig()
	if err != nil {
		return err
	}
	log := snapshot.newLog(getTrustedClock(config, time.Now))
	afterSequence, err := log.ResolveCursor(afterCursor)
	if err != nil {
		return err
	}
	for order := range log.ReadOrders(afterSequence) {
		if !yield(order, nil) {
			break
		}
	}
	return nil
}

// getTrustedClock returns nil unless config declares the clock correct.
func getTrustedClock(config datadir.Config, clock func() time.Time) func() time.Time {
	if !config.Clock.Trusted {
		return nil
	}
	return clock
}
