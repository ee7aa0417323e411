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
	label, err := record.ReadArmorLabel(text)
	if err != nil {
		return err
	}
	var description any
	var printText func()
	switch label {
	case chainLabel:
		chain, err := record.ParseChain(text)
		if err != nil {
			return err
		}
		described := describeChain(chain)
		description, printText = described, func() { printChain(output, described, options.isFull) }
	case record.TypeCertificate.String():
		certificate, err := record.ParseCertificate(text)
		if err != nil {
			return err
		}
		described := describeCertificate(certificate)
		description, printText = described, func() { described.print(output) }
	default:
		described, err := inspectDocument(text, options)
		if err != nil {
			return err
		}
		description, printText = described, func() { described.print(output, options.isFull) }
	}
	if options.isJSON {
		return writeJSON(output, description)
	}
	printText()
	return nil
}

func printChain(output io.Writer, description *chainDescription, hasHistory bool) {
	description.print(output)
	if hasHistory && description.Genesis != nil {
		fmt.Fprintln(output, "GENESIS")
		description.Genesis.print(output)
		for _, rotation := range description.Rotations {
			fmt.Fprintln(output, "ROTATION")
			rotation.print(output, true)
		}
	}
}

// documentDescription is a *recordDescription or a *batchDescription.
type documentDescription interface {
	print(output io.Writer, isFull bool)
}

func inspectDocument(text []byte, options *inspectOptions) (documentDescription, error) {
	document, err := record.ParseDocument(text)
	if err != nil {
		return nil, err
	}
	file := document.Files()[0]
	if options.payloadPath != "" {
		if document.Label() != record.TypeOrder.String() {
			return nil, fmt.Errorf("--payload-out needs an order, and this is a %s", document.Label())
		}
		if err := writeOutputFile(options.payloadPath, file.Payload()); err != nil {
			return nil, err
		}
	}
	if document.IsBatch() {
		description, err := describeBatch(options.chain, document, options.fleet, time.Now())
		return description, suggestNextStep(err)
	}
	description, err := describeRecord(options.chain, file, time.Now())
	if err != nil {
		return nil, suggestNextStep(err)
	}
	description.nameDevices(options.fleet)
	return description, nil
}
