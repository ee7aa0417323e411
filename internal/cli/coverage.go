package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/audit"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

// The exit statuses of coverage. Only exitGoalMissed says anything against a station.
const (
	exitGoalMissed      = 1
	exitNoSurvey        = 2
	exitEarlierReceipts = 3
)

// queueNoticeDelay is the time after which a survey that has not started is reported as waiting.
const queueNoticeDelay = 3 * time.Second

// markNoSurvey returns nil for nil.
func markNoSurvey(err error) error {
	if err == nil {
		return nil
	}
	return exitStatusError{err, exitNoSurvey}
}

type coverageFlags struct {
	coverage.Options
	dataDirectory, rosterPath, archivePath string
	isJSON, isCSV, listsAll                bool
}

func newCoverageCommand() *cobra.Command {
	var flags coverageFlags
	command := &cobra.Command{
		Use:   "coverage --data DIR --roster FILE ORDER_ID...",
		Short: "Survey the fleet, and list what each station did with an order or a batch",
		Long: `Survey the fleet, and compare the device-signed receipts with the roster.

ORDER_ID has 8 to 64 hexadecimal digits. An order's file or a batch file may be given instead.
One survey covers them all. DIR must be a running peer with an operator certificate. The survey
ends when every station has confirmed, or after --timeout. An interrupt prints what is known.
"Unconfirmed" means that the station lacks the order, or that no receipt has ever arrived.
A silent station keeps the state of its last receipt, with that receipt's time.

--wait and --applied also fail if the roster lacks a target, if a station that is targeted by
name or group has no consumer, or if a targeted station has a clone. They pass a revoked station,
an order that a station skipped for a higher one of the same survey, and a setpoint that a
higher setpoint has replaced. A command or a cancelled setpoint that may have run is "uncertain",
and fails. --applied passes a tombstone in force, but neither an order that it cancelled nor a
superseded command.

Exit status 1: a station falls short of --wait or --applied. 2: the survey could not be made, or
broke off. 3: no station falls short, but some confirmed earlier and do not answer now.`,
		Example: "  quorumcast coverage --data DIR --roster roster.csv ORDER_ID\n  quorumcast coverage --data DIR --roster roster.csv --wait --applied --targeted flood.qc",
		Args: func(command *cobra.Command, arguments []string) error {
			return markNoSurvey(cmp.Or(cobra.MinimumNArgs(1)(command, arguments), command.ValidateRequiredFlags(), command.ValidateFlagGroups()))
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if flags.OrderIDs, err = listOrderIDs(arguments); err != nil {
				return markNoSurvey(err)
			}
			report, err := flags.reportCoverage(command)
			if report == nil || !flags.AwaitsConsumers && !flags.AwaitsResults {
				return markNoSurvey(err)
			}
			switch shortfall := report.CheckGoal(flags.AwaitsResults); {
			case err != nil || shortfall == nil:
				return markNoSurvey(errors.Join(err, shortfall))
			case errors.Is(shortfall, coverage.ErrEarlierReceipts):
				return exitStatusError{shortfall, exitEarlierReceipts}
			default:
				return exitStatusError{shortfall, exitGoalMissed}
			}
		},
	}
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return markNoSurvey(command.Root().FlagErrorFunc()(command, err))
	})
	addDataFlag(command, &flags.dataDirectory)
	addRosterFlag(command, &flags.rosterPath)
	set := command.Flags()
	set.DurationVar(&flags.Timeout, "timeout", survey.DefaultDuration, "longest `DURATION` of the survey, at most 10m")
	set.BoolVar(&flags.AwaitsConsumers, "wait", false, "wait for the stations' consumers, and exit with status 1 unless every targeted station ends as stored or applied")
	set.BoolVar(&flags.AwaitsResults, "applied", false, "like --wait, but every targeted station must end as applied")
	set.BoolVar(&flags.AllowsUnknownOrder, "unknown-order", false, "survey orders that this peer does not hold, by their whole IDs")
	set.BoolVar(&flags.OmitsUntargeted, "targeted", false, "survey only the stations that the orders target")
	set.BoolVar(&flags.listsAll, "all", false, "list every station in the table, not only those that need attention")
	set.BoolVar(&flags.isJSON, "json", false, "print JSON, with every station")
	set.BoolVar(&flags.isCSV, "csv", false, "print CSV, with every station")
	set.StringVar(&flags.archivePath, "archive", "", "add the signed receipts to the `ARCHIVE` directory of 'audit export'")
	command.MarkFlagsMutuallyExclusive("json", "csv")
	return command
}

// listOrderIDs returns the IDs of the orders in those arguments that name files, and then the other arguments.
func listOrderIDs(arguments []string) (ids []string, err error) {
	var paths, statedIDs []string
	for _, argument := range arguments {
		if _, err := os.Stat(argument); err != nil && strings.Trim(strings.TrimSpace(argument), "0123456789abcdefABCDEF") == "" {
			statedIDs = append(statedIDs, argument)
		} else if err != nil {
			return nil, fmt.Errorf("%.80q is neither an order ID of 8 to 64 hexadecimal digits nor a file: %w", argument, errors.Unwrap(err))
		} else {
			paths = append(paths, argument)
		}
	}
	items, err := loadRecords(paths)
	for _, item := range items {
		if item.file.Type() != record.TypeOrder {
			return nil, fmt.Errorf("%s holds a %s, expected an order; publish a drill order and survey that", item.path, item.file.Type())
		}
		ids = append(ids, item.file.ID().String())
	}
	return append(ids, statedIDs...), err
}

func addRosterFlag(command *cobra.Command, path *string) {
	addRequiredFlag(command, path, "roster", "CSV `FILE` of the enrolled devices, with their keys")
}

// reportCoverage returns no report unless the survey has started.
func (f *coverageFlags) reportCoverage(command *cobra.Command) (*coverage.Report, error) {
	if f.Timeout < time.Second || f.Timeout > survey.MaxDuration {
		return nil, fmt.Errorf("--timeout is %v, expected 1s to %v", f.Timeout, survey.MaxDuration)
	}
	fleet, err := roster.Load(f.rosterPath)
	if err != nil {
		return nil, err
	}
	peer := client.New(f.dataDirectory)
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	run, err := coverage.NewSurvey(ctx, peer, fleet, f.Options)
	if client.HasCode(err, client.CodeNotFound) {
		return nil, fmt.Errorf("%w; check the ID with 'quorumcast log', or give all 64 digits and --unknown-order", err)
	} else if err != nil {
		return nil, err
	}
	showProgress := func(string) {}
	if file, isFile := command.ErrOrStderr().(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		showProgress = func(text string) { fmt.Fprint(file, "\r\x1b[K", text) }
	}
	notice := time.AfterFunc(queueNoticeDelay, func() {
		fmt.Fprintln(command.ErrOrStderr(), "The survey waits for its turn, since the network limits how many run and how often they start.")
	})
	failure := run.Run(ctx, func(answerCount, stationCount int) {
		notice.Stop()
		showProgress(fmt.Sprintf("%d of %d stations have answered; Ctrl-C prints the report", answerCount, stationCount))
	})
	notice.Stop()
	showProgress("")
	report := run.BuildReport()
	if report.Nonce == "" {
		return nil, failure
	} else if ctx.Err() != nil && !report.Finished {
		failure = errors.New("the survey was interrupted, so stations may be unconfirmed that would have answered")
	}
	if f.archivePath != "" {
		failure = errors.Join(failure, audit.ExportReceipts(f.archivePath, report, fleet))
	}
	switch output := command.OutOrStdout(); {
	case f.isJSON:
		return report, errors.Join(failure, writeJSON(output, report))
	case f.isCSV:
		return report, errors.Join(failure, report.WriteCSV(output))
	default:
		return report, errors.Join(failure, report.WriteTable(output, f.listsAll))
	}
}
