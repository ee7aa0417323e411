package cli

import (
	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
)

func newRecoveryCommand() *cobra.Command {
	command := newReportCommand("close --data DIR [--json]", "Stop waiting for witnesses that are gone", (*client.Client).CloseSnapshot, printStatus)
	command.Long = "End the fence with the orders that this device has, so that consumers get earlier setpoints again.\n" +
		"If only a missing witness knows of a later order, an actuator can go back to an older one.\n" +
		"Check the equipment first."
	return newParentCommand("recovery", "Intervene in the recovery after a lost or restored disk", command)
}
