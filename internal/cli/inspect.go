package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

type inspectOptions struct {
	chainPath, payloadPath, rosterPath string
	fleet                              *roster.Roster
	chain                              *record.Chain
	isJSON, isFull                     bool
}

func newInspectCommand() *cobra.Command {
	var options inspectOptions
	command := &cobra.Command{
		Use:   "inspect RECORD...",
		Short: "Show the content of a record, batch, chain or device certificate",
		Long: `Show the content of a record, batch, chain or device certificate.

With --chain and several records, it lists which signatures each still needs.
This does not decide whether a record is authorized; 'quorumcast verify' does.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if len(paths) > 1 && options.payloadPath != "" {
				return fmt.Errorf("--payload-out needs one record, got %d", len(paths))
			}
			if options.chain, err = readOptionalChainFile(options.chainPath); err != nil {
				return err
			}
			if options.fleet, err = readOptionalRoster(options.rosterPath); err != nil {
				return err
			}
			return reportEachFile(command.OutOrStdout(), paths, options.isJSON, func(output io.Writer, path string) error {
				_, err := parseArmoredFile(path, func(text []byte) (any, error) { return nil, inspectText(output, text, &options) })
				return err
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.chainPath, "chain", "", "`CHAIN` file, to name the signers")
	flags.StringVar(&options.rosterPath, "roster", "", "roster `FILE`, to count the stations that each order targets")
	flags.StringVar(&options.payloadPath, "payload-out", "", "write the order's exact payload to `FILE`")
	flags.BoolVar(&options.isFull, "full", false, "show long payloads and lists in full, and every rotation of a chain")
	flags.BoolVar(&options.isJSON, "json", false, "print JSON")
	return command
}

func inspectText(output io.Writer, text []byte, options *inspectOptions) error {
	description, err := describeText(text, options)
	if err != nil {
		return err
	} else if options.isJSON {
		return writeJSON(output, description)
	}
	description.print(output, options.isFull)
	return nil
}

func describeText(text []byte, options *inspectOptions) (documentDescription, error) {
	switch label, err := record.ReadArmorLabel(text); {
	case err != nil:
		return nil, err
	case label == chainLabel:
		chain, err := record.ParseChain(text)
		if err != nil {
			return nil, err
		}
		return describeChain(chain), nil
	case label == record.TypeCertificate.String():
		certificate, err := record.ParseCertificate(text)
		if err != nil {
			return nil, err
		}
		return describeCertificate(certificate), nil
	}
	document, err := record.ParseDocument(text)
	if err != nil {
		return nil, err
	}
	if options.payloadPath != "" {
		if document.Label() != record.TypeOrder.String() {
			return nil, fmt.Errorf("--payload-out needs an order, and this is a %s", document.Label())
		} else if err := document.Files()[0].CheckPayload(); err != nil {
			return nil, err
		}
		if err := writeOutputFile(options.payloadPath, document.Files()[0].Payload()); err != nil {
			return nil, err
		}
	}
	description, err := describeDocument(options.chain, document, options.fleet, time.Now())
	return description, suggestNextStep(err)
}
