package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/console"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

type proposeOptions struct {
	consoleOptions
	draft                                       console.DraftRequest
	order                                       console.OrderRequest
	reason, payloadPath, sheetPath, withdrawnID string
	signingPeriod                               time.Duration
	isJSON                                      bool
	draftWarnings                               []string
}

func newProposeCommand() *cobra.Command {
	var options proposeOptions
	command := &cobra.Command{
		Use:   "propose --console URL [--reason TEXT] (RECORD | --subject TEXT --text PAYLOAD --device NAME | --from SHEET | --cancel ID | --withdraw ID)",
		Short: "Ask the administrators to sign an order, a sheet or a cancellation",
		Long: `Ask the administrators to sign an order, a sheet or a cancellation.

RECORD is the file of an order or a batch, and its signatures are added. Without one, a
console drafts the order from its roster and the orders in force. Every --console gets the
same bytes, and publishes at the last signature. The command succeeds once one console has
the proposal on disk; --withdraw needs all of them.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error { return runPropose(command, paths, &options) },
	}
	flags := command.Flags()
	options.addConsoleFlags(command, "`URL` of a console")
	options.addTokenFlag(command)
	flags.StringVar(&options.reason, "reason", "", "`TEXT` for the administrators")
	flags.DurationVar(&options.signingPeriod, "sign-within", console.DefaultSigningPeriod, "`DURATION` until the deadline for the signatures")
	flags.StringVar(&options.order.Subject, "subject", "", "`TEXT` that names what the order controls")
	flags.StringVar(&options.order.Payload, "text", "", "the `PAYLOAD`")
	flags.StringVar(&options.payloadPath, "payload", "", "`FILE` with the payload as text, or - for standard input")
	flags.StringArrayVar(&options.order.Groups, "group", nil, "device `GROUP` that the order targets, or * for every device (repeatable)")
	flags.StringArrayVar(&options.order.Devices, "device", nil, "`NAME` of a device that the order targets (repeatable)")
	flags.BoolVar(&options.order.OneShot, "one-shot", false, "a command, which runs at most once and supersedes no other order")
	flags.StringVar(&options.order.Expires, "expires", "", "a duration such as 30m, an RFC 3339 `TIME`, or never")
	flags.StringVar(&options.sheetPath, "from", "", "`SHEET` of orders as for 'order create', or - for standard input")
	flags.BoolVar(&options.draft.Compress, "compress", false, compressUsage)
	flags.StringVar(&options.draft.Cancel, "cancel", "", "propose the cancellation of the proposal or published order `ID`")
	flags.BoolVar(&options.draft.Tombstone, "tombstone", false, "cancel by a tombstone in any case")
	flags.StringVar(&options.withdrawnID, "withdraw", "", "close the open proposal `ID`")
	flags.BoolVar(&options.isJSON, "json", false, "print each console's proposal as a line of JSON")
	requireFlags(command, "console")
	command.MarkFlagsMutuallyExclusive("subject", "from", "cancel", "withdraw")
	command.MarkFlagsMutuallyExclusive("text", "payload")
	return command
}

func (o *proposeOptions) checkFlags(command *cobra.Command, paths []string) error {
	hasFlag := command.Flags().Changed
	if (hasFlag("subject") || hasFlag("from") || hasFlag("cancel") || hasFlag("withdraw")) == (len(paths) > 0) {
		return errors.New("expected exactly one of RECORD, --subject, --from, --cancel and --withdraw")
	}
	for _, name := range []string{"text", "payload", "group", "device", "one-shot", "expires"} {
		if hasFlag(name) && !hasFlag("subject") {
			return fmt.Errorf("--%s has an effect only with --subject", name)
		}
	}
	if hasFlag("withdraw") && !orderIDPattern.MatchString(o.withdrawnID) {
		return fmt.Errorf("--withdraw is %.70q, expected 8 to 64 hexadecimal digits", o.withdrawnID)
	}
	if o.draft.Compress && !hasFlag("subject") && !hasFlag("from") {
		return errors.New("--compress has an effect only with --subject or --from")
	}
	if o.draft.Tombstone && !hasFlag("cancel") {
		return errors.New("--tombstone has an effect only with --cancel")
	}
	return nil
}

func runPropose(command *cobra.Command, paths []string, options *proposeOptions) error {
	if err := options.checkFlags(command, paths); err != nil {
		return err
	}
	clients, err := options.newOperatorClients()
	if err != nil {
		return err
	}
	if command.Flags().Changed("withdraw") {
		_, err := options.sendRequest(command, clients, "/v1/proposals/"+options.withdrawnID+"/withdrawal", console.ReasonRequest{Reason: options.reason})
		return err
	}
	document, err := options.getDocument(command, clients, paths)
	if err != nil {
		return err
	}
	if !options.isJSON {
		if err := printOrders(command.OutOrStdout(), nil, document, nil, false); err != nil {
			return err
		}
	}
	request := console.ProposalRequest{Record: string(document.Armor()), Reason: options.reason}
	if command.Flags().Changed("sign-within") {
		request.Deadline = client.Timestamp{Time: time.Now().Add(options.signingPeriod)}
	}
	acceptedCount, err := options.sendRequest(command, clients, "/v1/proposals", request)
	switch {
	case acceptedCount == 0 && len(paths) == 0 && errors.Is(err, console.ErrNoAnswer):
		return fmt.Errorf("%w; it may have stored proposal %.12s, so look for that before you draft again", err, document.ID())
	case acceptedCount == 0:
		return err
	case err != nil:
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %v\n", err)
	}
	return nil
}

func (o *proposeOptions) getDocument(command *cobra.Command, clients []*console.Client, paths []string) (_ *record.Document, err error) {
	if len(paths) > 0 {
		return parseArmoredFile(paths[0], func(text []byte) (*record.Document, error) { return console.ParseOrders(string(text)) })
	}
	if command.Flags().Changed("subject") {
		o.draft.Order = &o.order
	}
	if o.payloadPath != "" {
		var payload []byte
		payload, err = readInput(command, o.payloadPath, record.MaxPayloadSize)
		o.order.Payload = string(payload)
	} else if command.Flags().Changed("from") {
		o.draft.Sheet, err = readInput(command, o.sheetPath, drafting.MaxSheetSize)
		o.draft.Sheet = append([]byte{}, o.draft.Sheet...)
	}
	if err != nil {
		return nil, err
	} else if !utf8.ValidString(o.order.Subject) || !utf8.ValidString(o.order.Payload) {
		return nil, errors.New("the subject or the payload is not UTF-8; draft a binary payload with 'quorumcast order create --console', and propose that file")
	}
	draft, err := callFirstConsole[console.Draft](command.Context(), clients, "/v1/drafts", o.draft)
	if err != nil {
		return nil, err
	}
	o.draftWarnings = draft.Warnings
	return console.ParseOrders(draft.Record)
}

// sendRequest reports each console's proposal, and returns the number of consoles that have accepted request.
func (o *proposeOptions) sendRequest(command *cobra.Command, clients []*console.Client, path string, request any) (acceptedCount int, err error) {
	output := command.OutOrStdout()
	var failures []error
	for result := range callConsoles[console.Proposal](command.Context(), clients, path, request) {
		if result.err != nil {
			failures = append(failures, result.err)
			continue
		}
		proposal := result.response
		proposal.Warnings = summarizeLines(append(proposal.Warnings, o.draftWarnings...), 0)
		if acceptedCount++; o.isJSON {
			_ = json.NewEncoder(output).Encode(proposal) // Execute reports lost output.
			continue
		}
		for _, order := range proposal.Orders {
			for _, replaced := range order.Replaces {
				printConsoleText(output, "Replaces", fmt.Sprintf("%s: %.60s", order.Subject, replaced.Text))
			}
		}
		printConsoleWarnings(output, proposal.Warnings)
		fmt.Fprintf(output, "%s: %s\n", result.url, display.Escape(fmt.Sprintf("proposal %.12s is %s with %d of %d signatures; deadline %s",
			proposal.ID, proposal.State, len(proposal.Signed), proposal.Threshold, proposal.Deadline)))
	}
	if acceptedCount > 0 { // A console that lacks a proposal needs no withdrawal.
		failures = slices.DeleteFunc(failures, func(err error) bool { return client.HasCode(err, client.CodeNotFound) })
	}
	return acceptedCount, errors.Join(failures...)
}
