package process

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

var oldHeadCount = flag.Int("old-heads", 40, "number of orders from before the retention window in the test of a handover")

// waitForApplied runs the coverage command for all peers but the offline station.
func (c *systemCluster) waitForApplied(path string) {
	c.t.Helper()
	online := new(roster.Roster)
	for _, peer := range slices.Concat(c.Peers[:7], c.stations[1:]) {
		requireSuccess(c.t, online.Put(roster.Device{Certificate: *peer.Certificate, Issued: peer.Certificate}))
	}
	runProgram(c.t, executable, "coverage", "--data", c.desk.Directory, "--roster", c.writeFile("online.csv", online.Encode()), "--wait", "--applied", path)
}

func (c *systemCluster) restartPeers(peers ...*localcluster.Peer) {
	for _, peer := range peers {
		peer.Kill()
		requireSuccess(c.t, peer.Start(newContext(c.t, liveDeadline)))
	}
}

// Only the old witnesses have the heads, since each targets the offline station alone.
func TestOldWitnessesHandOverTheirHeadsToTheListOfAGroupDespiteKills(t *testing.T) {
	t.Parallel()
	c := startSystemCluster(t, true)
	offline := c.stations[0]
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer tasks.Wait()
	defer cancel()
	c.startActuator(ctx, offline, &tasks)
	c.issueOrder(record.Header{}, offline)
	c.waitForHandouts(offline)
	c.waitForAcknowledgements(offline)
	requireSuccess(t, offline.Stop())
	for index := range *oldHeadCount {
		header := record.Header{
			Subject: fmt.Sprint("weir/", index), IssuedAt: time.Now().Add(-2 * orderset.Retention).UnixMilli(),
			TargetGroups: []string{record.FormatDeviceTarget(offline.Certificate.Name)},
		}
		order, publisher := c.Network.SignOrder(header, newRandomPayload(1+index%10*4000)), *c.oldWitnesses[index%3].Client
		publisher.SkipsConfirmation = true
		_, err := publisher.Publish(ctx, order.File.Armor())
		requireSuccess(t, err)
		c.mutex.Lock()
		c.expected[offline][order.ID.String()] = header
		c.mutex.Unlock()
	}

	startedAt := time.Now()
	path := c.publishSystemOrder(record.WitnessesSubject, c.formatNewWitnesses(), "--group", "north")
	c.restartPeers(c.newWitnesses[0], c.oldWitnesses[0])
	c.waitForApplied(path)
	t.Logf("%d heads were handed over after %v", *oldHeadCount, time.Since(startedAt))
	killPeers(slices.Concat(c.oldWitnesses, []*localcluster.Peer{c.desk, c.newWitnesses[1]})...)
	c.restartPeers(c.newWitnesses[0], c.newWitnesses[2], offline)
	c.waitForHandouts(offline)
	requireSuccess(t, offline.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
		hasReport := slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Code == client.ProblemSystemOrderUnapplied })
		return slices.Contains(status.Contacts, c.newWitnesses[0].Address) && !hasReport
	}))
}

// createDiskImage returns a function that restores the files of a stopped peer with their inodes, which no local check notices.
func createDiskImage(t *testing.T, directory string) (restoreImage func()) {
	listFiles := func() (paths []string) {
		requireSuccess(t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
			if err == nil && file.Type().IsRegular() {
				paths = append(paths, path)
			}
			return err
		}))
		return paths
	}
	paths, linkDirectory, contents := listFiles(), t.TempDir(), [][]byte{}
	for index, path := range paths {
		content, err := os.ReadFile(path)
		requireSuccess(t, errors.Join(err, os.Link(path, filepath.Join(linkDirectory, fmt.Sprint(index)))))
		contents = append(contents, content)
	}
	return func() {
		for _, path := range listFiles() {
			requireSuccess(t, os.Remove(path))
		}
		for index, path := range paths {
			requireSuccess(t, errors.Join(os.Rename(filepath.Join(linkDirectory, fmt.Sprint(index)), path), os.WriteFile(path, contents[index], 0o600)))
		}
	}
}

// The disk moves and runs the command while the old witnesses are down. Its image then reaches only those.
func TestOldWitnessesConfirmNoImageOfADiskThatHasMoved(t *testing.T) {
	t.Parallel()
	c := startSystemCluster(t, false)
	station := c.stations[0]
	var tasks sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer tasks.Wait()
	defer cancel()
	c.startActuator(ctx, station, &tasks)
	c.waitForAcknowledgements(station)
	requireSuccess(t, station.Stop())
	restoreImage := createDiskImage(t, station.Directory)
	c.waitForApplied(c.publishSystemOrder(record.WitnessesSubject, c.formatNewWitnesses()))
	c.issueOrder(record.Header{OneShot: true}, station)
	killPeers(c.oldWitnesses...)
	c.restartPeers(station)
	c.waitForHandouts(station)
	killPeers(slices.Concat(c.newWitnesses, c.stations[:1])...)
	restoreImage()
	c.restartPeers(slices.Concat(c.oldWitnesses, c.stations[:1])...)
	isRepeated := func() bool { return c.countHandouts(station) > 1 }
	requireSuccess(t, station.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool {
		return slices.Equal(status.Evidence.Awaited, []string{client.HeldConfirmation}) || isRepeated()
	}))
	c.restartPeers(c.newWitnesses...)
	waitUntil(t, "the report of the fenced command", func() bool {
		consumers, _ := station.Client.ListConsumers(ctx)
		return len(consumers) == 1 && consumers[0].FencedCount == 1 || isRepeated()
	})
	c.checkHandouts(nil)
}

func (c *systemCluster) countHandouts(station *localcluster.Peer) (count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, attempts := range c.attempts[station] {
		count += len(attempts)
	}
	return count
}

func killPeers(peers ...*localcluster.Peer) {
	for _, peer := range peers {
		peer.Kill()
	}
}
