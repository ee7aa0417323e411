package main

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
)

type simulateFlags struct {
	runFlags
	workerCount                       int
	loggedPeers, tracedPeers          []string
	cpuProfilePath, memoryProfilePath string
}

func newSimulateCommand() *cobra.Command {
	var flags simulateFlags
	command := &cobra.Command{
		Use:   "simulate SCENARIO",
		Short: "Run a scenario in virtual time on the real protocol core",
		Long: "Run a scenario in virtual time on the real protocol core. The same seed gives the same report on any number of cores.\n" +
			"The exit status is 0 only if no promise was violated and no deadline missed.",
		Example: "  quorumcast-lab simulate scenarios/smoke.json\n  quorumcast-lab simulate scenarios/basin-flood.json --scale 0.05 --html report.html",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return flags.simulate(command, arguments[0]) },
	}
	flags.register(command)
	flags.registerTimeline(command)
	command.Flags().IntVar(&flags.workerCount, "workers", 0, "use at most `N` cores (default: all)")
	command.Flags().StringSliceVar(&flags.loggedPeers, "log", nil, "print the log and deliveries of `PEERS` (indexes or group names) on standard error")
	command.Flags().StringSliceVar(&flags.tracedPeers, "trace", nil, "like --log, with every packet and link message of `PEERS`")
	command.Flags().StringVar(&flags.cpuProfilePath, "cpuprofile", "", "write a CPU profile to `FILE`")
	command.Flags().StringVar(&flags.memoryProfilePath, "memprofile", "", "write a profile of the largest live heap to `FILE`")
	command.MarkFlagsMutuallyExclusive("timeline", "trace")
	return command
}

func (f *simulateFlags) simulate(command *cobra.Command, path string) (err error) {
	plan, err := f.loadPlan(command, path)
	if err != nil {
		return err
	}
	bar := newProgressBar(command.ErrOrStderr())
	options := simulator.Options{WorkerCount: f.workerCount, LogOutput: command.ErrOrStderr(), HasTimeline: f.hasTimeline}
	if options.LoggedPeers, err = selectPeers(plan, "--log", f.loggedPeers); err != nil {
		return err
	}
	if options.TracedPeers, err = selectPeers(plan, "--trace", f.tracedPeers); err != nil {
		return err
	}
	profiler, err := startProfiler(f.cpuProfilePath, f.memoryProfilePath)
	if err != nil {
		return err
	}
	options.OnProgress = func(now time.Duration) {
		profiler.sampleHeap()
		if len(options.LoggedPeers)+len(options.TracedPeers) == 0 {
			bar.showScenarioTime(plan, now)
		}
	}
	configureRuntime(f.workerCount)
	requestHugePages(len(plan.Peers))
	result, err := simulator.New(plan, options).Finish(command.Context())
	bar.clear()
	err = errors.Join(err, profiler.stop())
	if err != nil {
		return err
	}
	return f.writeReport(command, result)
}

// selectPeers resolves peer indexes and group names.
func selectPeers(plan *scenario.Plan, flagName string, selectors []string) ([]int, error) {
	var indexes []int
	for _, selector := range selectors {
		if groupIndex := plan.Scenario.FindGroup(selector); groupIndex >= 0 {
			for index, end := plan.GetPeerRange(groupIndex); index < end; index++ {
				indexes = append(indexes, index)
			}
		} else if index, err := strconv.Atoi(selector); err == nil && index >= 0 && index < len(plan.Peers) {
			indexes = append(indexes, index)
		} else {
			return nil, fmt.Errorf("%s: %q is neither a group name nor a peer index from 0 to %d", flagName, selector, len(plan.Peers)-1)
		}
	}
	return indexes, nil
}
