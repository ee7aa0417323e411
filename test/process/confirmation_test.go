package process

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func (c *cluster) wipePeer(peer *localcluster.Peer) {
	peer.Kill()
	requireSuccess(c.t, os.RemoveAll(datadir.Directory(peer.Directory).StorePath()))
}

// requirePublishStatus runs the publish command, and checks its exit status and the status of each order.
func (c *cluster) requirePublishStatus(peer *localcluster.Peer, expectedExitStatus int, expected client.PublishStatus, orders ...credentials.Order) {
	c.t.Helper()
	command := exec.Command(executable, "publish", "--json", "--data", peer.Directory)
	for _, order := range orders {
		command.Args = append(command.Args, c.writeRecordFile(order.File))
	}
	output, err := command.Output()
	if failure, isFailure := errors.AsType[*exec.ExitError](err); isFailure && len(failure.Stderr) == 0 {
		c.t.Errorf("publish failed without a message")
	}
	if command.ProcessState.ExitCode() != expectedExitStatus || strings.Count(string(output), fmt.Sprintf(`"status":%q`, expected)) != len(orders) {
		c.t.Fatalf("publish: %v, output %s, expected exit status %d and %d orders with status %s", err, output, expectedExitStatus, len(orders), expected)
	}
}

func TestConfirmedOrderSurvivesTheLossOfItsEntryPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	entry := c.Peers[4]
	for _, size := range []int{0, 1025, record.MaxPayloadSize} {
		order := c.newOrder(fmt.Sprint("intake/", size), newRandomPayload(size))
		c.requirePublishStatus(entry, 0, client.StatusConfirmed, order)
		c.wipePeer(entry)
		c.published = append(c.published, order)
		requireSuccess(t, entry.Start(newContext(t, liveDeadline)))
	}
	c.waitForConvergence(catchUpDeadline)
}

func TestIsolatedPeerReportsNoSuccessAndSpreadsLater(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		peerCount, exitStatus int
		status                client.PublishStatus
	}{{4, 3, client.StatusLocal}, {6, 4, client.StatusUnwitnessed}} {
		t.Run(string(test.status), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, test.peerCount)
			witnesses, entry := c.Peers[:3], c.Peers[3]
			requireSuccess(t, entry.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
				return status.NeighborCount >= min(test.peerCount-1, 4)
			}))
			for _, witness := range witnesses {
				witness.Kill()
			}
			c.published = []credentials.Order{c.newOrder("intake/14", nil), c.newOrder("intake/15", nil)}
			c.requirePublishStatus(entry, test.exitStatus, test.status, c.published...)
			for _, witness := range witnesses {
				requireSuccess(t, witness.Start(newContext(t, liveDeadline)))
			}
			c.requirePublishStatus(entry, 0, client.StatusConfirmed, c.published...)
			c.waitForConvergence(catchUpDeadline)
		})
	}
}

func TestSupersededOrExpiredOrderSpreadsWithAStatusOfItsOwn(t *testing.T) {
	t.Parallel()
	c, now := startCluster(t, 4), time.Now().UnixMilli()
	// The entry peer is not in the group, so its own flags say nothing.
	newOrder := func(subject string, issuedAt, expiresAt int64) credentials.Order {
		order := c.Network.SignOrder(record.Header{Subject: subject, IssuedAt: issuedAt, ExpiresAt: expiresAt, TargetGroups: []string{"intakes"}}, nil)
		c.published = append(c.published, order)
		return order
	}
	c.requirePublishStatus(c.Peers[3], 0, client.StatusConfirmed, newOrder("intake/14", now, 0))
	c.requirePublishStatus(c.Peers[3], 5, client.StatusSuperseded, newOrder("intake/14", now-1, 0))
	c.requirePublishStatus(c.Peers[3], 6, client.StatusExpired, newOrder("intake/15", now-60_000, now-30_000))
	c.waitForConvergence(liveDeadline)
}
