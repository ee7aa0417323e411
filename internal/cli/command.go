package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
)

// newParentCommand returns a command that only holds subcommands. Unlike the
// cobra default, a misspelled subcommand is a failure.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	parent := &cobra.Command{
		Use:   name,
		Short: summary,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				return fmt.Errorf("unknown command %q; see '%s --help'", arguments[0], command.CommandPath())
			}
			return command.Help()
		},
	}
	parent.AddCommand(subcommands...)
	return parent
}

// requireFlags marks the named flags of command as mandatory.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err) // The flag is not defined: a programming error.
		}
	}
}

// addRequiredFlag defines a mandatory string flag.
func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	requireFlags(command, name)
}

// writeJSON writes value as one indented JSON document.
func writeJSON(output io.Writer, value any) error {
	encoder := display.NewJSONEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// addDataFlag defines the mandatory flag --data.
func addDataFlag(command *cobra.Command, dataDirectory *string) {
	addRequiredFlag(command, dataDirectory, "data", "the peer's data directory `DIR`")
	_ = command.MarkFlagDirname("data") // The flag exists.
}

// newPeerCommand returns a command that takes --data. run gets its value, and the arguments.
func newPeerCommand(use, summary string, validateArguments cobra.PositionalArgs, run func(*cobra.Command, string, []string) error) *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use: use, Short: summary, Args: validateArguments,
		RunE: func(command *cobra.Command, arguments []string) error { return run(command, dataDirectory, arguments) },
	}
	addDataFlag(command, &dataDirectory)
	return command
}

// newReportCommand returns a command that prints a running peer's answer to request, with writeText or as JSON.
func newReportCommand[T any](use, summary string, request func(*client.Client, context.Context) (T, error), writeText func(io.Writer, T) error) *cobra.Command {
	var isJSON bool
	command := newPeerCommand(use, summary, cobra.NoArgs, func(command *cobra.Command, dataDirectory string, _ []string) error {
		report, err := request(client.New(dataDirectory), command.Context())
		if err != nil {
			return err
		} else if isJSON {
			return writeJSON(command.OutOrStdout(), report)
		}
		return writeText(command.OutOrStdout(), report)
	})
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON, with counters")
	return command
}

// runUntilSignal calls run with a context that SIGINT or SIGTERM ends, which is
// not a failure. A second signal ends the process at once.
func runUntilSignal(command *cobra.Command, run func(context.Context) error) error {
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	if err := run(ctx); ctx.Err() == nil || !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
