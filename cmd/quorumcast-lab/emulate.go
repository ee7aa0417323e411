package main

import (
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/checker"
	"marrowbasin.example/quorumcast/internal/lab/emulation"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

type emulateFlags struct {
	runFlags
	emulatorPath, executablePath, directory string
	emulatorArguments                       []string
	lossPercent                             float64
	warmup                                  time.Duration
	stopWhenComplete                        bool
}

func newEmulateCommand() *cobra.Command {
	var flags emulateFlags
	command := &cobra.Command{
		Use:   "emulate SCENARIO",
		Short: "Benchmark unmodified quorumcast processes behind an external link emulator",
		Long: "Benchmark unmodified quorumcast processes, each in a network namespace of an external link emulator. It needs root and nsenter,\n" +
			"and a scenario whose only events are publish events. The exit status is 0 only if every order reached every peer within 30 s.\n\n" +
			"The emulator is started as 'PROGRAM -scenario FILE -prefix NAME -control SOCKET', and must remove its namespaces on SIGTERM.\n" +
			`When ready it prints {"hosts": [{"namespace": ..., "address": ...}]}, in the order of the groups. On the Unix socket it answers` + "\n" +
			"POST /stats/reset, and GET /stats with elapsed_s, lateness_ms, and bytes_sent and drops under totals and for each of hosts.",
		Example: "  quorumcast-lab emulate scenarios/compare-large.json --emulator ./linkemu --quorumcast bin/quorumcast --stop-when-complete",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return flags.emulate(command, arguments[0]) },
	}
	flags.registerScenario(command)
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print the report as JSON instead of a table")
	command.Flags().StringVar(&flags.emulatorPath, "emulator", "linkemu", "the link emulator `PROGRAM`")
	command.Flags().StringArrayVar(&flags.emulatorArguments, "emulator-argument", nil, "pass `ARGUMENT` to the emulator; repeatable")
	command.Flags().StringVar(&flags.executablePath, "quorumcast", "quorumcast", "the `PROGRAM` to measure")
	command.Flags().StringVar(&flags.directory, "directory", "", directoryUsage)
	command.Flags().Float64Var(&flags.lossPercent, "loss", 0, "lose `PERCENT` of the packets instead of the scenario's share")
	command.Flags().DurationVar(&flags.warmup, "warmup", 0, "warm up for `DURATION` instead of the scenario's time")
	command.Flags().BoolVar(&flags.stopWhenComplete, "stop-when-complete", false, "end one second after the last delivery, not at the scenario's duration")
	return command
}

func (f *emulateFlags) emulate(command *cobra.Command, path string) error {
	plan, err := f.loadPlan(command, path)
	if err != nil {
		return err
	}
	if command.Flags().Changed("loss") {
		plan.Scenario.Loss.Percent = f.lossPercent
	}
	if command.Flags().Changed("warmup") {
		plan.Scenario.WarmupSeconds = f.warmup.Seconds()
	}
	if plan, err = scenario.Expand(plan.Scenario); err != nil {
		return fmt.Errorf("--loss or --warmup: %w", err)
	}
	for _, program := range []string{f.emulatorPath, f.executablePath, "nsenter"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("%w; check --emulator and --quorumcast, and install util-linux", err)
		}
	}
	directory, removeDirectory, err := prepareDirectory(f.directory)
	if err != nil {
		return err
	}
	bar := newProgressBar(command.ErrOrStderr())
	result, err := emulation.Run(command.Context(), plan, emulation.Options{
		EmulatorCommand: append([]string{f.emulatorPath}, f.emulatorArguments...),
		BuildPeerCommand: func(namespace string) []string {
			return []string{"nsenter", "--net=/run/netns/" + namespace, f.executablePath}
		},
		Directory: directory, StopWhenComplete: f.stopWhenComplete,
		OnProgress: func(now time.Duration) { bar.showScenarioTime(plan, now) },
	})
	bar.clear()
	if err = errors.Join(err, removeDirectory()); err != nil {
		return err
	}
	write := result.WriteTable
	if f.isJSON {
		write = result.WriteJSON
	}
	if err := write(command.OutOrStdout()); err != nil || result.Passed {
		return err
	}
	return fmt.Errorf("scenario %s, seed %d: an order did not reach every peer within %v", result.Scenario, result.Seed, checker.LiveTimeout)
}
