package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// runFlags holds the options that every runner has.
type runFlags struct {
	seed        int64
	scale       float64
	isJSON      bool
	htmlPath    string
	hasTimeline bool

	witnessCount                      int
	lastWitness                       string
	witnessKillTime, witnessStartTime float64
}

func (f *runFlags) register(command *cobra.Command) {
	f.registerScenario(command)
	f.registerOutput(command)
}

func (f *runFlags) registerScenario(command *cobra.Command) {
	command.Flags().Int64Var(&f.seed, "seed", 0, "use seed `N` instead of the scenario's")
	command.Flags().Float64Var(&f.scale, "scale", 1, "multiply group sizes and forged rates by `FRACTION`, keeping the bootstrap peers")
	command.Flags().IntVar(&f.witnessCount, "witnesses", 0, "replace the bootstrap peers with a group of `N` further peers")
	command.Flags().StringVar(&f.lastWitness, "last-witness", string(scenario.BehaviorHonest), "give the last of those the `BEHAVIOR`")
	command.Flags().Float64Var(&f.witnessKillTime, "kill-witnesses", 0, "kill all of those at `SECONDS`")
	command.Flags().Float64Var(&f.witnessStartTime, "restart-witnesses", 0, "start them again at `SECONDS`")
}

func (f *runFlags) registerOutput(command *cobra.Command) {
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the report as JSON instead of a table")
	command.Flags().StringVar(&f.htmlPath, "html", "", "also write a self-contained page with coverage plots to `FILE`")
}

func (f *runFlags) registerTimeline(command *cobra.Command) {
	command.Flags().BoolVar(&f.hasTimeline, "timeline", false, "also report when each phase of the deliveries ended, and what their time was spent on")
}

// loadPlan reads a scenario file, applies the options that change it, and expands it.
func (f *runFlags) loadPlan(command *cobra.Command, path string) (*scenario.Plan, error) {
	if isPositive := f.scale > 0; !isPositive {
		return nil, fmt.Errorf("--scale is %g, expected a positive number", f.scale)
	}
	description, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if command.Flags().Changed("seed") {
		description.Seed = f.seed
	}
	if description, err = f.applyWitnessFlags(command, description); err != nil {
		return nil, err
	}
	plan, err := scenario.Expand(description.Scale(f.scale))
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return plan, nil
}

func (f *runFlags) applyWitnessFlags(command *cobra.Command, description *scenario.Scenario) (*scenario.Scenario, error) {
	isSet := command.Flags().Changed
	if !slices.ContainsFunc([]string{"witnesses", "last-witness", "kill-witnesses", "restart-witnesses"}, isSet) {
		return description, nil
	}
	description, err := description.ReplaceWitnesses(f.witnessCount, scenario.Behavior(f.lastWitness))
	if err != nil {
		return nil, err
	}
	if isSet("kill-witnesses") {
		description.AddWitnessEvent(f.witnessKillTime, scenario.EventStop)
	}
	if isSet("restart-witnesses") {
		description.AddWitnessEvent(f.witnessStartTime, scenario.EventStart)
	}
	return description, nil
}

// writeReport prints the report and writes its page. It returns an error unless the run passed.
func (f *runFlags) writeReport(command *cobra.Command, result *report.Report) error {
	if !f.hasTimeline {
		result.Timeline = nil
	}
	write := result.WriteTable
	if f.isJSON {
		write = result.WriteJSON
	}
	if err := write(command.OutOrStdout()); err != nil {
		return err
	}
	if f.htmlPath != "" {
		if err := writeFile(f.htmlPath, result.WriteHTML); err != nil {
			return fmt.Errorf("write --html: %w", err)
		}
	}
	if !result.Passed {
		return fmt.Errorf("scenario %s, seed %d: %s", result.Scenario, result.Seed, result.DescribeVerdict())
	}
	return nil
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
