package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/dashboard"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

const defaultWatchInterval = 15 * time.Minute

// fleetOptions are the console's flags about the stations.
type fleetOptions struct {
	command       *cobra.Command
	rosterPath    string
	watchedGroups []string
	watchInterval time.Duration
}

func (o *fleetOptions) addFlags(command *cobra.Command) {
	o.command = command
	addRosterFlag(command, &o.rosterPath)
	command.Flags().StringArrayVar(&o.watchedGroups, "watch", nil, "survey these `GROUPS` at an interval, and notify of dark stations; * is every station (repeatable)")
	command.Flags().DurationVar(&o.watchInterval, "watch-interval", defaultWatchInterval, "`DURATION` between two surveys of --watch, at least 1m")
}

func (o *fleetOptions) parseWatch() (watch fleet.Watch, err error) {
	switch {
	case o.watchedGroups == nil && o.command.Flags().Changed("watch-interval"):
		return watch, errors.New("--watch-interval needs --watch")
	case o.watchedGroups == nil:
		return watch, nil
	case o.watchInterval < fleet.MinWatchInterval:
		return watch, fmt.Errorf("--watch-interval is %v, expected at least %v", o.watchInterval, fleet.MinWatchInterval)
	}
	devices, err := roster.Load(o.rosterPath)
	if err != nil {
		return watch, err
	}
	if watch.Targets, err = drafting.ParseTargets(o.watchedGroups, nil, devices); err != nil {
		return watch, fmt.Errorf("--watch: %w", err)
	}
	watch.Interval = o.watchInterval
	return watch, nil
}

// serveConsole runs a console until ctx ends. It calls onReady once the console's address is bound.
func (o *fleetOptions) serveConsole(ctx context.Context, options console.Options, onReady func(*console.Server)) error {
	watch, err := o.parseWatch()
	if err != nil {
		return err
	}
	return dashboard.Serve(ctx, dashboard.Options{Console: options, RosterPath: o.rosterPath, Watch: watch}, func(server *console.Server) {
		if watch.Interval > 0 {
			fmt.Fprintf(o.command.OutOrStdout(), "Watching every %v, which costs a metered station about %.1f MB a month.\n", watch.Interval, float64(watch.ComputeMonthlyBytes())/1e6)
		}
		onReady(server)
	})
}
