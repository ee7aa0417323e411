package process

import (
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

func TestSpareThatRanBeforeTheSwapTakesNoCommandOfItsPredecessorAsNew(t *testing.T) {
	t.Parallel()
	c, directory := startCluster(t, 3), filepath.Join(t.TempDir(), "spare")
	predecessor := c.Peers[2]
	key, err := datadir.Directory(directory).EnsureDeviceKey()
	requireSuccess(t, err)
	template := *predecessor.Certificate
	template.SetKeys(key)
	certificate, err := c.Network.Chain.IssueCertificate(template, c.Network.EnrollmentKey.Signer)
	requireSuccess(t, err)
	requireSuccess(t, datadir.Directory(directory).Install(datadir.Identity{DeviceKey: key, Certificate: certificate, Chain: c.Network.Chain}, []string{c.Peers[0].Address}))
	spare := localcluster.NewPeer(certificate, directory, "127.0.0.1:0", executable, "run", "--data", directory)
	defer spare.Kill()
	runSpare := func(orderCount uint64) {
		requireSuccess(t, spare.Start(newContext(t, liveDeadline)))
		requireSuccess(t, spare.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
			return !status.Recovering && status.OrderCount == orderCount
		}))
	}
	runSpare(0)
	requireSuccess(t, spare.Stop())

	c.publishSirenCommand()
	c.waitForConvergence(liveDeadline)
	requireSuccess(t, predecessor.Stop())
	runSpare(1)
	order, err := spare.Client.GetOrder(t.Context(), c.published[0].ID.String())
	requireSuccess(t, err)
	if !order.Recovered {
		t.Errorf("the spare takes command %s for a new one, although its predecessor had it", order.ID)
	}
}
