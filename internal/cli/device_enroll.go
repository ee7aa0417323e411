package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/enrollment"
	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

type enrollOptions struct {
	chainPath, keyPath, rosterPath  string
	dataPath, outputPath, sheetPath string
	bootstrap, cellBases, groups    []string
	witnesses                       []record.DeviceFingerprint
	mayReplace                      bool
}

// deviceFieldFlags set the roster column of the same name.
var deviceFieldFlags = []struct {
	name, usage string
	isBoolean   bool
}{
	{name: "name", usage: "unique `NAME` of the device"},
	{name: "serial", usage: "unique serial number `N`; count up from 0 or 1"},
	{name: "region", usage: "`REGION` under which reports list the device"},
	{name: "uplink-kbit", usage: "initial estimate of the measured uplink `RATE`, in kbit/s (default 20000)"},
	{name: "downlink-kbit", usage: "initial estimate of the measured downlink `RATE`, in kbit/s (default 50000)"},
	{name: "mtu", usage: "upper limit of the measured MTU, in `BYTES` (default 1280)"},
	{name: "nat", usage: "never offer the device as a public relay", isBoolean: true},
	{name: "metered", usage: "the link is billed by volume", isBoolean: true},
	{name: "operator", usage: "the device may survey the fleet's coverage", isBoolean: true},
	{name: "request", usage: "`TEXT` that 'device init' printed on the device"},
}

func newDeviceEnrollCommand() *cobra.Command {
	var options enrollOptions
	command := &cobra.Command{
		Use:   "enroll --chain CHAIN --enrollment-key FILE (--name NAME --serial N (--data DIR | --out FILE) | --from CSV --out DIR)",
		Short: "Issue device certificates, and record them in the roster",
		Long: `Issue device certificates, and record them in the roster.

  --data DIR             creates a data directory that 'quorumcast run' can use.
  --out FILE             writes an enrollment file for 'device install', for the
                         key in --request, or else for the key in the roster.
  --from CSV --out DIR   enrolls every row of a sheet, and is safe to rerun. A row
                         with a request gets DIR/SERIAL.enrollment. A row without
                         gets a new key, in the data directory DIR/SERIAL.

A name and serial that are in the roster keep the region, groups, link class and
operator flag that you do not state. To clear one, use --group '' or --nat=false.

Give each witness as --bootstrap NAME@HOST:PORT, with its name in the roster or
the sheet. Without a name, the first enrolled device at that address becomes it.

Keep the roster: coverage, revocation and retiring the enrollment key need it.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runEnroll(command, &options) },
	}
	flags := command.Flags()
	addRequiredFlag(command, &options.chainPath, "chain", "`CHAIN` file of the network")
	addRequiredFlag(command, &options.keyPath, "enrollment-key", "private key `FILE`, or the .pub file of a key in ssh-agent")
	flags.StringVar(&options.rosterPath, "roster", "", "roster `FILE` to update (default: beside the enrollment key)")
	flags.StringVar(&options.dataPath, "data", "", "data `DIR` to create")
	flags.StringVar(&options.outputPath, "out", "", "`PATH` of the enrollment file, or with --from of the output directory")
	flags.StringVar(&options.sheetPath, "from", "", "`CSV` sheet of devices, with at least the columns name and serial")
	flags.StringArrayVar(&options.bootstrap, "bootstrap", nil, "`[NAME@]HOST:PORT` of a witness, which also serves the first join (repeatable)")
	flags.StringArrayVar(&options.cellBases, "cell-base", nil, "`IP:PORT` of a base of the radio cell that the device, or every row of the sheet, belongs to (repeatable)")
	flags.Func("witness-fingerprint", "accept only the device with this `FINGERPRINT` as a witness; its status shows it (repeatable)", func(text string) error {
		var fingerprint record.DeviceFingerprint
		err := fingerprint.UnmarshalText([]byte(text))
		options.witnesses = append(options.witnesses, fingerprint)
		return err
	})
	flags.StringArrayVar(&options.groups, "group", nil, "`GROUP` that orders can target (repeatable)")
	flags.BoolVar(&options.mayReplace, "replace", false, "with --from, accept new keys for enrolled devices; with --name, accept a key that the device replaced by mistake, and start a recovery there")
	for _, field := range deviceFieldFlags {
		if field.isBoolean {
			flags.Bool(field.name, false, field.usage)
		} else {
			flags.String(field.name, "", field.usage)
		}
		command.MarkFlagsMutuallyExclusive("from", field.name)
	}
	command.MarkFlagsOneRequired("name", "from")
	command.MarkFlagsRequiredTogether("name", "serial")
	command.MarkFlagsOneRequired("data", "out")
	for _, other := range []string{"out", "from", "request"} {
		command.MarkFlagsMutuallyExclusive("data", other)
	}
	command.MarkFlagsMutuallyExclusive("from", "group")
	return command
}

func runEnroll(command *cobra.Command, options *enrollOptions) error {
	chain, err := readChainFile(options.chainPath)
	if err != nil {
		return err
	}
	key, err := keyfile.Open(options.keyPath)
	if err != nil {
		return err
	}
	defer key.Close()
	if err := newPrompter(command).unlockKey(key, options.keyPath); err != nil {
		return err
	}
	if options.rosterPath == "" {
		options.rosterPath = enrollment.GetDefaultRosterPath(options.keyPath, chain.NetworkID())
	}
	issuer, err := enrollment.Open(enrollment.Config{
		Chain: chain, Signer: key, RosterPath: options.rosterPath, Bootstrap: options.bootstrap, CellBases: options.cellBases, Witnesses: options.witnesses,
		MayRestoreKey: options.mayReplace && options.sheetPath == "", // An outdated sheet must not undo a replacement.
	})
	if err != nil {
		return err
	}
	if options.sheetPath != "" {
		err = enrollSheet(command.OutOrStdout(), issuer, options)
	} else {
		err = enrollDevice(command, issuer, options)
	}
	return errors.Join(err, issuer.Close())
}

func enrollDevice(command *cobra.Command, issuer *enrollment.Issuer, options *enrollOptions) (err error) {
	var device roster.Device
	if command.Flags().Changed("group") {
		if err := device.SetField("groups", strings.Join(options.groups, ",")); err != nil {
			return fmt.Errorf("--group: %w", err)
		}
	}
	for _, field := range deviceFieldFlags {
		if flag := command.Flags().Lookup(field.name); flag.Changed {
			if err := device.SetField(field.name, flag.Value.String()); err != nil {
				return fmt.Errorf("--%s %q: %w", field.name, flag.Value, err)
			}
		}
	}
	var result enrollment.Result
	var nextStep string
	if options.dataPath != "" {
		result, err = issuer.EnrollDirectory(device, datadir.Directory(options.dataPath))
		nextStep = "quorumcast run --data " + quoteArguments(options.dataPath)
	} else {
		if err = checkNotRecord(options.outputPath); err == nil {
			result, err = issuer.EnrollRequest(device, options.outputPath)
		}
		nextStep = fmt.Sprintf("on the device, quorumcast device install --data DIR --network %s %s", issuer.Chain.NetworkID(), quoteArguments(options.outputPath))
	}
	if err != nil {
		return err
	}
	output, entry := command.OutOrStdout(), result.Entry
	describeCertificate(entry.Issued).print(output, false)
	fmt.Fprintf(output, "Roster: %s\n", display.Escape(options.rosterPath))
	if len(result.InheritedColumns) > 0 {
		fmt.Fprintf(output, "Inherited from the roster: %s\n", strings.Join(result.InheritedColumns, ", "))
	}
	if result.Change == enrollment.ChangeReplaced {
		fmt.Fprintln(output, "This device REPLACES an earlier one, whose key stays valid until it is revoked. After the swap, run:")
		printRevocationCommands(output, options, []enrollment.Result{result})
		printSpareWarnings(output, options)
	}
	fmt.Fprintf(output, "Next: %s\n", nextStep)
	return nil
}

func enrollSheet(output io.Writer, issuer *enrollment.Issuer, options *enrollOptions) error {
	sheet, err := roster.Load(options.sheetPath)
	if err != nil {
		return err
	}
	if len(sheet.Devices()) == 0 {
		return fmt.Errorf("%s has a header but no devices", options.sheetPath)
	}
	results, err := issuer.EnrollAll(sheet.Devices(), options.outputPath, options.mayReplace)
	if err != nil {
		return fmt.Errorf("enroll %s: %w", options.sheetPath, err)
	}
	counts, inheritingCount := map[enrollment.Change]int{}, 0
	for _, result := range results {
		if counts[result.Change]++; len(result.InheritedColumns) > 0 {
			inheritingCount++
		}
	}
	fmt.Fprintf(output, "Devices: %d added, %d unchanged, %d reissued, %d replaced\nOutput: %s\nRoster: %s\n",
		counts[enrollment.ChangeAdded], counts[enrollment.ChangeNone], counts[enrollment.ChangeReissued], counts[enrollment.ChangeReplaced],
		display.Escape(options.outputPath), display.Escape(options.rosterPath))
	if inheritingCount > 0 {
		fmt.Fprintf(output, "Inherited from the roster: the fields that the sheet omits, for %s\n", formatCount(inheritingCount, "device"))
	}
	warnOfOtherSettings(output, results)
	if len(sheet.IgnoredColumns) > 0 {
		fmt.Fprintf(output, "Ignored columns: %s\n", joinEscaped(sheet.IgnoredColumns))
	}
	if counts[enrollment.ChangeReplaced] > 0 {
		fmt.Fprintln(output, "Replaced keys stay valid until they are revoked. After the swap, run:")
		printRevocationCommands(output, options, results)
		printSpareWarnings(output, options)
	}
	return nil
}

func warnOfOtherSettings(output io.Writer, results []enrollment.Result) {
	var names []string
	for _, result := range results {
		if result.HasOtherSettings {
			names = append(names, result.Entry.Name)
		}
	}
	if len(names) > 0 {
		fmt.Fprintf(output, "WARNING: --bootstrap, --cell-base and --witness-fingerprint do not change an edited or used quorumcast.toml; edit it in the data directory of %s: %s\n",
			formatCount(len(names), "device"), joinEscaped(names))
	}
}

// printRevocationCommands names only the keys that results replaced. The roster's other replaced keys may be revoked, or still in service.
func printRevocationCommands(output io.Writer, options *enrollOptions, results []enrollment.Result) {
	var keys []string
	for _, result := range results {
		if replacedKeys := result.Entry.ReplacedKeys; result.Change == enrollment.ChangeReplaced {
			keys = append(keys, replacedKeys[len(replacedKeys)-1].String())
		}
	}
	for chunk := range slices.Chunk(keys, record.MaxListLength) {
		outputPath := "revocation.txt"
		if len(chunk) < len(keys) {
			outputPath = fmt.Sprintf("revocation-%.8s.txt", chunk[0])
		}
		fmt.Fprintf(output, "  quorumcast revocation create --chain %s --roster %s --out %s %s\n",
			quoteArguments(options.chainPath), quoteArguments(options.rosterPath), outputPath, strings.Join(chunk, " "))
	}
}

// printSpareWarnings covers what a spare cannot know: its predecessor's commands, and the settings that the roster does not hold.
func printSpareWarnings(output io.Writer, options *enrollOptions) {
	fmt.Fprintln(output, "If you start a spare before the swap, delete its directory 'store' afterwards. Otherwise it repeats the commands that its predecessor runs meanwhile.")
	if len(options.bootstrap) == 0 {
		fmt.Fprintln(output, "WARNING: a spare does not inherit bootstrap addresses or other settings, and no --bootstrap was given; set them in its quorumcast.toml.")
	}
	if len(options.cellBases) == 0 {
		fmt.Fprintln(output, "WARNING: a spare does not inherit cell.bases, and no --cell-base was given; if its predecessor is in a radio cell, copy that setting.")
	}
	if len(options.witnesses) == 0 {
		fmt.Fprintln(output, "WARNING: a spare does not inherit witness_fingerprints, and no --witness-fingerprint was given; if its predecessor has that setting, copy it.")
	}
}
