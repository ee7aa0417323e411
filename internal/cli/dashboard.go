package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
)

func newDashboardCommand() *cobra.Command {
	var dataDirectory, rosterPath, address string
	command := &cobra.Command{
		Use:   "dashboard --data DIR --roster FILE [--listen HOST:PORT]",
		Short: "Serve a page with live orders, coverage by region, unconfirmed stations and alarms",
		Long: `Serve a page with live orders, coverage by region, unconfirmed stations and alarms.

DIR must be a running peer with an operator certificate. The page is served on a loopback
address only, under a secret path that changes at every start. It follows the log and the
roster file, and surveys new orders by itself. Each survey costs every station some data.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			peer := client.New(dataDirectory)
			return runUntilSignal(command, func(ctx context.Context) error {
				return dashboard.Serve(ctx, dashboard.Options{Peer: peer, RosterPath: rosterPath, Address: address, OnReady: func(url string) {
					fmt.Fprintf(command.OutOrStdout(), "Dashboard: %s\n", url)
				}})
			})
		},
	}
	addDataFlag(command, &dataDirectory)
	addRosterFlag(command, &rosterPath)
	command.Flags().StringVar(&address, "listen", dashboard.AnyPort, "loopback `HOST:PORT`; port 0 selects a free one")
	return command
}
