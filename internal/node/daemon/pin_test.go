package daemon

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// startPinnedPeer returns a peer that delivered two orders from the far future on a false branch and was then
// pinned, and the keys of the true branch.
func startPinnedPeer(t *testing.T) (*testPeer, *credentials.Network) {
	falseKeys, falseRotation := network.Rotate(credentials.RotationOptions{Branch: "false"})
	trueKeys, _ := network.Rotate(credentials.RotationOptions{})
	misled := enrollPeer(t, 1).start()
	_, err := misled.Publish(t.Context(), falseRotation)
	requireSuccess(t, err)
	nextYear := credentials.Epoch + (365 * 24 * time.Hour).Milliseconds()
	misled.storeOrders(falseKeys.NewOrder("intake/14", nextYear, []byte("open")))
	misled.storeOrders(falseKeys.NewOrder("intake/15", nextYear, []byte("open")))
	requireSuccess(t, misled.PinChain(t.Context(), trueKeys.Chain))
	return misled, trueKeys
}

// Known failure: after a pin, a forged order from the far future still supersedes true orders, and makes the peer
// refuse them as too old.
func TestOrdersOfAnAbandonedBranchLoseTheirEffect(t *testing.T) {
	t.Parallel()
	misled, trueKeys := startPinnedPeer(t)
	checkFlags := func(stage string, orders []client.Order, expected ...bool) {
		var flags []bool
		for _, order := range orders {
			flags = append(flags, order.Superseded)
		}
		if !slices.Equal(flags, expected) {
			t.Errorf("%s: superseded flags %v, expected %v", stage, flags, expected)
		}
	}
	checkFlags("after the pin", misled.readLog(), true, true)
	misled.storeOrders(trueKeys.NewOrder("intake/14", credentials.Epoch, []byte("close")))
	checkFlags("after a true order", misled.readLog(), true, true, false)

	misled.stop()
	var offline []client.Order
	for order, err := range ReadOrdersOffline(misled.Directory, "") {
		requireSuccess(t, err)
		offline = append(offline, order)
	}
	checkFlags("offline", offline, true, true, false)
	misled.start().storeOrders(trueKeys.NewOrder("intake/15", credentials.Epoch, []byte("close")))
	checkFlags("after a restart", misled.readLog(), true, true, false, false)
}

// The manual's repair of a misled peer must keep the pinned chain.
func TestDeletingTheLogAfterAPinRemovesForgedOrders(t *testing.T) {
	t.Parallel()
	misled, trueKeys := startPinnedPeer(t)
	misled.stop()
	requireSuccess(t, os.RemoveAll(filepath.Join(misled.Directory.StorePath(), store.LogDirectoryName)))
	misled.start().storeOrders(trueKeys.NewOrder("intake/14", credentials.Epoch, []byte("close")))
	if orders := misled.readLog(); len(orders) != 1 || orders[0].Superseded || string(orders[0].Payload) != "close" {
		t.Errorf("log %+v, expected only the true order, not superseded", orders)
	}
}

func TestPinReplacesAnEnrolledChainOfTheAbandonedBranch(t *testing.T) {
	t.Parallel()
	falseKeys, _ := network.Rotate(credentials.RotationOptions{Branch: "false"})
	trueKeys, _ := network.Rotate(credentials.RotationOptions{})
	misled := enrollPeer(t, 1)
	requireSuccess(t, os.WriteFile(misled.Directory.ChainPath(), falseKeys.Chain.Armor(), 0o600))
	requireSuccess(t, misled.start().PinChain(t.Context(), trueKeys.Chain))
	enrolled, err := misled.Directory.LoadChain()
	if requireSuccess(t, err); enrolled.HeadHash() != trueKeys.Chain.HeadHash() {
		t.Errorf("enrolled head %s, expected %s", enrolled.HeadHash(), trueKeys.Chain.HeadHash())
	}
}
