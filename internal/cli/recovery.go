package cli

import (
	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
)

func newRecoveryCommand() *cobra.Command {
	command := newStatusReportCommand((*client.Client).CloseSnapshot)
	command.Use = "close --data DIR [--json]"
	command.Short = "Stop waiting for witnesses that are gone"
	command.Long = "Close the recovery snapshot with the answers that have arrived, so that consumers get orders again.\n" +
		"If only a missing witness knew what the lost disk held, a one-shot command can be offered again, or\n" +
		"an actuator can go back to an older order. Check the equipment first. On a closed snapshot whose recovery\n" +
		"has made no progress for 2 minutes, it stops the wait for the listed orders too."
	return newParentCommand("recovery", "Intervene in the recovery after a lost or restored disk", command)
}
