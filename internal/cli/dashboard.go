package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var options dashboard.Options
	command := &cobra.Command{
		Use:   "dashboard --data DIR --roster FILE [--listen HOST:PORT]",
		Short: "Serve the console's page without proposals: orders, regions, stations and alarms",
		Long: `Serve the console's page without proposals: orders, regions, stations and alarms.

DIR must be a running peer with an operator certificate. The page is served on a loopback
address only, and its URL has a secret that changes at every start. It follows the log and the
roster file, and surveys the stations of new orders by itself, which costs them some data.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runUntilSignal(command, func(ctx context.Context) error {
				return dashboard.ServeTemporary(ctx, options, func(url string) { fmt.Fprintf(command.OutOrStdout(), "Dashboard: %s\n", url) })
			})
		},
	}
	addDataFlag(command, &options.Console.DataDirectory)
	addRosterFlag(command, &options.RosterPath)
	command.Flags().StringVar(&options.Console.Address, "listen", dashboard.AnyPort, "loopback `HOST:PORT`; port 0 selects a free one")
	return command
}
