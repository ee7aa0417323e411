// Command quorumcast-lab runs scenarios against the Quorumcast protocol, in virtual time or on real
// processes, and checks the outcome against the promises. It is never shipped to devices.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/display"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the program at once.
	os.Exit(executeCommand(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

// executeCommand runs the command named by arguments and returns its exit status.
func executeCommand(ctx context.Context, arguments []string, output, errorOutput io.Writer) int {
	root := &cobra.Command{
		Use:           "quorumcast-lab",
		Short:         "Run scenarios against the Quorumcast protocol and check its promises",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	root.AddCommand(newSimulateCommand(), newSurveyCommand(), newClusterCommand(), newEmulateCommand(), newObserveCommand(),
		newFaultsCommand(), newFloodCommand(), newRunCommand())
	root.SetArgs(append([]string{}, arguments...)) // A nil slice would select os.Args.
	root.SetOut(output)
	root.SetErr(errorOutput)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintf(errorOutput, "quorumcast-lab: %s\n", display.EscapeMessage(err.Error()))
		return 1
	}
	return 0
}
