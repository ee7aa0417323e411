package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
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
		return options.withdrawProposal(command, clients)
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
	document, err := console.ParseOrders(draft.Record)
	if err == nil && o.draft.Order != nil {
		err = compareDraft(document, o.draft.Order)
	}
	return document, err
}

// withdrawProposal succeeds once every console has recorded the withdrawal. That includes a console that lacks the
// proposal, since an administrator's signature would create it there.
func (o *proposeOptions) withdrawProposal(command *cobra.Command, clients []*console.Client) error {
	var failures, absences []error
	var lackingClients []*console.Client
	id, request := "", console.WithdrawalRequest{Reason: o.reason}
	for result := range callConsoles[console.Proposal](command.Context(), clients, "/v1/proposals/"+o.withdrawnID+"/withdrawal", request) {
		switch {
		case client.HasCode(result.err, client.CodeNotFound):
			index := slices.IndexFunc(clients, func(other *console.Client) bool { return other.URL == result.url })
			lackingClients, absences = append(lackingClients, clients[index]), append(absences, result.err)
		case result.err != nil:
			failures = append(failures, result.err)
		default:
			o.printProposal(command.OutOrStdout(), result.url, result.response)
			if orderIDPattern.MatchString(result.response.ID) && strings.HasPrefix(result.response.ID, strings.ToLower(o.withdrawnID)) {
				id = result.response.ID
			}
		}
	}
	if id == "" {
		return errors.Join(append(failures, absences...)...)
	}
	request.IsKnownElsewhere = true
	for result := range callConsoles[console.Proposal](command.Context(), lackingClients, "/v1/proposals/"+id+"/withdrawal", request) {
		switch {
		case result.err != nil:
			failures = append(failures, fmt.Errorf("the withdrawal is not recorded at a console that lacked the proposal, "+
				"so signers can still publish it there; propose its cancellation: %w", result.err))
		case o.isJSON:
			o.printProposal(command.OutOrStdout(), result.url, result.response)
		default:
			fmt.Fprintf(command.OutOrStdout(), "%s: proposal %.12s is withdrawn; this console had lacked it\n", result.url, id)
		}
	}
	return errors.Join(failures...)
}

// sendRequest reports each console's proposal, and returns the number of consoles that have accepted request.
func (o *proposeOptions) sendRequest(command *cobra.Command, clients []*console.Client, path string, request any) (acceptedCount int, err error) {
	var failures []error
	for result := range callConsoles[console.Proposal](command.Context(), clients, path, request) {
		if result.err != nil {
			failures = append(failures, result.err)
			continue
		}
		acceptedCount++
		o.printProposal(command.OutOrStdout(), result.url, result.response)
	}
	return acceptedCount, errors.Join(failures...)
}

func (o *proposeOptions) printProposal(output io.Writer, consoleURL string, proposal console.Proposal) {
	if proposal.Warnings = summarizeLines(append(proposal.Warnings, o.draftWarnings...), 0); o.isJSON {
		_ = display.NewJSONEncoder(output).Encode(proposal) // Execute reports lost output.
		return
	}
	for _, order := range proposal.Orders {
		for _, replaced := range order.Replaces {
			printConsoleText(output, "Replaces", fmt.Sprintf("%s: %.60s", order.Subject, replaced.Text))
		}
		if order.UnlistedReplacedCount > 0 {
			printConsoleText(output, "Replaces", fmt.Sprintf("%s: %s", order.Subject, formatCount(order.UnlistedReplacedCount, "other order")))
		}
	}
	printConsoleWarnings(output, proposal.Warnings)
	fmt.Fprintf(output, "%s: %s\n", consoleURL, display.Escape(fmt.Sprintf("proposal %.12s is %s with %d of %d signatures; deadline %s",
		proposal.ID, proposal.State, len(proposal.Signed), proposal.Threshold, proposal.Deadline)))
}
