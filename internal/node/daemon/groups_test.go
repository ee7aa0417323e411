package daemon

import (
	"os"
	"testing"

	"marrowbasin.example/quorumcast/client"
)

func TestCurrentOrdersAreUnavailableUntilTheHeadsOfANewGroupArrive(t *testing.T) {
	t.Parallel()
	witness := enrollPeer(t, 1).start()
	station := enrollPeer(t, 2, witness).start()
	witness.storeOrders(newOrder("gate", 0, []byte("open")))
	station.waitForOrderCount(1)
	template := *station.identity.Certificate
	template.Groups = []string{"south"}
	station.stop()
	witness.Config.Listen = witness.listenAddress
	witness.stop()
	requireSuccess(t, os.WriteFile(station.Directory.CertificatePath(), network.Enroll(template).Certificate.Armor(), 0o600))
	if _, err := station.start().log.ReadCurrentOrders(nil); !client.HasCode(err, client.CodeUnavailable) {
		t.Errorf("error %v without the witness, expected %s", err, client.CodeUnavailable)
	}
	witness.start()
	station.waitForStatus("the heads of the new group", func(client.Status) bool {
		_, err := station.log.ReadCurrentOrders(nil)
		return err == nil
	})
}
