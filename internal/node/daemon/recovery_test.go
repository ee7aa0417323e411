package daemon

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
)

func TestOpenFenceNamesMissingWitnessUntilOperatorClosesIt(t *testing.T) {
	t.Parallel()
	silent, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer func() { requireSuccess(t, silent.Close()) }()
	relay := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, relay)
	station.Config.Bootstrap = append(station.Config.Bootstrap, silent.LocalAddr().String())
	station.start().waitForOrderCount(0) // A device that has never run needs only one answer.
	relay.storeOrders(newOrder("siren", 0, nil))
	station.waitForOrderCount(1)
	station.stop()
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))

	station.start().waitForStatus("the answer of one witness", func(status client.Status) bool {
		return status.OrderCount == 1 && hasProblem(status, client.ProblemFenceOpen) && !status.Synchronized &&
			strings.Contains(status.Problems[0].Message, "witnesses "+silent.LocalAddr().String()+";")
	})
	station.waitForStatus("the date of the fence", func(status client.Status) bool {
		return !status.Evidence.FenceTime.IsZero() && status.Evidence.FenceTime.Before(time.Now())
	})
	relay.storeOrders(network.NewOrder("horn", time.Now().UnixMilli(), nil))
	if err := station.client.Call(t.Context(), "GET", "/v1/current", nil, nil); !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "recovering") {
		t.Errorf("current orders: error %v, expected a refusal that names the recovery", err)
	}
	snapshot, err := OpenSnapshot(station.Directory)
	requireSuccess(t, err)
	if snapshot.Close(); !snapshot.IsRecovering() {
		t.Error("the data directory does not show the recovery")
	}

	_, err = station.client.CloseSnapshot(t.Context())
	requireSuccess(t, err)
	station.waitForOrderCount(2)
	station.stop()
	if orders := station.start().readLog(); !orders[0].Recovered || orders[1].Recovered || station.IsRecovering() {
		t.Errorf("orders %+v, recovering %t, expected only the first recovered, and no recovery", orders, station.IsRecovering())
	}
}
