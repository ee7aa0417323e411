package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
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

// writeJSON writes value as one indented JSON document.
func writeJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// addDataFlag defines the mandatory flag --data.
func addDataFlag(command *cobra.Command, dataDirectory *string) {
	command.Flags().StringVar(dataDirectory, "data", "", "the peer's data directory `DIR`")
	_ = command.MarkFlagDirname("data") // The flag exists.
	requireFlags(command, "data")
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
