package cli

import (
	"context"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// fleetOptions are the console's flags about the stations.
type fleetOptions struct{ rosterPath string }

func (o *fleetOptions) addFlags(command *cobra.Command) { addRosterFlag(command, &o.rosterPath) }

// serveConsole runs a console until ctx ends. It calls onReady once the console's address is bound.
func (o *fleetOptions) serveConsole(ctx context.Context, options console.Options, onReady func(*console.Server)) error {
	fleet, err := roster.Load(o.rosterPath)
	if err != nil {
		return err
	}
	options.GetRoster = func() *roster.Roster { return fleet }
	server, err := console.Open(ctx, options)
	if err != nil {
		return err
	}
	onReady(server)
	return server.Serve(ctx)
}
