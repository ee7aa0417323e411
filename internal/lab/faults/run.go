package faults

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"marrowbasin.example/quorumcast/internal/lab/simulator"
)

// Check simulates the schedule of a seed. An error describes the failure and the command that reproduces it.
// Besides a failed report, a ban of an honest peer, a fork alarm and a peer on a hostile chain are failures.
func Check(ctx context.Context, seed int64) error {
	if err := findFailure(ctx, seed); err != nil {
		return fmt.Errorf("seed %d: %w\n  reproduce: go run ./cmd/quorumcast-lab faults --seed %d", seed, err, seed)
	}
	return nil
}

func findFailure(ctx context.Context, seed int64) error {
	result, err := simulator.Run(ctx, Generate(seed), simulator.Options{WorkerCount: 1})
	if err != nil {
		return err
	}
	if !result.Passed {
		return errors.New(result.DescribeVerdict())
	}
	for _, group := range result.Groups {
		if group.HonestBanCount+group.ForkAlarmCount+group.MisledCount > 0 || group.ForgedMessageCount > 0 {
			return fmt.Errorf("group %s: %d bans of honest peers, %d fork alarms, %d misled peers, %d forged messages relayed, expected none",
				group.Name, group.HonestBanCount, group.ForkAlarmCount, group.MisledCount, group.ForgedMessageCount)
		}
	}
	return nil
}

// CheckRange checks count seeds from firstSeed, on workerCount goroutines. It passes the result of each
// Check to onResult, one call at a time, and stops early if ctx ends.
func CheckRange(ctx context.Context, firstSeed int64, count, workerCount int, onResult func(seed int64, failure error)) error {
	var workers errgroup.Group
	var mutex sync.Mutex
	workers.SetLimit(workerCount)
	for seed := firstSeed; seed-firstSeed < int64(count) && ctx.Err() == nil; seed++ {
		workers.Go(func() error {
			failure := Check(ctx, seed)
			if err := ctx.Err(); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			onResult(seed, failure)
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
