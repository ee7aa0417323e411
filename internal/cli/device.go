package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/enrollment"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/record"
)

func newDeviceCommand() *cobra.Command {
	return newParentCommand("device", "Enroll devices", newDeviceInitCommand(), newDeviceEnrollCommand(), newDeviceInstallCommand())
}

func newDeviceInitCommand() *cobra.Command {
	var dataPath string
	command := &cobra.Command{
		Use:   "init --data DIR",
		Short: "Generate the device key on the device, and print its enrollment request",
		Long: `Generate the device key on the device, and print its enrollment request.

The request holds only public keys. Give it to 'device enroll --request', or put
it in the "request" column of a sheet. A rerun prints the same request.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := datadir.Directory(dataPath).EnsureDeviceKey()
			if err != nil {
				return err
			}
			var keys record.Certificate
			keys.SetKeys(key)
			fmt.Fprintln(command.OutOrStdout(), roster.FormatRequest(&keys))
			return nil
		},
	}
	addRequiredFlag(command, &dataPath, "data", "data `DIR` to create")
	return command
}

func newDeviceInstallCommand() *cobra.Command {
	var dataPath, networkText string
	command := &cobra.Command{
		Use:   "install --data DIR [--network ID] FILE",
		Short: "Install an enrollment file on the device that made the request",
		Long:  "Install an enrollment file on the device that made the request.\n\nFILE may be '-' for standard input, which helps if the daemon's user cannot read the file.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			content, err := readInput(command, arguments[0], record.MaxFileSize)
			if err != nil {
				return err
			}
			bundle, err := enrollment.ParseBundle(content)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			if command.Flags().Changed("network") {
				if err := checkNetworkFlag(networkText, bundle.Chain); err != nil {
					return err
				}
			}
			directory := datadir.Directory(dataPath)
			key, err := directory.LoadDeviceKey()
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s has no device key; give the directory in which 'quorumcast device init' ran", dataPath)
			} else if err != nil {
				return err
			}
			if err := directory.Install(bundle.BuildIdentity(key), bundle.Bootstrap, bundle.Witnesses...); err != nil {
				return err
			}
			output := command.OutOrStdout()
			describeCertificate(bundle.Certificate).print(output, false)
			printField(output, "Network", "%s, %s", display.Escape(bundle.Chain.Name()), bundle.Chain.NetworkID())
			printField(output, "Generation", "%d, head %s", bundle.Chain.Generation(), bundle.Chain.HeadHash())
			printField(output, "Bootstrap", "%s", cmp.Or(joinEscaped(bundle.Bootstrap), "none"))
			if inUse, err := directory.LoadCertificate(); err == nil && !slices.Equal(inUse.Encode(), bundle.Certificate.Encode()) {
				fmt.Fprintln(output, "WARNING: a system order has replaced this certificate, and stays in force; send another order, or enroll the device again")
			}
			if config, _ := directory.LoadConfig(); len(bundle.CellBases) > 0 && !slices.Equal(config.Cell.Bases, bundle.CellBases) {
				fmt.Fprintf(output, "WARNING: an existing quorumcast.toml is not changed; set its cell.bases to %s\n", joinEscaped(bundle.CellBases))
			}
			fmt.Fprintf(output, "Next: start or restart the daemon: quorumcast run --data %s\n", quoteArguments(dataPath))
			return nil
		},
	}
	addRequiredFlag(command, &dataPath, "data", "data `DIR` in which 'device init' ran")
	command.Flags().StringVar(&networkText, "network", "", "refuse a file whose genesis fingerprint is not `ID`")
	return command
}

// checkNetworkFlag compares the value of --network with the genesis fingerprint of chain.
func checkNetworkFlag(text string, chain *record.Chain) error {
	var expected record.NetworkID
	if err := expected.UnmarshalText([]byte(text)); err != nil {
		return fmt.Errorf("--network: %w", err)
	}
	if expected != chain.NetworkID() {
		return fmt.Errorf("%w: the genesis fingerprint is %s, expected %s; do not trust this file", record.ErrWrongNetwork, chain.NetworkID(), expected)
	}
	return nil
}
