package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/faults"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

type faultsFlags struct {
	seed                     int64
	count, workerCount       int
	outputPath, shrinkPath   string
	reportsPath              string
	hasSlowLinks, isRegional bool
}

func newFaultsCommand() *cobra.Command {
	var flags faultsFlags
	command := &cobra.Command{
		Use:   "faults",
		Short: "Simulate seeded random fleets and faults",
		Long: "Simulate seeded random fleets of 200 to 5,000 peers: their links, hostile peers, crashes, lost disks, fades and rotations.\n" +
			"A fleet takes minutes of one core, and a schedule of --regional or --slow-links under a second.\n" +
			"Each failure prints the command that reproduces it.",
		Example: "  quorumcast-lab faults --count 20\n" +
			"  quorumcast-lab faults --regional --count 5000\n" +
			"  quorumcast-lab faults --seed 17 --shrink small.json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.checkSchedules(command) },
	}
	command.Flags().Int64Var(&flags.seed, "seed", 1, "start at seed `N`")
	command.Flags().IntVar(&flags.count, "count", 1, "run `N` consecutive seeds")
	command.Flags().IntVar(&flags.workerCount, "workers", 0, "use at most `N` cores (default: all)")
	command.Flags().StringVar(&flags.outputPath, "out", "", "also write the schedule of --seed to `FILE`, as a scenario for simulate or cluster")
	command.Flags().BoolVar(&flags.hasSlowLinks, "slow-links", false, "use schedules of constant faults among 12 fast, 2 NB-IoT and 2 UHF peers")
	command.Flags().BoolVar(&flags.isRegional, "regional", false, "use quick schedules of 11 to 40 peers, with partitions")
	command.Flags().StringVar(&flags.shrinkPath, "shrink", "", "reduce the failure of --seed to a small scenario, and write it to `FILE`")
	command.Flags().StringVar(&flags.reportsPath, "reports", os.DevNull, "append the scenario and report of each seed to `FILE`, as JSON Lines")
	command.MarkFlagsMutuallyExclusive("shrink", "reports")
	command.MarkFlagsMutuallyExclusive("regional", "slow-links")
	command.MarkFlagsMutuallyExclusive("shrink", "count")
	command.MarkFlagsMutuallyExclusive("shrink", "out")
	return command
}

func (f *faultsFlags) checkSchedules(command *cobra.Command) error {
	if f.count < 1 {
		return fmt.Errorf("--count is %d, expected at least 1", f.count)
	}
	family := faults.Fleets
	if f.hasSlowLinks {
		family = faults.SlowLinks
	}
	if f.isRegional {
		family = faults.Regional
	}
	configureRuntime(f.workerCount)
	requestHugePages(family.MaxPeerCount * min(f.count, runtime.GOMAXPROCS(0)))
	if f.shrinkPath != "" {
		return f.shrinkSchedule(command, family.Generate(f.seed))
	}
	if f.outputPath != "" {
		if err := writeSchedule(f.outputPath, family.Generate(f.seed)); err != nil {
			return fmt.Errorf("write --out: %w", err)
		}
	}
	reports, writeErr := os.OpenFile(f.reportsPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if writeErr != nil {
		return fmt.Errorf("write --reports: %w", writeErr)
	}
	bar := newProgressBar(command.ErrOrStderr())
	var summary faults.Summary
	err := family.CheckRange(command.Context(), f.seed, f.count, runtime.GOMAXPROCS(0), func(result faults.Result) {
		summary.AddResult(result)
		writeErr = cmp.Or(writeErr, json.NewEncoder(reports).Encode(map[string]any{"scenario": result.Schedule, "report": result.Report}))
		if result.Failure != nil {
			bar.clear()
			fmt.Fprintln(command.OutOrStdout(), result.Failure)
		}
		if bar.isUpdateDue() {
			bar.draw(float64(summary.SeedCount)/float64(f.count), fmt.Sprintf("%d of %d seeds, %d failed", summary.SeedCount, f.count, summary.FailureCount))
		}
	})
	bar.clear()
	if err = errors.Join(err, writeErr, reports.Close(), summary.WriteMissTable(command.OutOrStdout())); err != nil {
		return fmt.Errorf("stopped after %d of %d seeds, of which %d failed, with %d missed deadlines and %v: %w",
			summary.SeedCount, f.count, summary.FailureCount, summary.MissedCount, summary.Violations, err)
	}
	fmt.Fprintf(command.OutOrStdout(), "consumers: %s; %d outside the assumption\n", summary.Outcomes.Describe(), summary.OutsideAssumptionCount)
	if summary.FailureCount > 0 {
		return fmt.Errorf("%d of %d seeds failed, with %d missed deadlines and %v in total; add --out FILE or --shrink FILE"+
			" to a command above, and inspect FILE with 'quorumcast-lab simulate'",
			summary.FailureCount, f.count, summary.MissedCount, summary.Violations)
	}
	fmt.Fprintf(command.OutOrStdout(), "PASSED: seeds %d to %d\n", f.seed, f.seed+int64(f.count)-1)
	return nil
}

func (f *faultsFlags) shrinkSchedule(command *cobra.Command, schedule *scenario.Scenario) error {
	smallest, result := faults.Shrink(command.Context(), schedule)
	if result.Failure == nil {
		return fmt.Errorf("seed %d passes, so --shrink has no failure to reduce", f.seed)
	}
	if err := writeSchedule(f.shrinkPath, smallest); err != nil {
		return fmt.Errorf("write --shrink: %w", err)
	}
	return fmt.Errorf("%s: %w", f.shrinkPath, result.Failure)
}

func writeSchedule(path string, description *scenario.Scenario) error {
	return writeFile(path, func(output io.Writer) error {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", " ")
		return encoder.Encode(description)
	})
}
