package daemon

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// TestWriteConsumersFixture compiles in package daemon of release 4abc533. It saves one station at five points of its life.
func TestWriteConsumersFixture(t *testing.T) {
	startTime, clock := time.Now(), credentials.Epoch+time.Hour.Milliseconds()
	start := func(p *testPeer, clock int64) *testPeer {
		p.Now, p.LossPercent = func() time.Time { return time.UnixMilli(clock).Add(time.Since(startTime)) }, 0
		p.Config.Listen = p.start().listenAddress
		return p
	}
	save := func(p *testPeer, name string) {
		_ = os.Remove(filepath.Join(p.Directory.StorePath(), "state", "addresses.state")) // Its ports will be foreign.
		_ = os.Remove(p.Directory.SocketPath())
		saveDataDirectory(p, filepath.Join(*fixtureOutput, name))
	}
	witness := start(enrollPeer(t, 1), 0) // Clocks in 1970 let the postdated order in.
	station := start(enrollPeer(t, 2, witness), 0)
	station.waitForOrderCount(0)
	witness.publishOrders(newOrder("gates/postdated", 365*24*time.Hour, []byte("postdated")))
	station.waitForOrderCount(1)
	station.stop()
	witness.stop()
	start(witness, clock)
	start(station, clock)
	for _, p := range []*testPeer{witness, station} {
		p.waitForStatus("the discount", func(status client.Status) bool { return status.WindowStart.UnixMilli() < credentials.Epoch })
	}
	orderCount, issuedAt := 1, credentials.Epoch
	publish := func(header record.Header, payload string) {
		issuedAt += 1000
		if header.IssuedAt == 0 {
			header.IssuedAt = issuedAt
		}
		witness.publishOrders(network.SignOrder(header, []byte(payload)))
		orderCount++
		station.waitForStatus(payload, func(status client.Status) bool { return status.OrderCount == uint64(orderCount) })
	}
	setpoint := func(subject, payload string) { publish(record.Header{Subject: subject}, payload) }
	command := func(subject, payload string) { publish(record.Header{Subject: subject, OneShot: true}, payload) }
	open := func(name string, options client.ConsumerOptions) {
		_, err := station.consumers.Open(name, options)
		requireSuccess(t, err)
	}
	// take acknowledges the order with payload, unless acknowledgement is nil.
	take := func(name, payload string, acknowledgement *client.Acknowledgement) {
		ctx, cancel := context.WithTimeout(t.Context(), liveDeadline)
		defer cancel()
		delivery, _, err := station.consumers.Next(ctx, name, 0)
		if err != nil || string(delivery.Payload) != payload {
			t.Fatalf("%s got %q, error %v, expected %q", name, delivery.Payload, err, payload)
		}
		if acknowledgement != nil {
			acknowledgement.ID = delivery.ID
			requireSuccess(t, station.consumers.Acknowledge(name, 0, *acknowledgement))
		}
	}
	applied := &client.Acknowledgement{Result: client.ResultApplied}

	open("gates", client.ConsumerOptions{Subjects: []string{"gates/*"}})
	take("gates", "postdated", applied)
	publish(record.Header{Subject: "gates/postdated", IssuedAt: station.Now().UnixMilli() + 1000}, "correction")
	take("gates", "correction", applied)

	open("removed", client.ConsumerOptions{Subjects: []string{"sirens/*"}})
	command("sirens/1", "sound")
	take("removed", "sound", applied)
	requireSuccess(t, station.consumers.Delete("removed"))

	setpoint("lights/1", "ignored")
	open("lights", client.ConsumerOptions{Subjects: []string{"lights/*"}, StartAtEnd: true})
	setpoint("lights/2", "lit")
	take("lights", "lit", applied)

	open("audit", client.ConsumerOptions{Subjects: []string{"pumps/*"}, IncludeSuperseded: true})
	open("pumps", client.ConsumerOptions{Subjects: []string{"pumps/*"}, RetryDelaySeconds: 3600})
	setpoint("pumps/applied", "superseded")
	setpoint("pumps/applied", "applied")
	take("pumps", "applied", applied)
	take("audit", "superseded", &client.Acknowledgement{})
	setpoint("pumps/forwarded", "forwarded")
	take("pumps", "forwarded", &client.Acknowledgement{})
	setpoint("pumps/failed", "failed")
	take("pumps", "failed", &client.Acknowledgement{Result: client.ResultFailed, Reason: "torque limit"})
	setpoint("pumps/retried", "retried")
	take("pumps", "retried", &client.Acknowledgement{Result: client.ResultFailed, Reason: "bus timeout", Retry: true})
	setpoint("pumps/stopped", "run")
	take("pumps", "run", applied)
	command("pumps/stopped", "stop")
	take("pumps", "stop", applied)
	setpoint("pumps/outstanding", "outstanding")
	take("pumps", "outstanding", nil)
	setpoint("pumps/unread", "unread")
	publish(record.Header{Subject: "pumps/other", TargetGroups: []string{"south"}}, "untargeted")

	open("dosing", client.ConsumerOptions{Subjects: []string{"dosing/*"}, OneShotRetry: client.OneShotRetryNever})
	command("dosing/applied", "dose-1")
	take("dosing", "dose-1", applied)
	publish(record.Header{Subject: "dosing/skipped", OneShot: true, ExpiresAt: issuedAt + 60_000}, "dose-2")
	command("dosing/outstanding", "dose-3")
	take("dosing", "dose-3", nil)
	command("dosing/unread", "dose-4")

	// The last acknowledgement of "pumps" has reserved its next handout, so a kill leaves no other record of that.
	setpoint("lights/3", "reserved")
	take("lights", "reserved", nil)
	time.Sleep(5 * time.Second) // The counter reaches the witness.
	save(station, "killed")
	station.stop()
	save(station, "stopped")
	witness.stop()
	save(witness, "witness")

	// A copy over the store starts a recovery, which no witness answers at first.
	storePath, backupPath := station.Directory.StorePath(), t.TempDir()
	requireSuccess(t, os.CopyFS(backupPath, os.DirFS(storePath)))
	requireSuccess(t, os.RemoveAll(storePath))
	requireSuccess(t, os.CopyFS(storePath, os.DirFS(backupPath)))
	start(station, clock)
	time.Sleep(3 * time.Second)
	if station.stop(); !station.IsRecovering() {
		t.Fatal("the station is not recovering")
	}
	save(station, "recovering")
	start(witness, clock)
	start(station, clock).waitForStatus("the end of the recovery", func(status client.Status) bool { return !status.Recovering })
	station.stop()
	save(station, "recovered")
}
