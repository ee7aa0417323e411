package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// recoveredFixture holds the two data directories of TestWriteRecoveredFixture, as the release with epochs wrote them.
const recoveredFixture = "testdata/version2-recovered"

// actuatorName is the consumer of openConsumer.
const actuatorName = "actuator"

// newCommand returns a command that is issued now, and after the latest fence of p.
func (p *testPeer) newCommand(subject, payload string) credentials.Order {
	p.t.Helper()
	p.waitForStatus("the date of the fence", func(status client.Status) bool {
		return !status.Evidence.FenceTime.IsZero() && p.options.Now().After(status.Evidence.FenceTime.Time)
	})
	return network.SignOrder(record.Header{Subject: subject, IssuedAt: p.options.Now().UnixMilli(), OneShot: true}, []byte(payload))
}

func (p *testPeer) newDoseCommand(number int) credentials.Order {
	return p.newCommand(fmt.Sprint("dosing/", number), fmt.Sprint("dose-", number))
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
	witness.publishOrders(station.newDoseCommand(1))
	station.applyOrders(1)
	station.stop()
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))
	station.start().waitForOrderCount(1)
	station.openConsumer()
	witness.publishOrders(station.newDoseCommand(2), station.newDoseCommand(3))
	station.applyOrders(1)
	station.takeOrder()
	witness.publishOrders(station.newDoseCommand(4))
	for name, p := range map[string]*testPeer{"station": station, "witness": witness} {
		p.stop()
		requireSuccess(t, os.RemoveAll(filepath.Join(p.Directory.StorePath(), "state", "addresses.state"))) // Its ports will be foreign.
		saveDataDirectory(p, filepath.Join(*fixtureOutput, name))
	}
}

// The commands that were outstanding or unread at the upgrade are reported instead.
func TestUpgradeAfterARecoveryRepeatsNoCommandAndSkipsNoneSilently(t *testing.T) {
	t.Parallel()
	for _, fixture := range []string{recoveredFixture, "testdata/version3-recovered"} {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			t.Parallel()
			witness := copyOriginal(t, fixture+"/witness").start()
			station := copyOriginal(t, fixture+"/station", witness).start()
			for _, p := range []*testPeer{witness, station} {
				if status := p.GetStatus(); status.Recovering || status.OrderCount != 4 {
					t.Fatalf("status %+v, expected 4 orders and no recovery", status)
				}
			}
			station.checkUpgradeOutcomes(map[string]upgradeOutcome{actuatorName: {"", "dosing/1:skipped dosing/3:failed dosing/4:fenced"}})
			station.stop()
			witness.storeOrders(station.start().newDoseCommand(5))
			if applied := station.applyOrders(1); applied[0] != "dose-5:1" {
				t.Errorf("the consumer got %q, expected dose-5:1", applied)
			}
		})
	}
}
