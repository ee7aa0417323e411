package process

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
			return !status.Recovering && len(status.Evidence.Awaited) == 0 && status.OrderCount == orderCount
		}))
	}
	runSpare(0)
	requireSuccess(t, spare.Stop())

	ctx := newContext(t, catchUpDeadline)
	_, err = predecessor.Client.OpenConsumer(ctx, "siren", client.ConsumerOptions{})
	requireSuccess(t, err)
	c.waitForStartDate(predecessor)
	command := c.publishSirenCommand()
	// Consumer.Next checks the order again after a slow request, and would return it unstarted if the fence below came first.
	var handout client.Delivery
	requireSuccess(t, predecessor.Client.Call(ctx, http.MethodPost, "/v1/consumers/siren/next?wait_s=60", nil, &handout))
	if handout.ID != command.ID.String() {
		t.Fatalf("the predecessor got order %q, expected the command %s", handout.ID, command.ID)
	}
	// The predecessor finds the spare's token in its first registration if the two overlap, or else in the one after the command.
	requireSuccess(t, predecessor.WaitForStatus(ctx, func(client.Status) bool {
		return strings.Contains(predecessor.ReadLogTail(), "a witness has a later token")
	}))
	requireSuccess(t, predecessor.WaitForStatus(ctx, func(status client.Status) bool {
		return len(status.Evidence.Awaited) == 0
	}))
	requireSuccess(t, predecessor.Stop())

	runSpare(1)
	consumer, err := spare.Client.OpenConsumer(ctx, "siren", client.ConsumerOptions{})
	requireSuccess(t, err)
	if delivery, isFound, err := consumer.PollNext(ctx, 5*time.Second); isFound || err != nil {
		t.Errorf("the spare got command %q, error %v, although its predecessor has run it", delivery.ID, err)
	}
	requireSuccess(t, spare.WaitForStatus(ctx, func(status client.Status) bool {
		return slices.ContainsFunc(status.Problems, func(problem client.Problem) bool { return problem.Code == client.ProblemOrderFenced })
	}))
}
