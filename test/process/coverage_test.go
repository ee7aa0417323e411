package process

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/cli/localcluster"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// surveyUntil surveys from the first peer, and stops as soon as isSatisfied returns true.
func (c *cluster) surveyUntil(options coverage.Options, isSatisfied func(*coverage.Report) bool) *coverage.Report {
	c.t.Helper()
	fleet, err := c.BuildRoster()
	requireSuccess(c.t, err)
	ctx, cancel := context.WithCancel(newContext(c.t, catchUpDeadline))
	defer cancel()
	survey, err := coverage.NewSurvey(ctx, c.Peers[0].Client, fleet, options)
	requireSuccess(c.t, err)
	err = survey.Run(ctx, func(int, int) {
		if isSatisfied(survey.BuildReport()) {
			cancel()
		}
	})
	report := survey.BuildReport()
	if !isSatisfied(report) {
		c.t.Fatalf("the survey ended with error %v and report %+v", err, report)
	}
	return report
}

func reportResult(t *testing.T, peer *localcluster.Peer, result client.Result, reason string) {
	t.Helper()
	ctx := newContext(t, liveDeadline)
	consumer, err := peer.Client.OpenConsumer(ctx, "valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	delivery, err := consumer.Next(ctx)
	requireSuccess(t, err)
	requireSuccess(t, consumer.Acknowledge(ctx, client.Acknowledgement{ID: delivery.ID, Result: result, Reason: reason}))
}

func TestCoverageFollowsResultsThatArriveDuringTheSurvey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	order := c.publishText("intake/14", "close")
	reportResult(t, c.Peers[0], client.ResultApplied, "")
	reportResult(t, c.Peers[1], client.ResultFailed, "jammed\x1b[2J")
	reportLast := sync.OnceFunc(func() { reportResult(t, c.Peers[2], client.ResultApplied, "") })
	report := c.surveyUntil(coverage.Options{OrderIDs: []string{order.ID.String()}, AwaitsResults: true}, func(report *coverage.Report) bool {
		if report.Stations[2].State == coverage.StateStored {
			reportLast()
		}
		return report.Finished
	})
	if expected := (coverage.Counts{Total: 3, Applied: 2, Failed: 1}); report.Counts != expected || report.CheckGoal(false) == nil {
		t.Errorf("counts are %+v, expected %+v and a missed goal", report.Counts, expected)
	}
	var table bytes.Buffer
	requireSuccess(t, report.WriteTable(&table, false))
	if !strings.Contains(table.String(), `valve: jammed\x1b[2J`) {
		t.Errorf("the table lacks the escaped reason:\n%s", &table)
	}
}

// A rotation while a group is cut off only looks complete if a tool fills in the generation of silent stations.
func TestCoverageNeverReportsCutOffStationsAsUpdated(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	order := c.publishText("intake/14", "close")
	c.waitForConvergence(liveDeadline)
	cutOff := c.Peers[2:]
	for _, peer := range cutOff {
		requireSuccess(t, peer.Stop())
	}
	c.rotate()
	requireSuccess(t, c.Peers[1].WaitForStatus(newContext(t, liveDeadline), func(status client.Status) bool { return status.Generation == 2 }))
	options := coverage.Options{OrderIDs: []string{order.ID.String()}}
	report := c.surveyUntil(options, func(report *coverage.Report) bool { return report.Stations[1].Generation == 2 })
	for _, station := range report.Stations[2:] {
		if station.State != coverage.StateUnconfirmed || station.Generation != 0 || report.CheckGoal(false) == nil {
			t.Errorf("a stopped station is reported as %+v, expected unconfirmed without a generation", station)
		}
	}
	for _, peer := range cutOff {
		requireSuccess(t, peer.Start(newContext(t, liveDeadline)))
		requireSuccess(t, peer.WaitForStatus(newContext(t, catchUpDeadline), func(status client.Status) bool { return status.Generation == 2 }))
	}
	c.surveyUntil(options, func(report *coverage.Report) bool {
		return !slices.ContainsFunc(report.Stations, func(station coverage.Station) bool { return station.Generation != 2 })
	})
}

func TestCoverageReportsAnOrderThatMissedTheSeal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	requireSuccess(t, c.Peers[1].Stop())
	order := c.publishText("intake/14", "close")
	_, rotation := c.Network.Rotate(credentials.RotationOptions{ReplaceCount: 1, Draft: record.RotationDraft{}})
	c.publishFile(rotation, "--abandon-orders")
	requireSuccess(t, c.Peers[1].Start(newContext(t, liveDeadline)))
	report := c.surveyUntil(coverage.Options{OrderIDs: []string{order.ID.String()}, Timeout: time.Minute}, func(report *coverage.Report) bool {
		return report.Stations[1].Generation != 0
	})
	holder, other := report.Stations[0], report.Stations[1]
	if !report.MissedSeal || !slices.Contains(holder.Alarms, "unsealed_orders") || other.State != coverage.StateUnconfirmed || !strings.Contains(other.Detail, "lacks the order") {
		t.Errorf("the report is %+v, expected a missed seal and a station that lacks the order", report)
	}
}

func TestCoverageWaitsForAConsumerThatHasYetToAct(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	_, err := c.Peers[1].Client.OpenConsumer(newContext(t, liveDeadline), "valve", client.ConsumerOptions{})
	requireSuccess(t, err)
	order, wasPending := c.publishText("intake/14", "close"), false
	report := c.surveyUntil(coverage.Options{OrderIDs: []string{order.ID.String()[:9]}, AwaitsConsumers: true}, func(report *coverage.Report) bool {
		if !wasPending && report.Stations[1].State == coverage.StatePending && report.CheckGoal(false) != nil {
			wasPending = true
			reportResult(t, c.Peers[1], client.ResultApplied, "")
		}
		return report.Finished
	})
	if !wasPending || report.Stations[1].State != coverage.StateApplied || report.CheckGoal(false) != nil {
		t.Errorf("the station ends as %+v and was pending: %t, expected pending and then applied", report.Stations[1], wasPending)
	}
}

func TestCoverageOfWipedStationWithoutConsumer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	station, ctx := c.Peers[3], newContext(t, catchUpDeadline)
	command, superseded, current := c.publishSirenCommand(), c.publishText("intake/14", "open"), c.publishText("intake/14", "close")
	c.waitForConvergence(liveDeadline)
	c.wipePeer(station)
	requireSuccess(t, station.Start(ctx))
	c.waitForConvergence(catchUpDeadline)
	for expected, orders := range map[string][]credentials.Order{
		"uncertain: fenced, but may have run: record lost":     {command},
		"uncertain: superseded, but may have run: record lost": {superseded},
		"stored: no consumer":                                  {superseded, current},
	} {
		options := coverage.Options{AwaitsConsumers: true}
		for _, order := range orders {
			options.OrderIDs = append(options.OrderIDs, order.ID.String())
		}
		report := c.surveyUntil(options, func(report *coverage.Report) bool { return report.Finished })
		if row := report.Stations[3]; string(row.State)+": "+row.Detail != expected || (report.CheckGoal(false) == nil) != (row.State == coverage.StateStored) {
			t.Errorf("the station is %+v, error %v, expected %q", row, report.CheckGoal(false), expected)
		}
	}
}

// BenchmarkCoverageOfABatch runs the command for 50 orders at 200 stations, without loss. Use -benchtime 5x, for the rate limit.
func BenchmarkCoverageOfABatch(b *testing.B) {
	c := enrollProgram(b, localcluster.Options{Executable: executable, PeerCount: 200})
	requireSuccess(b, c.Start(newContext(b, catchUpDeadline), func() {}))
	c.waitForConvergence(catchUpDeadline)
	arguments := []string{"coverage", "--wait", "--data", c.Peers[0].Directory, "--roster", c.writeRoster(len(c.Peers), nil)}
	issuedAt := time.Now().UnixMilli()
	for index := range 50 {
		order := c.Network.NewOrder(fmt.Sprint("gate/", index), issuedAt, []byte("close"))
		c.publishOrder(c.Peers[0], order)
		arguments = append(arguments, order.ID.String()[:12])
	}
	c.waitForConvergence(liveDeadline)
	for b.Loop() {
		startTime := time.Now()
		runProgram(b, executable, arguments...)
		b.Logf("%v", time.Since(startTime))
	}
}

func TestDoctorFailsWhileAnOrderHasFailed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2)
	c.publishText("intake/14", "close")
	reportResult(t, c.Peers[1], client.ResultFailed, "jammed")
	output, err := exec.Command(executable, "doctor", "--data", c.Peers[1].Directory).Output()
	if err == nil || !regexp.MustCompile(`FAIL +consumers .*jammed`).Match(output) {
		t.Errorf("doctor ended with error %v, expected a failed check of consumers:\n%s", err, output)
	}
}
