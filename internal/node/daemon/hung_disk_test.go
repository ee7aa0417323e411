package daemon

import (
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestPeerWhoseSyncsHangAcceptsOrdersOfANewGenerationForRelaying(t *testing.T) {
	t.Parallel()
	var gate sync.RWMutex
	center := enrollPeer(t, 1).start()
	gateway := enrollPeer(t, 2, center)
	gateway.DiskStallTimeout = 50 * time.Millisecond
	gateway.FileSystem = &hookedFileSystem{beforeSync: func() error {
		gate.RLock()
		defer gate.RUnlock()
		return nil
	}}
	gateway.start().waitForOrderCount(0)
	gate.Lock()
	unlock := sync.OnceFunc(gate.Unlock)
	defer unlock()
	keys, rotation := network.Rotate(credentials.RotationOptions{})
	_, err := center.Publish(t.Context(), rotation)
	requireSuccess(t, err)
	center.storeOrders(keys.NewOrder("intake/14", credentials.Epoch, []byte("close")))
	gateway.waitForStatus("the order in memory", func(status client.Status) bool {
		return status.Storage.UnwrittenCount == 1 && status.OrderCount == 0 && status.Generation == 1
	})
	unlock()
	gateway.waitForStatus("the delivery", func(status client.Status) bool { return status.OrderCount == 1 && status.Generation == 2 })
}
