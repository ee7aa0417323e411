package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
	"marrowbasin.example/quorumcast/internal/lab/simulator"
)

// The garbage collector's settings, unless GOGC or GOMEMLIMIT is set: few collections while the heap is
// small, and a limit that lets 60,000 peers fit a machine with 16 GiB.
const (
	garbageCollectionPercent = 200
	softMemoryLimit          = 14 << 30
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
	command.Flags().IntVar(&flags.workerCount, "workers", 0, "use at most `N` cores (default: all)")
	command.Flags().StringSliceVar(&flags.loggedPeers, "log", nil, "print the log and deliveries of `PEERS` (indexes or group names) on standard error")
	command.Flags().StringSliceVar(&flags.tracedPeers, "trace", nil, "like --log, with every packet and link message of `PEERS`")
	command.Flags().StringVar(&flags.cpuProfilePath, "cpuprofile", "", "write a CPU profile to `FILE`")
	command.Flags().StringVar(&flags.memoryProfilePath, "memprofile", "", "write a heap profile of the end of the run to `FILE`")
	return command
}

func (f *simulateFlags) simulate(command *cobra.Command, path string) (err error) {
	plan, err := f.loadPlan(command, path)
	if err != nil {
		return err
	}
	bar := newProgressBar(command.ErrOrStderr())
	options := simulator.Options{WorkerCount: f.workerCount, LogOutput: command.ErrOrStderr()}
	if options.LoggedPeers, err = selectPeers(plan, "--log", f.loggedPeers); err != nil {
		return err
	}
	if options.TracedPeers, err = selectPeers(plan, "--trace", f.tracedPeers); err != nil {
		return err
	}
	if len(options.LoggedPeers)+len(options.TracedPeers) == 0 {
		options.OnProgress = func(now time.Duration) { bar.showScenarioTime(plan, now) }
	}
	configureRuntime(f.workerCount)
	stopProfile, err := startCPUProfile(f.cpuProfilePath)
	if err != nil {
		return fmt.Errorf("write --cpuprofile: %w", err)
	}
	simulation := simulator.New(plan, options)
	result, err := simulation.Finish(command.Context())
	bar.clear()
	err = errors.Join(err, stopProfile(), writeHeapProfile(f.memoryProfilePath))
	runtime.KeepAlive(simulation)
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

func configureRuntime(workerCount int) {
	if workerCount > 0 {
		runtime.GOMAXPROCS(workerCount)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(softMemoryLimit)
	}
}

func startCPUProfile(path string) (stop func() error, err error) {
	if path == "" {
		return func() error { return nil }, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() error {
		pprof.StopCPUProfile()
		return file.Close()
	}, nil
}

func writeHeapProfile(path string) error {
	if path == "" {
		return nil
	}
	runtime.GC()
	return writeFile(path, func(output io.Writer) error { return pprof.WriteHeapProfile(output) })
}
