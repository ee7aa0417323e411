package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
)

// maxListedFailureCount limits the violations and misses that Result.Failure describes.
const maxListedFailureCount = 6

// Family is a distribution of fault schedules.
type Family struct {
	// Generate returns the schedule of a seed.
	Generate func(seed int64) *scenario.Scenario
	// MaxPeerCount is the size of the largest fleet.
	MaxPeerCount int
	// command is the subcommand of quorumcast-lab, with the flags that select the family.
	command string
}

var (
	// Fleets schedules draw the whole fleet, of 200 to 5,000 peers, besides its orders and faults.
	Fleets = Family{Generate: generateFleet, MaxPeerCount: maxFleetSize, command: "faults"}
	// Regional schedules have a few faults of any type, and hostile peers, on a backbone with two or three regions.
	Regional = Family{Generate: generateRegional, MaxPeerCount: 40, command: "faults --regional"}
	// SlowLinks schedules have constant faults among 12 fast peers, 2 on NB-IoT and 2 on UHF radio.
	SlowLinks = Family{Generate: generateSlowLinks, MaxPeerCount: 16, command: "faults --slow-links"}
)

// Result is the outcome of one schedule.
type Result struct {
	Schedule *scenario.Scenario
	// Report is nil if the run has not finished.
	Report *report.Report
	// Failure is nil, or describes the failure and the command that reproduces it.
	Failure error
	// Cause is the kind of the failure, such as "small fast_link" or the name of a violation.
	Cause      string
	Violations checker.Violations
	// MissedCount is the number of (order, peer) pairs that missed their deadline.
	MissedCount int
	// IsSafe means that the run has finished, and has no failure other than missed deadlines.
	IsSafe bool
}

// Check simulates the schedule of a seed on workerCount goroutines. Besides a failed report, a ban of an honest peer, a fork alarm
// and a peer on a hostile chain are failures.
func (f Family) Check(ctx context.Context, seed int64, workerCount int) Result {
	result := simulateSchedule(ctx, f.Generate(seed), workerCount)
	if result.Failure != nil {
		result.Failure = fmt.Errorf("seed %d: %w\n  reproduce: go run ./cmd/quorumcast-lab %s --seed %d", seed, result.Failure, f.command, seed)
	}
	return result
}

func simulateSchedule(ctx context.Context, schedule *scenario.Scenario, workerCount int) Result {
	report, err := simulator.Run(ctx, schedule, simulator.Options{WorkerCount: workerCount})
	if err != nil {
		return Result{Schedule: schedule, Failure: err, Cause: "error"}
	}
	result := Result{Schedule: schedule, Report: report, IsSafe: report.Violations == checker.Violations{}, Violations: report.Violations}
	if failures := report.ListFailures(); !report.Passed {
		result.Cause = cmp.Or(report.Violations.GetFirstName(), describeMissCause(report.Misses))
		result.Failure = fmt.Errorf("%s\n  %s", report.DescribeVerdict(), strings.Join(failures[:min(len(failures), maxListedFailureCount)], "\n  "))
	}
	for _, group := range report.Groups {
		result.MissedCount += group.Missed
		if group.HonestBanCount+group.ForkAlarmCount+group.MisledCount > 0 {
			result.IsSafe, result.Cause = false, "ban or fork"
			result.Failure = errors.Join(result.Failure, fmt.Errorf("group %s: %d honest peers banned, %d fork alarms, %d peers misled",
				group.Name, group.HonestBanCount, group.ForkAlarmCount, group.MisledCount))
		}
	}
	return result
}

// describeMissCause names the first kind that occurred in each of the two divisions of the misses, so that Shrink
// does not trade a late small order on a fast link for a lesser failure.
func describeMissCause(misses map[string]report.Misses) string {
	findKind := func(kind checker.MissKind) string {
		for kind < checker.MissSlowLink && misses[kind.String()].Count == 0 {
			kind++
		}
		return kind.String()
	}
	return findKind(checker.MissSmall) + " " + findKind(checker.MissFastLink)
}

// CheckRange checks count seeds from firstSeed, on workerCount goroutines. It passes the result of each
// Check to onResult, one call at a time, and stops early if ctx ends.
func (f Family) CheckRange(ctx context.Context, firstSeed int64, count, workerCount int, onResult func(Result)) error {
	var workers errgroup.Group
	var mutex sync.Mutex
	workers.SetLimit(workerCount)
	for seed := firstSeed; seed-firstSeed < int64(count) && ctx.Err() == nil; seed++ {
		workers.Go(func() error {
			result := f.Check(ctx, seed, max(workerCount/count, 1))
			if err := ctx.Err(); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			onResult(result)
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
