// Package cli implements the commands of the quorumcast program.
//
// A command reads and writes only the streams of its cobra.Command, and returns
// an error that names the cause and the next step. Execute prints that error.
// A command that must clean up on SIGINT or SIGTERM installs its own handler.
package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/osutil/systemlog"
	"marrowbasin.example/quorumcast/internal/version"
)

// exitStatusError is a failure with an exit status of its own.
type exitStatusError struct {
	error
	exitStatus int
}

// Execute runs the command named by arguments and returns its exit status.
func Execute(arguments []string, input io.Reader, output, errorOutput io.Writer) int {
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // A nil slice would select os.Args.
	root.SetIn(input)
	output = &checkedWriter{destination: output}
	root.SetOut(output)
	root.SetErr(errorOutput)
	err := root.Execute()
	if writeErr := getWriteError(output); err == nil && writeErr != nil {
		err = fmt.Errorf("the command completed, but its output was lost: %w", writeErr)
	}
	if err != nil {
		fmt.Fprintf(errorOutput, "%squorumcast: %s\n", systemlog.GetErrorPrefix(errorOutput), display.EscapeMessage(err.Error()))
		if failure, hasStatus := errors.AsType[exitStatusError](err); hasStatus {
			return failure.exitStatus
		}
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "quorumcast",
		Short:         "Carry orders co-signed by M of N administrators to every peer",
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w; see '%s --help'", err, command.CommandPath())
	})
	addCommandGroup(root, "Create a network and enroll devices:",
		newKeyCommand(), newGenesisCommand(), newDeviceCommand())

	addCommandGroup(root, "Create, sign and check records:",
		newOrderCommand(), newProposeCommand(), newSignCommand(), newMergeCommand(), newInspectCommand(), newVerifyCommand())

	addCommandGroup(root, "Change who is trusted:",
		newRotationCommand(), newRevocationCommand(), newSupplementCommand())

	addCommandGroup(root, "Run and operate a peer:",
		newDemoCommand(), newRunCommand(), newPublishCommand(), newStatusCommand(), newCoverageCommand(), newConsoleCommand(), newDashboardCommand(),
		newDoctorCommand(), newRecoveryCommand(), newChainCommand(), newAuditCommand(), newCourierCommand())

	addCommandGroup(root, "Read and act on orders:",
		newStateCommand(), newLogCommand(), newCurrentCommand(), newConsumerCommand())

	addUsageToArgumentErrors(root)
	refuseSecondValues(root)
	return root
}

// addUsageToArgumentErrors completes the cobra messages for a wrong argument
// count or a missing flag, which do not say what the command expects.
func addUsageToArgumentErrors(command *cobra.Command) {
	if validateArguments := command.Args; validateArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := cmp.Or(validateArguments(command, arguments), command.ValidateRequiredFlags()); err != nil {
				return fmt.Errorf("%w; usage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

// addCommandGroup adds commands to root under one heading of its help text.
func addCommandGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}
