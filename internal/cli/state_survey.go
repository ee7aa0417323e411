package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
)

const (
	// maxFullStateCount is the largest number of stations whose table lists all of them by default.
	maxFullStateCount = 50
	// maxAlignedRowCount rows of the table have common column widths. Each takes 1 kB until it is printed.
	maxAlignedRowCount = 10_000
)

// surveyOptions are the flags with which "state" reports what the stations did.
type surveyOptions struct {
	isSurvey, isSaved, isCSV bool
	region, subject          string
	timeout                  time.Duration
}

// resultLine is the JSON form of one order at one station. A station without any has a line without Result and Payload.
type resultLine struct {
	fleet.Station
	*fleet.Result
	Payload []byte `json:"payload,omitempty"`
}

func (o *surveyOptions) addSurveyFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&o.isSurvey, "survey", false, "ask the stations what they did with each order; needs --roster and a running operator's peer")
	flags.BoolVar(&o.isSaved, "saved", false, "like --survey, but print the saved receipts and ask no station")
	flags.StringVar(&o.region, "region", "", "with --survey or --saved: only the stations of the region with this `NAME`")
	flags.StringVar(&o.subject, "subject", "", "with --survey or --saved: only this `SUBJECT`, and its stations")
	flags.BoolVar(&o.isCSV, "csv", false, "with --survey or --saved: print CSV")
	flags.DurationVar(&o.timeout, "timeout", survey.DefaultDuration, "longest `DURATION` of the survey, at most 10m")
	command.MarkFlagsMutuallyExclusive("survey", "saved", "export")
	command.MarkFlagsMutuallyExclusive("json", "csv")
}

func (o *stateOptions) checkSurveyFlags(command *cobra.Command) error {
	for _, name := range []string{"region", "subject", "csv", "timeout"} {
		if command.Flags().Changed(name) && !o.isSurvey && (!o.isSaved || name == "timeout") {
			return fmt.Errorf("--%s needs --survey", name)
		}
	}
	switch {
	case !o.isSurvey && !o.isSaved:
	case o.rosterPath == "":
		return errors.New("the stations' keys are unknown; add --roster FILE")
	case command.Flags().Changed("device") && o.deviceName == "", command.Flags().Changed("subject") && o.subject == "":
		return errors.New("--device or --subject is empty")
	case o.timeout < time.Second || o.timeout > survey.MaxDuration:
		return fmt.Errorf("--timeout is %v, expected 1s to %v", o.timeout, survey.MaxDuration)
	}
	return nil
}

// runStateSurvey prints what is known also after an interrupt, or a survey that has broken off.
func runStateSurvey(command *cobra.Command, options *stateOptions) error {
	devices, err := roster.Load(options.rosterPath)
	if err != nil {
		return err
	}
	peer, query := client.New(options.dataPath), fleet.Query{Device: options.deviceName, Subject: options.subject}
	if command.Flags().Changed("region") {
		query.Region = &options.region
	}
	stations, err := fleet.New(command.Context(), peer, devices)
	if err != nil {
		return err
	}
	var failure error
	if options.isSurvey {
		ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
		if failure, err = stations.Survey(ctx, query, options.timeout); ctx.Err() != nil {
			failure = errors.New("the survey was interrupted, so some states may be from earlier receipts")
		}
		stop()
	} else {
		err = stations.Load(command.Context())
	}
	if err != nil || client.HasCode(failure, client.CodeRefused) {
		return cmp.Or(err, failure)
	}
	summary, err := stations.Summarize(query)
	if err != nil {
		return err
	}
	stationCount := 0
	for _, count := range summary.Counts {
		stationCount += count
	}
	query.OmitsOK = !options.isJSON && !options.isCSV && !options.includesEnded && stationCount > maxFullStateCount
	states, _ := stations.ListStates(query) // Summarize has checked the query.
	output := bufio.NewWriter(command.OutOrStdout())
	switch {
	case options.isJSON:
		err = writeResultLines(command.Context(), output, peer, states)
	case options.isCSV:
		err = fleet.WriteCSV(output, states)
	default:
		err = printResultTable(output, states, &summary, query.OmitsOK)
	}
	err = cmp.Or(err, output.Flush())
	for _, alarm := range slices.Concat(summary.StationAlarms, summary.Alarms) {
		fmt.Fprintf(command.ErrOrStderr(), "ALARM %s\n", display.Escape(alarm))
	}
	return errors.Join(failure, err)
}

func writeResultLines(ctx context.Context, output io.Writer, peer *client.Client, states iter.Seq[fleet.Station]) error {
	encoder, payloads := display.NewJSONEncoder(output), map[string][]byte{}
	for station := range states {
		results := station.Results
		if station.Results = nil; len(results) == 0 {
			if err := encoder.Encode(resultLine{Station: station}); err != nil {
				return err
			}
		}
		for _, result := range results {
			payload := []byte(result.Text)
			if len(payload) < result.PayloadSize && payloads[result.ID] == nil {
				order, err := peer.GetOrder(ctx, result.ID)
				if payloads[result.ID] = order.Payload; err != nil {
					return err
				}
			}
			if len(payload) < result.PayloadSize {
				payload = payloads[result.ID]
			}
			if err := encoder.Encode(resultLine{station, &result, payload}); err != nil {
				return err
			}
		}
	}
	return nil
}

// printResultTable ends with the totals, which a long list would otherwise push off the screen.
func printResultTable(output io.Writer, states iter.Seq[fleet.Station], summary *fleet.Summary, omitsOK bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "STATION\tREGION\tSUBJECT\tID\tPAYLOAD\tSTATE\tAS OF\tNOTES")
	explanations, bufferedRowCount := map[string]string{}, 0
	for station := range states {
		if bufferedRowCount >= maxAlignedRowCount {
			if err := table.Flush(); err != nil {
				return err
			}
			bufferedRowCount = 0
		}
		if len(station.Results) == 0 {
			station.Results = []fleet.Result{{State: "-", Detail: "no order in force", AsOf: station.LastContact}}
		}
		bufferedRowCount += len(station.Results)
		for _, result := range station.Results {
			fmt.Fprintln(table, strings.Join(listResultCells(&station, &result, summary.Time.Time), "\t"))
			if result.Explanation != "" {
				explanations[result.Detail] = result.Explanation
			}
		}
	}
	fmt.Fprint(table, "\nREGION")
	for _, condition := range fleet.Conditions {
		fmt.Fprint(table, "\t", strings.ToUpper(string(condition)))
	}
	for _, region := range append(summary.Regions, fleet.Region{Name: "(total)", Counts: summary.Counts}) {
		fmt.Fprint(table, "\n", display.Escape(cmp.Or(region.Name, "(none)")))
		for _, condition := range fleet.Conditions {
			fmt.Fprint(table, "\t", region.Counts[condition])
		}
	}
	fmt.Fprintln(table)
	if omittedCount := summary.Counts[fleet.ConditionOK]; omitsOK && omittedCount > 0 {
		fmt.Fprintf(table, "--all adds %s in the condition ok.\n", formatCount(omittedCount, "station"))
	}
	for _, reason := range slices.Sorted(maps.Keys(explanations)) {
		fmt.Fprintf(table, "NOTE %s: %s.\n", reason, explanations[reason])
	}
	return table.Flush()
}

func listResultCells(station *fleet.Station, result *fleet.Result, now time.Time) []string {
	payload, asOf := fmt.Sprintf("%.40q", result.Text), "never"
	switch {
	case result.Tombstone || result.ID == "":
		payload = "-"
	case result.Text == "":
		payload = cmp.Or(result.Unavailable, formatCount(result.PayloadSize, "byte"))
	case len([]rune(result.Text)) > 40:
		payload += "..."
	}
	if !result.AsOf.IsZero() {
		asOf = formatAge(result.AsOf.Time, now)
	}
	var notes []string
	addNote := func(isPresent bool, note string) {
		if isPresent {
			notes = append(notes, display.Escape(note))
		}
	}
	addNote(len(station.Alarms) > 0, "ALARM "+strings.Join(station.Alarms, ", "))
	addNote(result.Value != "", "reports "+result.Value)
	addNote(result.Detail != "", result.Detail)
	addNote(result.Expired, "expired")
	addNote(result.IsFollowed, "a later command may have changed it")
	addNote(!result.AppliedAt.IsZero() && result.State != coverage.StateApplied, "it had reported applied at "+result.AppliedAt.UTC().Format(time.DateTime)+" UTC")
	addNote(station.Silent, "not answering now")
	return []string{
		display.Escape(station.Name), display.Escape(cmp.Or(station.Region, "-")), display.Escape(cmp.Or(result.Subject, "-")),
		cmp.Or(fmt.Sprintf("%.*s", shortIDLength, result.ID), "-"), payload, string(result.State), asOf, strings.Join(notes, "; "),
	}
}
