package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/surveyrun"
)

type surveyFlags struct {
	runFlags
	options        surveyrun.Options
	checksDelivery bool
}

func newSurveyCommand() *cobra.Command {
	var flags surveyFlags
	command := &cobra.Command{
		Use:   "survey SCENARIO",
		Short: "Simulate a scenario with stations cut off, and check that a survey names exactly those",
		Long: "Simulate a scenario with stations cut off, and survey some of its orders. The exit status is 0 only if the unconfirmed\n" +
			"honest peers are exactly those that are cut off, within 60 s, and no leaf spent 2 kB on the survey.",
		Example: "  quorumcast-lab survey scenarios/basin-flood.json --scale 0.05",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return flags.runSurvey(command, arguments[0]) },
	}
	flags.registerScenario(command)
	set := command.Flags()
	set.BoolVar(&flags.isJSON, "json", false, "print the report as JSON instead of a table")
	set.IntVar(&flags.options.Simulator.WorkerCount, "workers", 0, "use at most `N` cores (default: all)")
	set.StringVar(&flags.options.OperatorGroup, "operator", "wired", "survey from a peer of `GROUP`")
	set.IntVar(&flags.options.CutOffCount, "cut-off", 37, "cut off `N` random honest peers at time 0")
	set.DurationVar(&flags.options.StartAt, "at", 150*time.Second, "start the survey at scenario `TIME`")
	set.IntVar(&flags.options.OrderIndex, "order", 0, "survey the published order with `INDEX`, counted from 0")
	set.IntVar(&flags.options.OrderCount, "order-count", 1, "survey `N` consecutive orders from --order")
	set.BoolVar(&flags.options.IsStateSurvey, "state", false, "ask each station for its heads, as 'state --survey' does, instead of for orders")
	set.BoolVar(&flags.checksDelivery, "finish", false, "run the scenario to its end, and also check its delivery deadlines")
	return command
}

func (f *surveyFlags) runSurvey(command *cobra.Command, path string) error {
	plan, err := f.loadPlan(command, path)
	if err != nil {
		return err
	}
	bar := newProgressBar(command.ErrOrStderr())
	defer bar.clear()
	f.options.Simulator.OnProgress = func(now time.Duration) { bar.showScenarioTime(plan, now) }
	configureRuntime(f.options.Simulator.WorkerCount)
	requestHugePages(len(plan.Peers))
	run, err := surveyrun.New(plan, f.options)
	if err != nil {
		return err
	}
	result, err := run.Survey(command.Context())
	if err != nil {
		return err
	}
	failure := result.Check()
	if f.checksDelivery {
		delivery, err := run.Finish(command.Context())
		if err != nil {
			return err
		}
		if result.Delivery = delivery.DescribeVerdict(); !delivery.Passed {
			failure = errors.Join(failure, errors.New(result.Delivery))
		}
	}
	bar.clear()
	if f.isJSON {
		return errors.Join(json.NewEncoder(command.OutOrStdout()).Encode(result), failure)
	}
	return errors.Join(writeSurveyTable(command.OutOrStdout(), result), failure)
}

func writeSurveyTable(output io.Writer, result *surveyrun.Report) error {
	const listedCount, stepSeconds = 20, 5
	fmt.Fprintf(output, "%s, seed %d, simulated: %d peers, %d cut off\n", result.Scenario, result.Seed, result.PeerCount, result.CutOffCount)
	fmt.Fprintf(output, "Wrongly confirmed: %d %v; wrongly unconfirmed: %d %v\n", len(result.Hidden), result.Hidden[:min(len(result.Hidden), listedCount)],
		len(result.Misreported), result.Misreported[:min(len(result.Misreported), listedCount)])
	if result.IncompleteCount > 0 {
		fmt.Fprintf(output, "%d peers rightly state that they lack an order.\n", result.IncompleteCount)
	}
	if len(result.Isolated) > 0 {
		fmt.Fprintf(output, "Of the wrongly unconfirmed, %d have no honest relay as a neighbor.\n", len(result.Isolated))
	}
	if result.ExactAfterSeconds >= 0 {
		fmt.Fprintf(output, "The list was exact after %g s.\n", result.ExactAfterSeconds)
	}
	fmt.Fprintf(output, "The survey ended after %g s. Unconfirmed honest peers, every %d s:", result.FinishedAfterSeconds, stepSeconds)
	for index := stepSeconds - 1; index < len(result.UnconfirmedCounts); index += stepSeconds {
		fmt.Fprint(output, " ", result.UnconfirmedCounts[index])
	}
	fmt.Fprintf(output, "\nOperator: %d bytes. Invalid receipts refused: %d. Leaves at or above %d bytes: %d.\n",
		result.OperatorBytes, result.InvalidReceiptCount, surveyrun.LeafByteLimit, result.LeavesAboveLimitCount)
	if result.Delivery != "" {
		fmt.Fprintf(output, "Delivery: %s\n", result.Delivery)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\ngroup\tleaf\tpeers\tforwarders\tmean bytes\tp99\tmax")
	for _, group := range result.Groups {
		fmt.Fprintf(table, "%s\t%t\t%d\t%d\t%d\t%d\t%d\n", group.Name, group.IsLeaf, group.PeerCount, group.ForwarderCount, group.MeanBytes, group.P99Bytes, group.MaxBytes)
	}
	return table.Flush()
}
