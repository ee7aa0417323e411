package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// recoveredFixture holds the two data directories of TestWriteRecoveredFixture, as the release with epochs wrote them.
const recoveredFixture = "testdata/version2-recovered"

// actuatorName is the consumer of openConsumer.
const actuatorName = "actuator"

func newDoseCommand(number int) credentials.Order {
	header := record.Header{Subject: fmt.Sprint("dosing/", number), IssuedAt: credentials.Epoch + int64(number), OneShot: true}
	return network.SignOrder(header, fmt.Append(nil, "dose-", number))
}

// takeOrder waits for the next order of the consumer.
func (p *testPeer) takeOrder() client.Delivery {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.t.Context(), liveDeadline)
	defer cancel()
	delivery, isFound, err := p.consumers.Next(ctx, actuatorName, 0)
	if err != nil || !isFound {
		p.t.Fatalf("consumer %s got no order within %s: error %v, status %+v", actuatorName, liveDeadline, err, p.GetStatus())
	}
	return delivery
}

// applyOrders acknowledges the next count orders of the consumer, and returns each as "PAYLOAD:ATTEMPT".
func (p *testPeer) applyOrders(count int) (applied []string) {
	p.t.Helper()
	for range count {
		delivery := p.takeOrder()
		requireSuccess(p.t, p.consumers.Acknowledge(actuatorName, 0, client.Acknowledgement{ID: delivery.ID, Result: client.ResultApplied}))
		applied = append(applied, fmt.Sprintf("%.16s:%d", delivery.Payload, delivery.Attempt))
	}
	return applied
}

func (p *testPeer) openConsumer() {
	p.t.Helper()
	_, err := p.consumers.Open(actuatorName, client.ConsumerOptions{})
	requireSuccess(p.t, err)
}

// TestWriteRecoveredFixture saves a station that ran dose-1, lost its log and recovered. It has since run dose-2,
// has dose-3 outstanding, and has not read dose-4.
func TestWriteRecoveredFixture(t *testing.T) {
	if *fixtureOutput == "" {
		t.Skip("needs -write-fixture")
	}
	witness := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, witness).start()
	station.waitForOrderCount(0)
	station.openConsumer()
	witness.publishOrders(newDoseCommand(1))
	station.applyOrders(1)
	station.stop()
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))
	station.start().waitForOrderCount(1)
	station.openConsumer()
	witness.publishOrders(newDoseCommand(2), newDoseCommand(3))
	station.applyOrders(1)
	station.takeOrder()
	witness.publishOrders(newDoseCommand(4))
	for name, p := range map[string]*testPeer{"station": station, "witness": witness} {
		p.stop()
		requireSuccess(t, os.RemoveAll(filepath.Join(p.Directory.StorePath(), "state", "addresses.state"))) // Its ports will be foreign.
		saveDataDirectory(p, filepath.Join(*fixtureOutput, name))
	}
}

func TestUpgradeAfterARecoveryRepeatsAndSkipsNoCommand(t *testing.T) {
	t.Parallel()
	startOriginal := func(name string, bootstrap ...string) *testPeer {
		fixtureDirectory, directory := filepath.Join(recoveredFixture, name), filepath.Join(t.TempDir(), name)
		requireSuccess(t, os.CopyFS(directory, os.DirFS(fixtureDirectory)))
		p := &testPeer{t: t, client: client.New(directory)}
		p.Options = Options{Directory: datadir.Directory(directory), Config: datadir.DefaultConfig()}
		p.FileSystem, p.Config.Listen, p.Config.Bootstrap = newOriginalFileSystem(t, fixtureDirectory, directory), selectListenAddress(t), bootstrap
		t.Cleanup(p.stop)
		if status := p.start().GetStatus(); status.Recovering || status.OrderCount != 4 {
			t.Fatalf("%s: status %+v, expected 4 orders and no recovery", name, status)
		}
		return p
	}
	witness := startOriginal("witness")
	station := startOriginal("station", witness.listenAddress)
	applied := station.applyOrders(2)
	station.stop()
	station.start()
	witness.storeOrders(newDoseCommand(5))
	applied = append(applied, station.applyOrders(1)...)
	if expected := []string{"dose-3:2", "dose-4:1", "dose-5:1"}; !slices.Equal(applied, expected) {
		t.Errorf("the consumer got %q, expected %q", applied, expected)
	}
	for _, order := range station.readLog() {
		if order.Recovered != (order.Sequence == 1) || order.Unavailable != "" {
			t.Errorf("entry %+v, expected its payload, and only the first entry to be recovered", order)
		}
	}
}
