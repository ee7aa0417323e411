package process

import (
	"os"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/courier"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (c *courierCluster) requireCollectFailure(t *testing.T, expectedMessage, path string) {
	t.Helper()
	requireFailure(t, expectedMessage, "courier", "collect", "--data", c.operator.Directory, "--roster", c.rosterPath, path)
}

func TestCarriedReceiptOfASlowClockIsNotReplacedByAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	c.publishFor("station-2", record.Header{Subject: "gate"}, nil)
	bundle := c.writeFile(c.operator, "1 order", "pack")
	c.switchTo(c.station)
	// A bundle from the future has the effect of a station's clock that is behind.
	packedAt := time.Now().Add(3 * time.Second)
	dateBundle := func(at time.Time) string {
		return editBundle(t, bundle, func(b *courier.Bundle) { b.PackedAt = client.NewTimestamp(at.UnixMilli()) })
	}
	earlier := c.writeFile(c.station, "1 order", "receipt", dateBundle(packedAt.Add(time.Millisecond)))
	c.station.Kill()
	requireSuccess(t, c.station.Start(newContext(t, liveDeadline)))
	later := c.writeFile(c.station, "1 order", "receipt", dateBundle(packedAt))
	c.switchTo(c.operator)
	waitUntil(t, "the time of the bundles", func() bool { return time.Since(packedAt) > 2*time.Millisecond })
	c.runCourier(c.operator, "the results of station-2", "collect", "--roster", c.rosterPath, later)
	c.requireCollectFailure(t, "the receipt is stale", earlier)
}

func TestRunningPageShowsTheCarriedResultOfAReplacedCommand(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	replacedID := c.publishFor("station-2", record.Header{Subject: "dose", OneShot: true}, []byte("first"))
	c.publishFor("station-2", record.Header{Subject: "dose", OneShot: true}, []byte("second"))
	bundle := c.writeFile(c.operator, "2 orders", "pack")
	c.switchTo(c.station)
	c.runCourier(c.station, "2 of 2 orders new", "apply", bundle)
	receipt := c.writeFile(c.station, "2 orders", "receipt", bundle)
	c.switchTo(c.operator)
	_, url := c.startDashboard(2, nil)
	page := openPage(t, url)
	page.waitForText(formatRowSelector("orders", replacedID), "1 unconfirmed")
	c.runCourier(c.operator, "the results of station-2", "collect", "--roster", c.rosterPath, receipt)
	page.waitForPattern(formatRowSelector("orders", replacedID), "1 (held|stored)")
}

func TestRevokedStationHasNoResultWhateverItHasSigned(t *testing.T) {
	t.Parallel()
	connected := startCluster(t, 2)
	c := &courierCluster{connected, connected.Peers[0], connected.Peers[1], connected.writeRoster(2, nil)}
	c.publishFor("station-2", record.Header{Subject: "gate"}, nil)
	bundle := c.writeFile(c.operator, "1 order", "pack")
	reportResult(t, c.station, client.ResultApplied, "")
	first, second := c.writeFile(c.station, "1 applied", "receipt", bundle), c.writeFile(c.station, "1 applied", "receipt", bundle)
	c.runCourier(c.operator, "the results of station-2", "collect", "--roster", c.rosterPath, first)
	c.publishFile(c.Network.Revoke(c.station.Certificate.DeviceKey), "--local")
	c.requireCollectFailure(t, "is revoked", second)
	for _, source := range []string{"--saved", "--survey"} {
		c.requireState(c.rosterPath, "gate .* revoked ", source, "--device", "station-2")
	}
}

func TestCourierDeliversNoOrderOfRemovedKeysOrWithARefusedSuccessor(t *testing.T) {
	t.Parallel()
	c := startCourierCluster(t)
	forged := c.Network.NewOrder("forged", time.Now().UnixMilli(), nil)
	fork, _ := c.Network.Rotate(credentials.RotationOptions{Branch: "false", Draft: record.RotationDraft{SealedOrders: credentials.ListSealEntries(forged)}})
	c.rotate()
	c.publishOrder(c.operator, c.Network.NewOrder("gate", time.Now().UnixMilli(), []byte("open")))
	c.publishFor("station-2", record.Header{Subject: "valve"}, nil)
	// The station's clock is an hour behind this order.
	successor := c.Network.SignOrder(record.Header{
		Subject: "gate", IssuedAt: time.Now().Add(time.Hour).UnixMilli(), TargetGroups: []string{record.FormatDeviceTarget("station-2")},
	}, []byte("close"))
	bundle := c.writeFile(c.operator, "2 orders", "pack")
	requireSuccess(t, os.WriteFile(datadir.Directory(c.station.Directory).ConfigPath(), []byte("clock.trusted = true"), 0o600))
	c.switchTo(c.station)
	requireRefusal := func(expectedMessage string, edit func(*courier.Bundle)) {
		t.Helper()
		requireFailure(t, expectedMessage, "courier", "apply", "--data", c.station.Directory, editBundle(t, bundle, edit))
		if status, err := c.station.Client.GetStatus(t.Context()); err != nil || status.OrderCount != 1 || status.ChainHead != c.Network.Chain.HeadHash().String() {
			t.Fatalf("after %q the station has %d orders and the head %s, error %v; expected only the valve's order", expectedMessage, status.OrderCount, status.ChainHead, err)
		}
	}
	requireRefusal("is issued in the future", func(b *courier.Bundle) { b.Orders = append(b.Orders, successor.File.Encode()) })
	requireRefusal("is not sealed", func(b *courier.Bundle) { b.Orders = [][]byte{forged.File.Encode()} })
	requireRefusal("another network or branch", func(b *courier.Bundle) {
		b.Authority, b.Orders = client.ChainImport{Chain: fork.Chain.Encode()}, [][]byte{forged.File.Encode()}
	})
}
