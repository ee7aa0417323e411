package process

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// rotate publishes, at the first peer, a rotation that seals the current generation's published orders.
func (c *cluster) rotate(revoked ...record.DeviceKey) {
	c.t.Helper()
	sealed := slices.DeleteFunc(slices.Clone(c.published), func(order credentials.Order) bool {
		return order.Verified.Header().Generation != c.Network.Chain.Generation()
	})
	var file *record.File
	c.Network, file = c.Network.Rotate(credentials.RotationOptions{
		ReplaceCount: 1, Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(sealed...), RevokedDevices: revoked},
	})
	c.publishFile(file)
}

func TestReturningPeerCrossesTwoRotationsAndRefusesRemovedKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ctx, removed := newContext(t, catchUpDeadline), c.Network
	returning, lastToReturn := c.Peers[2], c.Peers[3]
	requireSuccess(t, returning.Stop())
	requireSuccess(t, lastToReturn.Stop())
	for range 2 {
		c.publishText("intake/14", "close")
		c.publishOrder(c.Peers[0], c.newOrder("pumps/schedule", newRandomPayload(20_000)))
		c.rotate()
	}
	c.publishText("intake/14", "open")
	fresh := c.writeRecordFile(removed.NewOrder("intake/14", credentials.Epoch+1000, []byte("flood")).File)
	backDated := c.writeRecordFile(removed.NewOrder("intake/14", credentials.Epoch, []byte("flood")).File)
	requireRefusal := func(peer *localcluster.Peer) {
		t.Helper()
		for _, path := range []string{fresh, backDated} {
			requireFailure(t, "not sealed", "publish", "--data", peer.Directory, path)
		}
	}
	requireLog := func(peer *localcluster.Peer) {
		t.Helper()
		requireSuccess(t, peer.WaitForStatus(ctx, func(status client.Status) bool {
			return status.Generation == 3 && status.OrderCount >= uint64(len(c.published))
		}))
		requireSuccess(t, peer.CheckLog(ctx, c.published))
	}

	requireSuccess(t, returning.Start(ctx))
	for _, peer := range c.Peers[:3] {
		requireLog(peer)
		requireRefusal(peer)
	}
	c.Close()

	// Restarted alone, a peer has only its disk to go by.
	requireSuccess(t, returning.Start(ctx))
	requireRefusal(returning)
	requireLog(returning)

	// The forged order arrives before the chain does, and there is one honest neighbor.
	requireSuccess(t, lastToReturn.Start(ctx))
	requireRefusal(lastToReturn)
	requireLog(lastToReturn)
}

func TestRevokedDeviceLosesItsLinksAtEveryPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	ctx := newContext(t, catchUpDeadline)
	offline, stolen := c.Peers[1], c.Peers[3]
	requireSuccess(t, offline.Stop())
	c.publishFile(c.Network.Revoke(stolen.Certificate.DeviceKey))
	requireSuccess(t, stolen.WaitForStatus(ctx, func(status client.Status) bool { return status.NeighborCount == 0 }))
	requireSuccess(t, stolen.Stop())

	c.rotate(stolen.Certificate.DeviceKey)
	requireSuccess(t, offline.Start(ctx))
	requireSuccess(t, offline.WaitForStatus(ctx, func(status client.Status) bool { return status.Generation == 2 && status.RevokedDeviceCount == 1 }))
	requireSuccess(t, stolen.Start(ctx))
	c.publishText("intake/14", "close")
	requireSuccess(t, offline.WaitForStatus(ctx, func(status client.Status) bool {
		return status.OrderCount == 1 && status.Counters.RefusedHandshakes > 0
	}))
	requireSuccess(t, stolen.CheckLog(ctx, nil))
}
