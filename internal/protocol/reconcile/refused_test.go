package reconcile

import (
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// On a short path, a query for every few orders would exceed the witness's rate limit, and restart the comparison.
func TestComparisonWithAWitnessPassesManyRefusedOrders(t *testing.T) {
	f := newFleet(t, 1)
	sealed, unsealed := newOrders(20, credentials.Epoch-day, 1000, 128), newOrders(900, credentials.Epoch, 1, 128)
	station, orders := f.addNode(cellular, sealed), slices.Concat(sealed, unsealed)
	first, witness := f.addNode(cellular, orders), f.addNode(cellular, orders)
	f.LossRate, station.host.Delay, witness.host.Delay = 0, time.Millisecond, time.Millisecond
	station.markUnsealed(unsealed)
	station.config.IsWitness = func(*link.Link) bool { return true }
	station.dial(first)
	f.Run(time.Minute)
	station.dial(witness)
	f.Run(10 * time.Second)
	for l, p := range station.partners.All() {
		if p.compared.Count != len(orders) {
			t.Errorf("partner %d: compared %d orders, expected %d", l.Certificate().Serial, p.compared.Count, len(orders))
		}
	}
}
