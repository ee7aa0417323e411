package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/lab/observer"
)

func newObserveCommand() *cobra.Command {
	var flags runFlags
	var options observer.Options
	var startTime, historyPath string
	command := &cobra.Command{
		Use:   "observe SCENARIO",
		Short: "Run one unmodified daemon on this machine, and record what it does under faults that you cause",
		Long: "Run one peer of a scenario as an unmodified daemon, publish its orders and follow its log, until duration_s.\n" +
			"The scenario may have only publish events, and the machines' clocks must agree when they boot.\n" +
			"After a power cut or a kill, give the same command again. On a replaced machine, use a new history file and judge both.\n" +
			"'observe judge' checks the histories of all machines. Its --outages file has the form\n" +
			`[{"peers": [3, 4], "from_s": 60, "until_s": 105}]. A slow disk or a wrong clock is no outage.`,
		Example: "  quorumcast-lab observe scenarios/machine-faults.json --peer 7 --bootstrap alpha:7450 --start 2027-01-08T12:00:00Z \\\n" +
			"    --quorumcast bin/quorumcast --data /mnt/test/peer --history peer-7.jsonl",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := flags.loadPlan(command, arguments[0])
			if err != nil {
				return err
			}
			if options.StartTime, err = parseStartTime(startTime); err != nil {
				return err
			}
			history, err := os.OpenFile(historyPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o666)
			if err != nil {
				return fmt.Errorf("--history: %w", err)
			}
			options.History = history
			if options.Earlier, err = decodeFile(historyPath, observer.ReadHistory); err == nil {
				err = observer.Run(command.Context(), plan, options)
			}
			return errors.Join(err, history.Close())
		},
	}
	flags.registerScenario(command)
	command.Flags().IntVar(&options.PeerIndex, "peer", 0, "this machine is peer `N` of the scenario, from 0")
	command.Flags().StringSliceVar(&options.Bootstrap, "bootstrap", nil, "join through `HOST:PORT`")
	command.Flags().StringVar(&options.ListenAddress, "listen", ":7450", "the daemon's UDP `ADDRESS`")
	command.Flags().StringVar(&options.Executable, "quorumcast", "quorumcast", "the daemon's `PROGRAM`")
	command.Flags().StringVar(&options.Directory, "data", "", "the daemon's `DIR`, which is enrolled if it does not exist")
	command.Flags().StringVar(&startTime, "start", "", "scenario time 0 is `TIME`, in RFC 3339 or Unix seconds")
	command.Flags().StringVar(&historyPath, "history", "", "append the observations to `FILE`, on storage that the faults do not affect")
	for _, name := range []string{"peer", "bootstrap", "data", "start", "history"} {
		_ = command.MarkFlagRequired(name) // It fails only for an unknown flag.
	}
	command.AddCommand(newJudgeCommand())
	return command
}

func newJudgeCommand() *cobra.Command {
	var flags runFlags
	var outagesPath string
	command := &cobra.Command{
		Use:   "judge SCENARIO HISTORY...",
		Short: "Check the histories of all machines against the promises, and print the report",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			plan, err := flags.loadPlan(command, arguments[0])
			if err != nil {
				return err
			}
			outages, err := readOutagesFile(outagesPath)
			if err != nil {
				return fmt.Errorf("--outages: %w", err)
			}
			var events []observer.Event
			for _, path := range arguments[1:] {
				history, err := decodeFile(path, observer.ReadHistory)
				if err != nil {
					return err
				}
				events = append(events, history...)
			}
			result, err := observer.Judge(plan.Scenario, events, outages)
			if err != nil {
				return err
			}
			return flags.writeReport(command, result)
		},
	}
	flags.register(command)
	command.Flags().StringVar(&outagesPath, "outages", "", "JSON `FILE` with the periods in which peers were off, paused, cut off or had a full disk")
	return command
}

// readOutagesFile returns no outages for an empty path.
func readOutagesFile(path string) (outages []observer.Outage, err error) {
	if path == "" {
		return nil, nil
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(contents, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&outages)
	return outages, err
}
