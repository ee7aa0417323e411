package peer

import (
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/chain"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestReturningPeerGivesARevokedDeviceNoOrder(t *testing.T) {
	t.Parallel()
	for _, isInRotation := range []bool{false, true} {
		for seed := range uint64(5) {
			f := newTestFleet(t, seed)
			witness, deadWitness := f.addPeer(wiredClass), f.addPeer(wiredClass)
			returning := f.addPeer(cellularClass, witness)
			stolen := f.addPeer(cellularClass, returning)
			f.settle()
			returning.host.Offline, deadWitness.host.Offline = true, true
			stolenKey := stolen.config.Certificate.DeviceKey
			revocation := f.keys.Revoke(stolenKey)
			if isInRotation {
				f.keys, revocation = f.keys.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{stolenKey}}})
			}
			order := f.newOrder(100)
			f.requirePublication(witness, revocation, nil)
			f.requirePublication(witness, order.File, nil)
			pagesAllowedAt := f.Now() + 7*time.Second
			returning.filterIncoming = func(_ *link.Link, kind wire.Kind, _ []byte) bool {
				return kind != chain.KindPages || f.Now() >= pagesAllowedAt
			}
			returning.host.Offline = false
			f.restart(returning, witness, deadWitness)
			f.restart(stolen, returning)
			f.requireDelivery(order, liveDeadline, returning)
			if f.settle(); len(stolen.deliveries) > 0 {
				t.Errorf("isInRotation %v, seed %d: the revoked device got %v", isInRotation, seed, stolen.deliveries)
			}
		}
	}
}

func TestWithheldRevocationBlocksALinkOnlyForATimeout(t *testing.T) {
	t.Parallel()
	f := newTestFleet(t, 1)
	neighbor := f.addPeer(wiredClass)
	station := f.addPeer(cellularClass, neighbor)
	f.settle()
	neighbor.filterOutgoing = func(_ *link.Link, message *link.Message) bool { return message.Kind != chain.KindAmendment }
	f.requirePublication(neighbor, f.keys.Revoke(record.DeviceKey{1}), nil)
	f.Run(time.Second)
	order := f.newOrder(100)
	f.requirePublication(neighbor, order.File, nil)
	f.requireDelivery(order, liveDeadline/2, station)
}
