package daemon

import (
	"os"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// groupsFixture has a witness and a station of the fourth release, whose groups an order has changed. See write_test.go there.
const groupsFixture = "testdata/version4-groups/"

func startGroupsFixture(t *testing.T) (station, witness *testPeer) {
	witness = copyOriginal(t, groupsFixture+"witness").start()
	return copyOriginal(t, groupsFixture+"station", witness), witness
}

func TestDirectoryOfTheFourthReleaseOpensWholeAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	station, witness := startGroupsFixture(t)
	for _, p := range []*testPeer{witness, station.start()} {
		if count := p.store.LastSequence(); count != 9 || p.IsRecovering() {
			t.Errorf("%d entries, recovering %t, expected 9 and no recovery", count, p.IsRecovering())
		}
		for entry := range p.store.Entries(0) {
			_, err := p.store.Read(entry.Sequence)
			requireSuccess(t, err)
		}
	}
	const reports = "doser:skipped gate:overtaken"
	station.checkUpgradeOutcomes(map[string]upgradeOutcome{"plant": {"unread:1", reports}})
	station.stop()
	station.start().checkUpgradeOutcomes(map[string]upgradeOutcome{"plant": {"", reports}})

	// The earlier release has recorded neither the skip of "dose" nor the floor of "flush".
	template := *station.identity.Certificate
	template.Groups = []string{"south"}
	template.SetRevision(2)
	witness.storeOrders(network.SignOrder(record.Header{
		Subject: record.CertificateSubject, System: true, IssuedAt: witness.Now().UnixMilli(),
		TargetGroups: []string{record.FormatDeviceTarget(template.Name)},
	}, network.Enroll(template).Certificate.Encode()))
	station.waitForStatus("the new certificate", func(client.Status) bool {
		certificate, err := station.Directory.LoadCertificate()
		return err == nil && certificate.GetRevision() == 2
	})
	station.stop()
	if applied := station.start().drainConsumer("plant"); applied != "" {
		t.Errorf("applied %q after leaving a group, expected nothing", applied)
	}
}

func TestTokenOfTheFourthReleaseKeepsItsFloorsAfterAWipe(t *testing.T) {
	t.Parallel()
	station, _ := startGroupsFixture(t)
	requireSuccess(t, os.RemoveAll(station.Directory.StorePath()))
	station.start().waitForStatus("the recovery", func(status client.Status) bool { return status.OrderCount == 9 && !status.Recovering })
	_, err := station.consumers.Open("plant", client.ConsumerOptions{})
	requireSuccess(t, err)
	if applied := station.drainConsumer("plant"); applied != "raise:2 unread:2" {
		t.Errorf("applied %q, expected only the setpoints that no command has followed", applied)
	}
}
