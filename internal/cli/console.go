package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
)

// webhookVariable keeps a secret URL out of the process list.
const webhookVariable = "QUORUMCAST_WEBHOOK"

func newConsoleCommand() *cobra.Command {
	var options console.Options
	var fleet fleetOptions
	command := &cobra.Command{
		Use:   "console --data DIR --roster FILE [--listen HOST:PORT]",
		Short: "Serve the control room's page and API, collect signatures, and publish",
		Long: `Serve the control room's page and API, collect signatures, and publish.

DIR must be a running peer with an operator certificate. The console keeps its state in
DIR/console. It holds no signing key: operators draft on the page or with 'propose', and
administrators answer with 'sign --console'. Operators need a token from 'console token
create'. Without a TLS certificate, it listens only on a loopback address.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logger, stopLogging := startLogging(command, datadir.LoggingConfig{})
			defer stopLogging()
			options.Logger, options.WebhookURL = logger, cmp.Or(options.WebhookURL, os.Getenv(webhookVariable))
			return runUntilSignal(command, func(ctx context.Context) error {
				return fleet.serveConsole(ctx, options, func(server *console.Server) {
					fmt.Fprintf(command.OutOrStdout(), "Console: %s\n", server.GetURL())
					if tokens, _ := console.ListTokens(console.GetStateDirectory(options.DataDirectory)); len(tokens) == 0 {
						fmt.Fprintf(command.OutOrStdout(), "Next: quorumcast console token create --data %s NAME\n", quoteArguments(options.DataDirectory))
					}
				})
			})
		},
	}
	addDataFlag(command, &options.DataDirectory)
	fleet.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&options.Address, "listen", console.DefaultAddress, "`HOST:PORT`; port 0 selects a free one")
	flags.StringVar(&options.CertificatePath, "tls-cert", "", "PEM `FILE` with the certificate chain for HTTPS")
	flags.StringVar(&options.KeyPath, "tls-key", "", "PEM `FILE` with its private key")
	flags.StringArrayVar(&options.URLs, "url", nil, "`URL` that administrators use, behind a proxy or tunnel (repeatable; default: from the certificate or --listen)")
	flags.StringVar(&options.WebhookURL, "webhook", "", "`URL` that gets a JSON request for each notification (default: $"+webhookVariable+")")
	flags.StringVar(&options.MapPath, "map", "", mapFlagUsage)
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	command.AddCommand(newTokenCommand())
	return command
}

func newTokenCommand() *cobra.Command {
	var isReadOnly, isJSON bool
	newCommand := func(use, summary string, argumentCount int, run func(*cobra.Command, string, []string) error) *cobra.Command {
		return newPeerCommand(use, summary, cobra.ExactArgs(argumentCount), func(command *cobra.Command, dataDirectory string, names []string) error {
			if _, err := datadir.Directory(dataDirectory).LoadCertificate(); err != nil {
				return fmt.Errorf("%w; check --data", err)
			}
			return run(command, console.GetStateDirectory(dataDirectory), names)
		})
	}
	create := newCommand("create --data DIR NAME", "Print a new token, which cannot be shown again", 1, func(command *cobra.Command, directory string, names []string) error {
		role := console.RoleOperator
		if isReadOnly {
			role = console.RoleViewer
		}
		secret, err := console.CreateToken(directory, names[0], role)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), secret)
		}
		return err
	})
	create.Flags().BoolVar(&isReadOnly, "read-only", false, "the token cannot propose or withdraw")
	list := newCommand("list --data DIR", "List the tokens' names and roles", 0, func(command *cobra.Command, directory string, _ []string) error {
		tokens, err := console.ListTokens(directory)
		if isJSON {
			return cmp.Or(writeJSON(command.OutOrStdout(), append([]console.Token{}, tokens...)), err)
		}
		for _, token := range tokens {
			fmt.Fprintf(command.OutOrStdout(), "%-24s %-9s %s\n", display.Escape(token.Name), display.Escape(string(token.Role)), token.CreatedAt)
		}
		return err
	})
	list.Flags().BoolVar(&isJSON, "json", false, "print a JSON array")
	revoke := newCommand("revoke --data DIR NAME", "Revoke a token, with immediate effect", 1, func(_ *cobra.Command, directory string, names []string) error {
		return console.RevokeToken(directory, names[0])
	})
	return newParentCommand("token", "Manage the tokens of a console's operators", create, list, revoke)
}
