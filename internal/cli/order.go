package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

const compressUsage = "compress each payload that gets smaller, which halves the time of a large table on a radio link; needs an upgraded fleet"

type orderOptions struct {
	targetOptions
	mapFlag
	knownOrderOptions
	consoleOptions
	chainPath, payloadPath, sheetPath, outputPath string
	subject, issuedAt, expiresAt                  string
	expiresIn                                     time.Duration
	groups, devices                               []string
	isOneShot, hasNoExpiry, compresses            bool
}

func newOrderCommand() *cobra.Command {
	var options orderOptions
	create := &cobra.Command{
		Use:   "create --chain CHAIN (--subject TEXT --payload FILE | --from SHEET) --out RECORD",
		Short: "Draft an unsigned order, or a batch of orders from a spreadsheet",
		Long: `Draft an unsigned order, or a batch of orders from a spreadsheet.

With --data, --console or --known, each order outranks the known ones of its subject, even
if a clock is wrong, and the command shows what it replaces. Otherwise its issue time decides.
A running peer also supplies the time.

SHEET is CSV or tab-separated text, with a header and one order in each row:

  subject                  what the order controls
  payload or payload_file  the text, or a path relative to the sheet
  groups, devices          the targets, separated by commas; * is every device
  one_shot                 yes or no
  expires                  a duration such as 30m, an RFC 3339 time, or never

Only the subject and the payload are required; the flags supply the rest. The batch
is one file, which sign, inspect, verify, merge and publish take like a record.

Two subjects are system orders, which the daemons apply. Both need the roster:
  quorumcast/witnesses     the payload lists NAME@HOST:PORT of each new witness
  quorumcast/certificate   the payload "roster" sends the targets their new certificates`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runOrderCreate(command, &options) },
	}
	flags := create.Flags()
	addRequiredFlag(create, &options.chainPath, "chain", "current `CHAIN` file")
	flags.StringVar(&options.subject, "subject", "", "`TEXT` that names what the order controls; a later setpoint with the same subject supersedes this one")
	flags.StringVar(&options.payloadPath, "payload", "", "`FILE` of up to 65536 bytes, or - for standard input")
	flags.StringVar(&options.sheetPath, "from", "", "`SHEET` of orders, or - for standard input")
	addRequiredFlag(create, &options.outputPath, "out", "`RECORD` file to write")
	flags.StringArrayVar(&options.groups, "group", nil, "device `GROUP` that the order targets (repeatable; default: every device)")
	flags.StringArrayVar(&options.devices, "device", nil, "`NAME` of a device that the order targets (repeatable)")
	flags.BoolVar(&options.isOneShot, "one-shot", false, "a command, which runs at most once and supersedes no other order")
	flags.DurationVar(&options.expiresIn, "expires-in", 0, fmt.Sprintf("`DURATION` of validity, such as 30m or 12h (default: %s with --one-shot, otherwise no expiry)", drafting.DefaultOneShotLifetime))
	flags.StringVar(&options.expiresAt, "expires-at", "", "end of validity, as an RFC 3339 `TIME`")
	flags.BoolVar(&options.hasNoExpiry, "no-expiry", false, "a one-shot command never expires")
	flags.BoolVar(&options.compresses, "compress", false, compressUsage)
	flags.StringVar(&options.issuedAt, "issued-at", "", "issue `TIME` in RFC 3339 (default: now)")
	flags.StringVar(&options.dataPath, "data", "", "learn the subjects' versions from the peer with data directory `DIR`, running or not")
	flags.StringArrayVar(&options.knownPaths, "known", nil, "learn them from a `FILE` of 'state --export', or of a signed order or batch (repeatable)")
	options.addConsoleFlags(create, "learn them from the console at `URL`")
	options.addTokenFlag(create)
	options.addFlags(create)
	options.addMapFlag(create)
	create.MarkFlagsOneRequired("subject", "from")
	create.MarkFlagsMutuallyExclusive("subject", "from")
	create.MarkFlagsRequiredTogether("subject", "payload")
	create.MarkFlagsMutuallyExclusive("expires-in", "expires-at", "no-expiry")
	return newParentCommand("order", "Draft and cancel orders", create, newOrderCancelCommand())
}

// orderDrafter holds the inputs that a single order and a sheet share.
type orderDrafter struct {
	*orderOptions
	command *cobra.Command
	chain   *record.Chain
	fleet   *roster.Roster // nil without a roster
	// defaults holds the values of the flags, without the payload.
	defaults drafting.Draft
	// issueTime is a Unix time in milliseconds.
	issueTime int64
	// replacements has an element for each drafted order, or is nil without a source of known orders.
	replacements []drafting.Replacement
}

func runOrderCreate(command *cobra.Command, options *orderOptions) (err error) {
	drafter, output, hasSheet := &orderDrafter{orderOptions: options, command: command}, command.OutOrStdout(), command.Flags().Changed("from")
	if drafter.chain, err = readChainFile(options.chainPath); err != nil {
		return err
	}
	needsRoster := hasSheet || options.hasTargetFlags() || record.IsSystemSubject(drafting.NormalizeSubject(options.subject))
	if drafter.fleet, err = options.loadRoster(output, drafter.chain, options.chainPath, needsRoster); err != nil {
		return err
	}
	isOutput := func(path string) bool { return isSameFile(options.outputPath, path) }
	if isOutput(options.sheetPath) || isOutput(options.rosterPath) || isOutput(options.mapPath) || slices.ContainsFunc(options.knownPaths, isOutput) {
		return fmt.Errorf("%s is an input and is not overwritten; choose another --out", options.outputPath)
	}
	if err := drafter.parseFlags(); err != nil {
		return err
	}
	draftDocument := drafter.draftOrder
	if hasSheet {
		draftDocument = drafter.draftBatch
	}
	document, err := draftDocument()
	if err != nil {
		return err
	}
	now := options.getTime()
	return saveDocumentDraft(output, drafter.chain, options.chainPath, documentFile{options.outputPath, document}, drafter.fleet, now, func() {
		printReplacements(output, document, drafter.replacements, now)
	})
}

// learnVersions is called after the input is read, like getIssueTime.
func (d *orderDrafter) learnVersions(drafts []drafting.Draft) error {
	if !d.command.Flags().Changed("data") && len(d.knownPaths)+len(d.consoleURLs) == 0 {
		return nil
	}
	defer d.closeLog()
	if err := d.openLog(d.command, d.chain); err != nil {
		return err
	}
	for index := range drafts {
		drafts[index].ClockOffset = d.clockOffset
		if d.log == nil {
			continue
		} else if err := drafts[index].CheckWitnesses(d.fleet, d.log.IsExcluded); err != nil {
			return err
		}
	}
	fetched, claimedVersions, err := d.fetchKnownOrders(d.command, d.chain, drafts)
	if err != nil {
		return err
	}
	known, err := d.readKnownOrders(d.command.ErrOrStderr(), d.chain, drafting.ListSubjects(drafts), fetched...)
	if err != nil {
		return err
	}
	d.replacements = learnVersions(d.command.ErrOrStderr(), d.chain, drafts, known, d.fleet)
	for index := range drafts {
		subject := drafting.NormalizeSubject(drafts[index].Subject)
		if version := claimedVersions[subject]; !drafts[index].OutrankUnsignedVersion(version, d.getTime()) {
			return fmt.Errorf("the console states version %d for subject %q, which is over %s ahead of this clock and of the orders that it has proved; "+
				"correct the clock, or draft again once its peer has all orders", version, subject, record.MaxClockSkew)
		}
	}
	return nil
}

func (o *orderOptions) hasTargetFlags() bool { return len(o.groups)+len(o.devices) > 0 }

func (d *orderDrafter) parseFlags() (err error) {
	d.defaults = drafting.Draft{
		Subject: d.subject, IsOneShot: d.isOneShot, Compresses: d.compresses, Expiry: drafting.Expiry{Lifetime: d.expiresIn, IsNever: d.hasNoExpiry},
	}
	if d.command.Flags().Changed("expires-in") && d.expiresIn <= 0 {
		return fmt.Errorf("--expires-in %s: expected a positive duration; for no expiry, use --no-expiry", d.expiresIn)
	}
	if d.defaults.Expiry.Deadline, err = parseTimeFlag(d.command, "expires-at"); err != nil {
		return err
	}
	if d.issueTime, err = parseTimeFlag(d.command, "issued-at"); err != nil {
		return err
	}
	if d.hasTargetFlags() {
		if d.defaults.Targets, err = drafting.ParseTargets(d.groups, d.devices, d.fleet); err != nil {
			return fmt.Errorf("--group %q, --device %q: %w", d.groups, d.devices, err)
		}
	}
	return nil
}

// getIssueTime is called after the input is read, which can take minutes at a terminal.
func (d *orderDrafter) getIssueTime() int64 { return cmp.Or(d.issueTime, d.getTime().UnixMilli()) }

func (d *orderDrafter) draftOrder() (_ *record.Document, err error) {
	drafts := []drafting.Draft{d.defaults}
	if drafts[0].Payload, err = readInput(d.command, d.payloadPath, record.MaxPayloadSize); err != nil {
		return nil, fmt.Errorf("read payload: %w", err)
	}
	if drafts, err = drafting.ResolveSystemDrafts(d.chain, drafts, d.fleet); err != nil {
		return nil, err
	}
	if err := d.learnVersions(drafts); err != nil {
		return nil, err
	}
	var document *record.Document
	if len(drafts) > 1 {
		document, err = drafting.BuildBatch(d.chain, drafts, d.getIssueTime(), d.fleet)
	} else if file, buildErr := drafts[0].Build(d.chain, d.getIssueTime()); buildErr != nil {
		err = buildErr
	} else {
		document = record.NewDocument(file)
	}
	if err != nil {
		return nil, err
	}
	return document, d.checkOrders(document, func(int) string { return "create order" })
}

func (d *orderDrafter) draftBatch() (*record.Document, error) {
	content, err := readInput(d.command, d.sheetPath, drafting.MaxSheetSize)
	if err != nil {
		return nil, err
	}
	parser := drafting.SheetParser{Defaults: d.defaults, Fleet: d.fleet, ReadPayload: func(path string) ([]byte, error) {
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(d.sheetPath), path)
		}
		return safefile.Read(path, record.MaxPayloadSize)
	}}
	drafts, ignoredColumns, err := parser.Parse(content)
	if err == nil {
		drafts, err = drafting.ResolveSystemDrafts(d.chain, drafts, d.fleet)
	}
	if err != nil {
		return nil, fmt.Errorf("--from %s: %w", d.sheetPath, err)
	}
	if len(ignoredColumns) > 0 {
		fmt.Fprintf(d.command.OutOrStdout(), "Ignored columns: %s\n", joinEscaped(ignoredColumns))
	}
	if err := d.learnVersions(drafts); err != nil {
		return nil, err
	}
	batch, err := drafting.BuildBatch(d.chain, drafts, d.getIssueTime(), d.fleet)
	if err != nil {
		return nil, fmt.Errorf("--from %s: %w", d.sheetPath, err)
	}
	if index := drafting.FindRepeatedCommand(batch.Files(), d.readEarlierDraft(), d.getTime().UnixMilli()); index >= 0 {
		return nil, fmt.Errorf("--from %s: line %d: %s already holds this one-shot command, and stations would execute both drafts; "+
			"if that file was published, delete the row, and otherwise or to repeat the command, delete the file", d.sheetPath, drafts[index].Line, d.outputPath)
	}
	return batch, d.checkOrders(batch, func(index int) string { return fmt.Sprintf("--from %s: line %d", d.sheetPath, drafts[index].Line) })
}

// readEarlierDraft returns the records that --out holds, if any.
func (d *orderDrafter) readEarlierDraft() []*record.File {
	document, err := readDocument(d.outputPath)
	if err != nil {
		return nil
	}
	return document.Files()
}

// checkOrders refuses what a signer would refuse. getLocation names the order at an index.
func (d *orderDrafter) checkOrders(document *record.Document, getLocation func(index int) string) error {
	for index, file := range document.Files() {
		if err := drafting.CheckTimes(file, d.getTime()); err != nil {
			return fmt.Errorf("%s: %w", getLocation(index), err)
		}
	}
	return cmp.Or(d.checkTargets(d.fleet, document.Files(), getLocation), d.checkPayloads(d.command.OutOrStdout(), d.fleet, document.Files(), getLocation))
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstErr := os.Stat(firstPath)
	second, secondErr := os.Stat(secondPath)
	return firstErr == nil && secondErr == nil && os.SameFile(first, second)
}

// parseTimeFlag returns Unix milliseconds, or 0 if the flag is not set.
func parseTimeFlag(command *cobra.Command, name string) (int64, error) {
	flag := command.Flags().Lookup(name)
	if !flag.Changed {
		return 0, nil
	}
	parsed, err := drafting.ParseTime(flag.Value.String())
	if err != nil {
		return 0, fmt.Errorf("--%s %q: %w", name, flag.Value, err)
	}
	return parsed, nil
}

// printTransferWarning says when orders need longer than the delivery deadline on the links of their targets. fleet may be nil.
func printTransferWarning(output io.Writer, orders []*record.File, fleet *roster.Roster) {
	estimate := drafting.EstimateTransfer(orders, fleet)
	if estimate.Duration <= drafting.DeliveryDeadline {
		return
	}
	source := "assumed, because no roster states a rate"
	if estimate.DeviceName != "" {
		source = "device " + quoteText(estimate.DeviceName)
	}
	printField(output, "WARNING", "too large to reach the slowest targets in %s: %d bytes need about %s at %g kbit/s (%s); issue the urgent orders separately, and first",
		drafting.DeliveryDeadline, estimate.Size, estimate.Duration.Round(time.Second), estimate.DownlinkKbit, source)
}
