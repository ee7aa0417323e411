package cli

import (
	"crypto/rand"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

type orderOptions struct {
	chainPath, payloadPath, outputPath string
	subject, issuedAt, expiresAt       string
	expiresIn                          time.Duration
	groups                             []string
	isOneShot                          bool
}

func newOrderCommand() *cobra.Command {
	var options orderOptions
	create := &cobra.Command{
		Use:   "create --chain CHAIN --subject TEXT --payload FILE --out RECORD",
		Short: "Draft an unsigned order",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return runOrderCreate(command, &options) },
	}
	flags := create.Flags()
	flags.StringVar(&options.chainPath, "chain", "", "current `CHAIN` file")
	flags.StringVar(&options.subject, "subject", "", "`TEXT` that names what the order controls; a later order with the same subject supersedes this one")
	flags.StringVar(&options.payloadPath, "payload", "", "`FILE` of up to 65536 bytes, or - for standard input")
	flags.StringVar(&options.outputPath, "out", "", "`RECORD` file to write")
	flags.StringArrayVar(&options.groups, "group", nil, "device `GROUP` that the order targets (repeatable; default: every device)")
	flags.BoolVar(&options.isOneShot, "one-shot", false, "the order neither supersedes others nor is superseded")
	flags.DurationVar(&options.expiresIn, "expires-in", 0, "`DURATION` of validity, such as 30m or 12h (default: no expiry)")
	flags.StringVar(&options.expiresAt, "expires-at", "", "end of validity, as an RFC 3339 `TIME`")
	flags.StringVar(&options.issuedAt, "issued-at", "", "issue `TIME` in RFC 3339 (default: now)")
	requireFlags(create, "chain", "subject", "payload", "out")
	create.MarkFlagsMutuallyExclusive("expires-in", "expires-at")
	return newParentCommand("order", "Draft orders", create)
}

func runOrderCreate(command *cobra.Command, options *orderOptions) error {
	chain, err := readChainFile(options.chainPath)
	if err != nil {
		return err
	}
	header, err := buildHeader(command, options)
	if err != nil {
		return err
	}
	payload, err := readInput(command, options.payloadPath, record.MaxPayloadSize)
	if err != nil {
		return fmt.Errorf("read payload: %w", err)
	}
	file, err := record.NewOrderFile(chain, header, payload)
	if err != nil {
		return err
	}
	if err := checkRecordTimes(file, time.Now()); err != nil {
		return err
	}
	return saveDraft(command.OutOrStdout(), chain, options.chainPath, batchItem{options.outputPath, file}, nil)
}

func buildHeader(command *cobra.Command, options *orderOptions) (header record.Header, err error) {
	header = record.Header{Subject: options.subject, OneShot: options.isOneShot, TargetGroups: roster.SplitGroups(options.groups...)}
	if len(options.groups) > 0 && len(header.TargetGroups) == 0 {
		return header, fmt.Errorf("--group %q names no group; omit the flag to target every device", options.groups[0])
	}
	_, _ = rand.Read(header.Nonce[:]) // crypto/rand.Read never returns an error.
	header.IssuedAt = time.Now().UnixMilli()
	flags := command.Flags()
	if flags.Changed("issued-at") {
		if header.IssuedAt, err = parseTimeFlag("issued-at", options.issuedAt); err != nil {
			return header, err
		}
	}
	if flags.Changed("expires-in") {
		header.ExpiresAt = header.IssuedAt + options.expiresIn.Milliseconds()
	} else if flags.Changed("expires-at") {
		header.ExpiresAt, err = parseTimeFlag("expires-at", options.expiresAt)
	}
	return header, err
}

// parseTimeFlag returns Unix milliseconds. It requires a time zone, because a
// local time would be ambiguous between the sites of the signers.
func parseTimeFlag(name, text string) (int64, error) {
	parsed, err := time.Parse(time.RFC3339, text)
	if err != nil || parsed.UnixMilli() <= 0 {
		return 0, fmt.Errorf("--%s %q: expected an RFC 3339 time after 1970 with a zone, such as 2027-03-01T18:30:00Z", name, text)
	}
	return parsed.UnixMilli(), nil
}

// checkRecordTimes refuses a record that is issued in the future or has expired.
func checkRecordTimes(file *record.File, now time.Time) error {
	if header := file.Header(); header != nil && header.ExpiresAt != 0 && header.ExpiresAt <= now.UnixMilli() {
		return fmt.Errorf("the order expired at %s, and this clock shows %s; draft a new order, or correct the clock",
			formatTime(header.ExpiresAt), formatTime(now.UnixMilli()))
	}
	return file.CheckIssueTime(now)
}
