package process

import (
	"bytes"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// requireCoverage runs the command at the first peer, with the roster of writeRoster. It may be called from any goroutine.
func (c *cluster) requireCoverage(expectedStatus int, expectedPattern string, arguments ...string) {
	c.t.Helper()
	directory := c.Peers[0].Directory
	command := exec.CommandContext(newContext(c.t, 2*catchUpDeadline), executable,
		append([]string{"coverage", "--data", directory, "--roster", filepath.Join(directory, "roster.csv")}, arguments...)...)
	output, _ := command.CombinedOutput()
	if status := command.ProcessState.ExitCode(); status != expectedStatus || !regexp.MustCompile(expectedPattern).Match(bytes.Join(bytes.Fields(output), []byte(" "))) {
		c.t.Errorf("coverage %q has exit status %d, expected %d and %q:\n%s", arguments, status, expectedStatus, expectedPattern, output)
	}
}

// publishToStation publishes an order for the peer with peerIndex, issued now.
func (c *cluster) publishToStation(peerIndex int, header record.Header) credentials.Order {
	c.t.Helper()
	if header.OneShot {
		c.waitForStartDate(c.Peers[peerIndex])
	}
	header.IssuedAt, header.TargetGroups = time.Now().UnixMilli(), []string{record.FormatDeviceTarget(c.Peers[peerIndex].Certificate.Name)}
	return c.publishOrder(c.Peers[0], c.Network.SignOrder(header, nil))
}

const silentResultPattern = `reported applied at 20\d\d-\d\d-\d\d \d\d:\d\d:\d\d UTC, not answering now`

func TestCoverageKeepsTheResultOfAStationThatWentOffline(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.writeRoster(4, nil)
	station := c.Peers[3]
	id := c.publishToStation(3, record.Header{Subject: "dose", OneShot: true}).ID.String()
	reportResult(t, station, client.ResultApplied, "")
	c.requireCoverage(0, "1 applied", "--applied", "--targeted", id)

	requireSuccess(t, station.Stop())
	c.restartFirstPeer()
	c.requireCoverage(3, "station-4 4 west applied unknown "+silentResultPattern, "--applied", "--targeted", "--timeout", "2s", id)
	c.requireCoverage(0, `"silent": true, "earlier_receipt_at": "20`, "--json", "--targeted", "--timeout", "1s", id)

	requireSuccess(t, station.Start(newContext(t, liveDeadline)))
	c.requireCoverage(0, "station-4 4 west applied 1 (ALARM|REGION)", "--applied", "--targeted", id)
	c.wipePeer(station)
	requireSuccess(t, station.Start(newContext(t, liveDeadline)))
	c.requireCoverage(1, "uncertain 1 .*fenced.* NOTE fenced, but may have run: .*Check the equipment", "--wait", "--targeted", id)
	requireSuccess(t, station.Stop())
	c.requireCoverage(1, `uncertain \(fenced, but may have run: record lost\) at 20.*, not answering now`, "--wait", "--targeted", "--timeout", "1s", id)
}

func TestCoverageIsNeverRefusedBesideTheDashboard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	_, url := c.startDashboard(4, func(station *record.Certificate) { station.Name = "silent" })
	page, archive := openPage(t, url), filepath.Join(t.TempDir(), "archive")
	var commands sync.WaitGroup
	for index := range 2 * survey.StartBurst {
		subject, station := fmt.Sprint("gate/", index), 1+index%2
		id := c.publishToStation(station, record.Header{Subject: subject}).ID.String()
		result, expectedStatus := client.ResultApplied, 0
		if index == 9 { // A merged survey must give this failure to this caller alone.
			result, expectedStatus = client.ResultFailed, 1
		}
		ctx := newContext(t, liveDeadline)
		consumer, err := c.Peers[station].Client.OpenConsumer(ctx, fmt.Sprint("valve-", index), client.ConsumerOptions{Subjects: []string{subject}})
		requireSuccess(t, err)
		_, err = consumer.Next(ctx)
		requireSuccess(t, err)
		requireSuccess(t, consumer.Acknowledge(ctx, client.Acknowledgement{ID: id, Result: result}))
		commands.Go(func() {
			c.requireCoverage(expectedStatus, fmt.Sprintf(`%q, after [\d.]+ s: 1 stations, .*1 %s`, subject, result), "--applied", "--targeted", "--archive", archive, id)
		})
	}
	commands.Wait()
	page.waitForText("#order-count", "12 orders")
	network := regexp.MustCompile(`--network (\w{64})`).FindStringSubmatch(runProgram(t, executable, "audit", "export", "--data", c.Peers[0].Directory, "--out", archive))
	if output := runProgram(t, executable, "audit", "verify", "--network", network[1], archive); !strings.Contains(output, "0 applied, 1 failed") {
		t.Errorf("the archive of the merged surveys lacks the failure:\n%s", output)
	}
}

func TestCoverageWithoutASurveyHasItsOwnExitStatus(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.writeRoster(3, func(station *record.Certificate) { station.Name = "silent" })
	id := c.publishText("gate", "close").ID.String()
	for expected, arguments := range map[string][]string{
		"unknown flag": {"--no-such-flag", id}, "requires at least 1": {"--wait"}, "none of the others": {"--csv", "--json", id},
		"neither an order ID": {"--wait", "flod.qc"}, "--unknown-order": {"--wait", "0123456789"},
	} {
		c.requireCoverage(2, expected, arguments...)
	}
	var command sync.WaitGroup
	command.Go(func() { c.requireCoverage(2, "INCOMPLETE: the survey broke off", "--wait", id) })
	waitUntil(t, "a saved result", func() bool {
		saved, err := c.Peers[0].Client.ListSavedResults(t.Context(), []string{id})
		return err == nil && len(saved.Groups) > 0
	})
	requireSuccess(t, c.Peers[0].Stop())
	command.Wait()
	c.requireCoverage(2, "not reachable", "--wait", id)
}

func TestCoverageWithAppliedWaitsForTheResultOfEveryConsumer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.writeRoster(2, nil)
	ctx := newContext(t, catchUpDeadline)
	forwarder, err := c.Peers[1].Client.OpenConsumer(ctx, "forwarder", client.ConsumerOptions{AwaitsResult: true})
	requireSuccess(t, err)
	id := c.publishToStation(1, record.Header{Subject: "gate"}).ID.String()
	_, err = forwarder.Next(ctx)
	requireSuccess(t, err)
	requireSuccess(t, forwarder.Acknowledge(ctx, client.Acknowledgement{ID: id}))
	reportResult(t, c.Peers[1], client.ResultApplied, "")
	c.requireCoverage(1, "stored 1 .*acknowledged without a result", "--applied", "--targeted", "--timeout", "3s", id)
	requireSuccess(t, c.Peers[1].Client.ReportResult(ctx, "forwarder", client.Acknowledgement{ID: id, Result: client.ResultApplied}))
	c.requireCoverage(0, "1 applied", "--applied", "--targeted", id)
}

func TestCoverageOfACancelledCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.writeRoster(2, nil)
	_, err := c.Peers[1].Client.OpenConsumer(newContext(t, liveDeadline), "valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	command := c.publishToStation(1, record.Header{Subject: "dose", OneShot: true}).ID.String()
	tombstone := c.publishToStation(1, record.Header{Subject: "dose", Tombstone: true, Version: time.Now().Add(time.Second).UnixMilli()}).ID.String()
	c.requireCoverage(0, `0 failed, 1 cancelled$`, "--applied", "--targeted", tombstone)
	c.requireCoverage(0, `"lacks_ranks_count": 0`, "--wait", "--targeted", "--json", command, tombstone)
	c.requireCoverage(1, "has no result there", "--applied", "--targeted", command, tombstone)
}
