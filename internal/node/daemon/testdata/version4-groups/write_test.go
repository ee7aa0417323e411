// This test wrote the directories beside it. It runs in internal/node/daemon of commit 29166018, with -write-fixture.
package daemon

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestWriteGroupsFixture(t *testing.T) {
	startTime := time.Now()
	getTime := func() time.Time { return time.UnixMilli(credentials.Epoch).Add(time.Since(startTime)) }
	witness := enrollPeer(t, 1)
	witness.Now, witness.LossPercent = getTime, 0
	witness.start()
	enroll := func(revision uint64, groups ...string) credentials.Device {
		template := record.Certificate{Serial: 3, Name: "station", Groups: groups, Link: witness.identity.Certificate.Link}
		template.SetRevision(revision)
		return network.Enroll(template)
	}
	station, device := enrollPeer(t, 3, witness), enroll(0, "north", "west")
	station.Directory, station.Now, station.LossPercent = datadir.Directory(filepath.Join(t.TempDir(), "peer")), getTime, 0
	identity := datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: network.Chain, IsNeverRun: true}
	requireSuccess(t, station.Directory.InstallUnsynced(identity, nil))
	station.start().waitForOrderCount(0)
	_, err := station.consumers.Open("plant", client.ConsumerOptions{})
	requireSuccess(t, err)
	orderCount := uint64(0)
	publish := func(header record.Header, payload string, groups ...string) {
		time.Sleep(time.Second)
		header.IssuedAt, header.TargetGroups = getTime().UnixMilli(), groups
		witness.storeOrders(network.SignOrder(header, []byte(payload)))
		orderCount++
		station.waitForStatus("the order", func(status client.Status) bool { return status.OrderCount == orderCount })
	}
	requireApplied := func(expected string) {
		if applied := station.drainConsumer("plant"); applied != expected {
			t.Fatalf("applied %q, expected %q", applied, expected)
		}
	}
	publish(record.Header{Subject: "gate"}, "open")
	publish(record.Header{Subject: "gate", OneShot: true}, "close", "north")
	publish(record.Header{Subject: "valve"}, "auto")
	publish(record.Header{Subject: "valve", OneShot: true}, "flush", "west")
	publish(record.Header{Subject: "weir"}, "raise", "south")
	requireApplied("auto:1 close:1 flush:1 open:1")
	certificate := enroll(1, "south", "west").Certificate
	publish(record.Header{Subject: record.CertificateSubject, System: true}, string(certificate.Encode()), record.FormatDeviceTarget("station"))
	station.waitForStatus("the new groups", func(client.Status) bool {
		certificate, err := station.Directory.LoadCertificate()
		return err == nil && certificate.GetRevision() == 1
	})
	time.Sleep(3 * time.Second)
	requireApplied("raise:2")
	publish(record.Header{Subject: "doser", OneShot: true}, "dose")
	publish(record.Header{Subject: "doser", Tombstone: true}, "", "west")
	requireApplied("")
	publish(record.Header{Subject: "pump"}, "unread")
	time.Sleep(10 * time.Second) // The token with the floor of "gate" is registered after a delay.
	station.stop()
	witness.stop()
	for name, p := range map[string]*testPeer{"station": station, "witness": witness} {
		_ = os.Remove(filepath.Join(string(p.Directory), "addresses")) // Its ports will be foreign.
		saveDataDirectory(p, filepath.Join(*fixtureOutput, name))
	}
}
