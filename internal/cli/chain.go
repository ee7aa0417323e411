package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/record"
)

func newChainCommand() *cobra.Command {
	return newParentCommand("chain", "Work with a peer's chain of administrator generations", newChainExportCommand(), newChainPinCommand())
}

func newChainExportCommand() *cobra.Command {
	var dataDirectory, outputPath string
	command := &cobra.Command{
		Use:   "export --data DIR --out CHAIN",
		Short: "Write the chain of a running peer to a file",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			peer := client.New(dataDirectory)
			text, err := peer.GetChain(command.Context())
			if err != nil {
				return err
			}
			chain, err := record.ParseChain(text)
			if err != nil {
				return err
			}
			// A stale peer must not return an administrator to keys that were removed.
			existing, err := readChainFile(outputPath)
			if err == nil && !chain.Contains(existing.Generation(), existing.HeadHash()) {
				return fmt.Errorf("%s holds generation %d of %q, which this peer's chain (generation %d) does not contain; "+
					"export from a peer that is up to date, or choose another --out", outputPath, existing.Generation(), existing.Name(), chain.Generation())
			}
			if err := writeOutputFile(outputPath, text); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s: network %s, generation %d, head %s\n",
				display.Escape(outputPath), display.Escape(chain.Name()), chain.Generation(), chain.HeadHash())
			if chain.Generation() > 1 && (existing == nil || existing.Generation() < chain.Generation()) {
				fmt.Fprintf(command.OutOrStdout(), "Next, if the replaced keys still exist: publish an order of generation %d, and at several peers run\n"+
					"  quorumcast rotation confirm --data DIR --out FILE\n", chain.Generation())
			}
			return nil
		},
	}
	addDataFlag(command, &dataDirectory)
	addRequiredFlag(command, &outputPath, "out", "the `CHAIN` file to write")
	return command
}
