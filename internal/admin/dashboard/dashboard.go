// Package dashboard adds the page, the fleet's routes and its events to a console. The page is static and fetches JSON. The server
// searches and limits each list, so the roster's size does not reach the browser.
package dashboard

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/fleet"
	"marrowbasin.example/quorumcast/internal/admin/roster"
)

// AnyPort is the loopback address with a port that the operating system selects.
const AnyPort = "127.0.0.1:0"

const (
	// maxSummaryNameCount limits the stations that the summary of an event names.
	maxSummaryNameCount = 5
	// reportKeyPrefix precedes the keys of fleet.Options.OnChanges. Earlier releases saved only reportedUntilKey.
	reportKeyPrefix  = "reports/"
	reportedUntilKey = "results_reported_until"
)

//go:embed page
var pageFiles embed.FS

// Options configures Serve and ServeTemporary.
type Options struct {
	// Console needs no GetRoster.
	Console console.Options
	// RosterPath is loaded again whenever it changes. If it is empty, Roster is used.
	RosterPath string
	Roster     *roster.Roster
	Watch      fleet.Watch

	// isTemporary hides the proposals, which would not outlive the process, and lets a viewer request surveys.
	isTemporary bool
}

// Serve runs a console until ctx ends, and then returns nil. It calls onReady once the address is bound.
func Serve(ctx context.Context, options Options, onReady func(*console.Server)) (err error) {
	tracking := fleet.Options{RosterPath: options.RosterPath, Watch: options.Watch}
	if options.RosterPath != "" {
		tracking.RosterFile, _ = os.Stat(options.RosterPath) // roster.Load reports the failure.
		if options.Roster, err = roster.Load(options.RosterPath); err != nil {
			return err
		}
	}
	if err := options.Roster.CheckTargets(options.Watch.Targets); err != nil {
		return fmt.Errorf("--watch: %w", err)
	}
	peer := client.New(options.Console.DataDirectory)
	stations, err := fleet.New(ctx, peer, options.Roster)
	if err != nil {
		return err
	} else if err := stations.CheckOperator(ctx); err != nil {
		return err
	}
	_ = stations.Load(ctx) // Proposals do not depend on it. Run repeats what has failed, and reports it.
	options.Console.GetRoster = stations.GetRoster
	server, err := openPageServer(ctx, options.Console)
	if err != nil {
		return err
	}
	(&routes{stations, peer, options.isTemporary}).addRoutes(server)
	tracking.OnProblem = server.SetProblem
	var reportedUntil time.Time
	_ = reportedUntil.UnmarshalText(server.LoadState(reportedUntilKey)) // It stays zero without that key.
	stations.RestoreReports(server.LoadStates(reportKeyPrefix), reportedUntil)
	tracking.OnChanges = func(changes []fleet.Change, values map[string][]byte) error {
		return server.EmitWithStates(reportKeyPrefix, values, buildEvents(changes)...)
	}
	var tracker sync.WaitGroup
	defer tracker.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tracker.Go(func() { stations.Run(ctx, tracking) })
	onReady(server)
	return server.Serve(ctx)
}

// ServeTemporary is Serve without proposals, on a loopback address. The URL for onReady has a token that ends with the process.
func ServeTemporary(ctx context.Context, options Options, onReady func(url string)) error {
	options.isTemporary = true
	return runWithTemporaryToken(&options.Console, func(token string) error {
		return Serve(ctx, options, func(server *console.Server) { onReady(FormatLoginURL(server.GetURL(), token)) })
	})
}

func openPageServer(ctx context.Context, options console.Options) (*console.Server, error) {
	server, err := console.Open(ctx, options)
	if err == nil {
		page, _ := fs.Sub(pageFiles, "page") // The name is valid.
		server.HandlePage(http.FileServerFS(page))
	}
	return server, err
}

// runWithTemporaryToken requires a loopback address. During serve, options.StateDirectory has only a viewer's token.
func runWithTemporaryToken(options *console.Options, serve func(token string) error) (err error) {
	if host, _, err := net.SplitHostPort(options.Address); err != nil || !console.IsLoopbackHost(host) {
		return fmt.Errorf("the dashboard's address is %q, expected a loopback HOST:PORT such as 127.0.0.1:8470; use 'ssh -L' or 'quorumcast console' for remote access",
			options.Address)
	}
	directory, err := os.MkdirTemp("", "quorumcast-dashboard-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	token, err := console.CreateToken(directory, "dashboard", console.RoleViewer)
	if err != nil {
		return err
	}
	options.StateDirectory, options.IsReadOnly = directory, true
	return serve(token)
}

// FormatLoginURL returns a URL of the page that logs in with token. A browser sends the fragment to no server.
func FormatLoginURL(consoleURL, token string) string { return consoleURL + "/#token=" + token }

func buildEvents(changes []fleet.Change) (events []console.Event) {
	for _, change := range changes {
		names := strings.Join(change.Stations[:min(len(change.Stations), maxSummaryNameCount)], ", ")
		if otherCount := change.StationCount - maxSummaryNameCount; otherCount > 0 {
			names += fmt.Sprintf(" and %d more", otherCount)
		}
		event := console.Event{Data: change}
		switch change.Kind {
		case fleet.ChangeDark:
			event.Type, event.Summary, event.Notify = "station.dark", "No answer from "+names, change.IsWatched
		case fleet.ChangeReturned:
			event.Type, event.Summary, event.Notify = "station.returned", "An answer again from "+names, change.IsWatched
		case fleet.ChangeFault:
			event.Type, event.Notify = "value."+change.Detail, true
			event.Summary = fmt.Sprintf("Order %.12s for %s: the equipment is %s at %s", change.OrderID, change.Subject, change.Detail, names)
		case fleet.ChangeResult:
			event.Type, event.Summary = "result.reported", fmt.Sprintf("Order %.12s for %s: %s at %s", change.OrderID, change.Subject, change.State, names)
			if change.Detail != "" {
				event.Summary += " (" + change.Detail + ")"
			}
			if change.State.IsFailure() {
				events = append(events, event)
				event.Type, event.Notify = "order.failed", true
			}
		}
		events = append(events, event)
	}
	return events
}
