package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/report"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// runFlags holds the options that every runner has.
type runFlags struct {
	seed     int64
	scale    float64
	isJSON   bool
	htmlPath string
}

func (f *runFlags) register(command *cobra.Command) {
	f.registerScenario(command)
	f.registerOutput(command)
}

func (f *runFlags) registerScenario(command *cobra.Command) {
	command.Flags().Int64Var(&f.seed, "seed", 0, "use seed `N` instead of the scenario's")
	command.Flags().Float64Var(&f.scale, "scale", 1, "multiply group sizes and forged rates by `FRACTION`, keeping the bootstrap peers")
}

func (f *runFlags) registerOutput(command *cobra.Command) {
	command.Flags().BoolVar(&f.isJSON, "json", false, "print the report as JSON instead of a table")
	command.Flags().StringVar(&f.htmlPath, "html", "", "also write a self-contained page with coverage plots to `FILE`")
}

// loadPlan reads a scenario file, applies --seed and --scale, and expands it.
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
	plan, err := scenario.Expand(description.Scale(f.scale))
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	return plan, nil
}

// writeReport prints the report and writes its page. It returns an error unless the run passed.
func (f *runFlags) writeReport(command *cobra.Command, result *report.Report) error {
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
