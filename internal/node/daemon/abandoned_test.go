package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

func TestRemovalOfThePinsStatesRevivesNoAbandonedOrder(t *testing.T) {
	t.Parallel()
	misled, trueKeys := startPinnedPeer(t)
	misled.storeOrders(trueKeys.NewOrder("intake/14", credentials.Epoch, []byte("close")))
	for _, names := range [][]string{{"abandoned.state"}, {"abandoned.state", "fork.state"}, nil} {
		misled.stop()
		for _, name := range names {
			requireSuccess(t, os.Remove(filepath.Join(misled.Directory.StorePath(), "state", name)))
		}
		if orders := misled.start().readLog(); !orders[0].Superseded || !orders[1].Superseded || orders[2].Superseded {
			t.Errorf("without %q: log %+v, expected only the two false orders to be superseded", names, orders)
		}
	}
}
