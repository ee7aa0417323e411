package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/cli"
	"marrowbasin.example/quorumcast/internal/lab/flood"
)

type floodFlags struct {
	options flood.Options
	rates   []int
	sources []string
	isJSON  bool
}

type floodReport struct {
	Results []flood.Result `json:"results"`
	// VerificationMicroseconds is what checking one forged envelope would cost.
	VerificationMicroseconds float64 `json:"verification_us"`
}

func newFloodCommand() *cobra.Command {
	var flags floodFlags
	command := &cobra.Command{
		Use:   "flood",
		Short: "Measure a real daemon on one core under a flood of forged envelopes",
		Long: "Start two daemons on loopback addresses, pin one to a core and flood it, while real orders are published at the other.\n" +
			"Reports its CPU time, memory, log lines and delivery latency for each rate and source.",
		Example: "  quorumcast-lab flood\n  quorumcast-lab flood --rate 20000 --source enrolled --duration 1m --json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.measureFloods(command) },
	}
	var sources []string
	for _, source := range flood.Sources {
		sources = append(sources, string(source))
	}
	command.Flags().IntSliceVar(&flags.rates, "rate", []int{20_000, 200_000}, "forged envelopes a second, as a `LIST`")
	command.Flags().StringSliceVar(&flags.sources, "source", sources, "who sends them, as a `LIST`")
	command.Flags().IntVar(&flags.options.IdentityCount, "identities", 1000, "send from `N` identities and addresses")
	command.Flags().DurationVar(&flags.options.Duration, "duration", 10*time.Second, "measure each flood for this `DURATION`, after its first second")
	command.Flags().StringVar(&flags.options.Executable, "executable", "", "measure the quorumcast program at `PATH` (default: the same code in this program)")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print the report as JSON")
	return command
}

// newRunCommand is "quorumcast run", so that the flood benchmark needs no second program.
func newRunCommand() *cobra.Command {
	return &cobra.Command{
		Use: "run", Hidden: true, DisableFlagParsing: true,
		RunE: func(command *cobra.Command, arguments []string) error {
			if cli.Execute(append([]string{"run"}, arguments...), command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()) != 0 {
				return errors.New("the daemon failed")
			}
			return nil
		},
	}
}

func (f *floodFlags) measureFloods(command *cobra.Command) (err error) {
	if f.options.Executable == "" {
		if f.options.Executable, err = os.Executable(); err != nil {
			return fmt.Errorf("%w; pass --executable", err)
		}
	}
	var runs []flood.Options
	for _, rate := range f.rates {
		for _, source := range f.sources {
			options := f.options
			options.Rate, options.Source = rate, flood.Source(source)
			if err := options.Validate(); err != nil {
				return err
			}
			runs = append(runs, options)
		}
	}
	bar := newProgressBar(command.ErrOrStderr())
	defer bar.clear()
	report := floodReport{VerificationMicroseconds: flood.MeasureVerificationCost().Seconds() * 1e6}
	for index, options := range runs {
		bar.draw(float64(index)/float64(len(runs)), fmt.Sprintf("%d a second from %s", options.Rate, options.Source))
		result, err := flood.Run(command.Context(), options)
		if err != nil {
			return fmt.Errorf("flood of %d a second from %s: %w", options.Rate, options.Source, err)
		}
		report.Results = append(report.Results, result)
	}
	bar.clear()
	if f.isJSON {
		return json.NewEncoder(command.OutOrStdout()).Encode(report)
	}
	return report.writeTable(command.OutOrStdout())
}

func (r *floodReport) writeTable(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "source\tsent/s\tread/s\tCPU\tfirst second\tMB before / middle / end\tlog lines\tbans\torders\tms median / max")
	for _, result := range r.Results {
		memory := result.ResidentBytes
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.1f%%\t%.1f%%\t%.1f / %.1f / %.1f\t%d\t%d\t%d\t%.0f / %.0f\n",
			result.Source, result.SentRate, result.ReceivedRate, result.CPUPercent, result.FirstSecondCPUPercent,
			float64(memory[0])/1e6, float64(memory[1])/1e6, float64(memory[2])/1e6,
			result.LogLineCount, result.BanCount, result.OrderCount, result.MedianLatencyMilliseconds, result.MaxLatencyMilliseconds)
	}
	fmt.Fprintf(table, "\nVerifying every envelope would cost %.0f µs each, or %.2f cores at 20,000 a second.\n",
		r.VerificationMicroseconds, r.VerificationMicroseconds*20_000/1e6)
	return table.Flush()
}
