package process

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// followLog collects, as an application would, the first orderCount entries of
// a log, across any number of restarts.
func followLog(t *testing.T, peer *localcluster.Peer, orderCount int) (waitForCursors func() []string) {
	var cursors []string
	var follower sync.WaitGroup
	follower.Go(func() {
		for order, err := range peer.Client.FollowOrders(newContext(t, 2*catchUpDeadline), "") {
			if cursors = append(cursors, order.Cursor); err != nil || len(cursors) == orderCount {
				return
			}
		}
	})
	return func() []string {
		follower.Wait()
		return cursors
	}
}

func listCursors(orders []client.Order) (cursors []string) {
	for _, order := range orders {
		cursors = append(cursors, order.Cursor)
	}
	return cursors
}

func TestKillsDuringBurstNeitherLoseNorRepeatOrders(t *testing.T) {
	t.Parallel()
	const peerCount, orderCount = 8, 100
	c := startCluster(t, peerCount)
	ctx := newContext(t, catchUpDeadline)
	var followers []func() []string
	for _, peer := range c.Peers {
		followers = append(followers, followLog(t, peer, orderCount))
	}

	burstEnded := make(chan struct{})
	var killer sync.WaitGroup
	killCount := 0
	killer.Go(func() {
		for {
			select {
			case <-burstEnded:
				return
			case <-time.After(rand.N(200 * time.Millisecond)):
			}
			faultyPeer := c.Peers[rand.N(peerCount)]
			faultyPeer.Kill()
			killCount++
			time.Sleep(rand.N(100 * time.Millisecond))
			if err := faultyPeer.Start(ctx); err != nil {
				t.Error(err)
			}
		}
	})
	for index := range orderCount {
		sizes := []int{0, 40, 256, record.MaxInlinePayloadSize + 1, 8000, record.MaxPayloadSize}
		order := c.newOrder(fmt.Sprint("valve/", index%7), newRandomPayload(sizes[index%len(sizes)]))
		// Like an operator, try another peer until one confirms.
		for ctx.Err() == nil {
			if _, err := c.Peers[rand.N(peerCount)].Client.Publish(ctx, order.File.Armor()); err == nil {
				break
			}
		}
		c.published = append(c.published, order)
		time.Sleep(30 * time.Millisecond)
	}
	close(burstEnded)
	killer.Wait()
	t.Logf("%d kills during %d orders", killCount, orderCount)

	c.waitForConvergence(catchUpDeadline)
	for index, peer := range c.Peers {
		if followed, final := followers[index](), listCursors(readLog(t, peer)); !reflect.DeepEqual(followed, final) {
			t.Errorf("%s: a follower was handed %v, but the log ends as %v", peer.Certificate.Name, followed, final)
		}
	}
}

// A peer that restarts at once still has links at its neighbors, which may take
// its new handshake for a duplicate and keep sending into the dead link.
func TestRestartedPeerReplacesItsOldLinks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	faultyPeer := c.Peers[3]
	var slowest time.Duration
	roundCount := 50
	if testing.Short() {
		roundCount = 10
	}
	for round := range roundCount {
		faultyPeer.Kill()
		if round%2 == 1 {
			host, _, _ := strings.Cut(faultyPeer.Address, ":")
			faultyPeer.Address = host + ":0" // As behind a NAT that assigns a new port.
		}
		ctx, startTime := newContext(t, liveDeadline), time.Now()
		requireSuccess(t, faultyPeer.Start(ctx))
		c.publishText("intake/14", fmt.Sprint("round ", round))
		requireSuccess(t, faultyPeer.WaitForStatus(ctx, func(status client.Status) bool { return status.OrderCount == uint64(round+1) }))
		slowest = max(slowest, time.Since(startTime))
	}
	t.Logf("slowest round: %s", slowest)
	c.waitForConvergence(liveDeadline)
	for _, peer := range c.Peers[:3] {
		status, err := peer.Client.GetStatus(t.Context())
		if requireSuccess(t, err); len(status.Neighbors) > 3 || status.Counters.Bans > 0 {
			t.Errorf("%s has neighbors %v and %d bans, expected at most 3 and none", peer.Certificate.Name, status.Neighbors, status.Counters.Bans)
		}
	}
}

// corruptPayload inverts one byte of payload wherever the peer's log stores it.
func corruptPayload(t *testing.T, peer *localcluster.Peer, payload []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(datadir.Directory(peer.Directory).StorePath(), "log", "*"))
	requireSuccess(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(t, err)
		if offset := bytes.Index(content, payload); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			requireSuccess(t, err)
			_, err = file.WriteAt([]byte{^payload[0]}, int64(offset))
			requireSuccess(t, err)
			requireSuccess(t, file.Close())
			return
		}
	}
	t.Fatalf("no file of %s holds the payload", peer.Certificate.Name)
}

func TestCorruptionIsReportedAndRepairedWithoutSecondDelivery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	orders := map[string]credentials.Order{}
	for index := range 12 {
		order := c.newOrder(fmt.Sprint("valve/", index), newRandomPayload([]int{200, 20000}[index%2]))
		c.publishOrder(c.Peers[0], order)
		orders[order.ID.String()] = order
	}
	c.waitForConvergence(liveDeadline)
	faultyPeer, ctx := c.Peers[2], newContext(t, catchUpDeadline)
	original := readLog(t, faultyPeer)

	// Damage while the peer is down, with no neighbor to repair it at first.
	for _, peer := range c.Peers {
		requireSuccess(t, peer.Stop())
	}
	corruptPayload(t, faultyPeer, original[4].Payload)
	corruptPayload(t, faultyPeer, original[7].Payload)
	corruptPayload(t, faultyPeer, original[8].Payload)
	requireSuccess(t, faultyPeer.Start(ctx))
	requireSuccess(t, faultyPeer.WaitForStatus(ctx, func(status client.Status) bool { return status.Storage.DamagedCount == 3 && !status.Healthy }))
	if output := runProgram(t, executable, "status", "--data", faultyPeer.Directory); !strings.Contains(output, "3 log entries are damaged") {
		t.Errorf("status does not report the damage:\n%s", output)
	}
	if entry := readLog(t, faultyPeer)[4]; entry.Unavailable != client.PayloadDamaged || entry.Payload != nil {
		t.Errorf("damaged entry has unavailable %q and %d payload bytes", entry.Unavailable, len(entry.Payload))
	}
	// Publishing the order again repairs its entry, and is no new delivery. The other two are left to neighbors.
	faultyPeer.Client.SkipsConfirmation = true
	if result, err := faultyPeer.Client.Publish(ctx, orders[original[8].ID].File.Armor()); err != nil || !result.Duplicate {
		t.Errorf("result %+v and error %v for a damaged order, expected a duplicate", result, err)
	}
	requireSuccess(t, c.Peers[0].Start(ctx))
	requireSuccess(t, c.Peers[1].Start(ctx))
	c.waitForConvergence(catchUpDeadline)

	// Damage under a running peer, which a read discovers.
	corruptPayload(t, faultyPeer, original[2].Payload)
	readLog(t, faultyPeer)
	c.waitForConvergence(catchUpDeadline)
	if repaired := readLog(t, faultyPeer); !reflect.DeepEqual(repaired, original) {
		t.Errorf("cursors after the repair %v, expected the same entries as %v", listCursors(repaired), listCursors(original))
	}
}
