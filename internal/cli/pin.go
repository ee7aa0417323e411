package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/client"
)

func newChainPinCommand() *cobra.Command {
	var dataPath string
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "pin --data DIR [--yes] CHAIN",
		Short: "Make a running peer follow a chain that you vouch for, and clear its fork alarm",
		Long: `Make a running peer follow a chain that you vouch for, and clear its fork alarm.

This is the only way in which a peer changes branch. Compare the head fingerprint
with the administrators first, over a channel other than the one that brought the
file. A chain that the peer already contains only clears the alarm.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			chain, err := readChainFile(paths[0])
			if err != nil {
				return err
			}
			peer := client.New(dataPath)
			status, err := peer.GetStatus(command.Context())
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			describeChain(chain).print(output, false)
			printField(output, "Fingerprint", "%s", formatFingerprint(chain.HeadHash()))
			fmt.Fprintf(output, "The peer is at generation %d, head %s\n", status.Generation, status.ChainHead)
			if err := newPrompter(command).confirmUnless(isConfirmed, "Have the administrators confirmed this fingerprint?"); err != nil {
				return err
			}
			if status, err = peer.PinChain(command.Context(), chain.Armor()); err != nil {
				return err
			}
			fmt.Fprintf(output, "Pinned. The peer is at generation %d, head %s\n", status.Generation, status.ChainHead)
			if status.ReadmittedDeviceCount > 0 {
				fmt.Fprintf(output, "WARNING: the abandoned branch had revoked %s that this peer now admits; "+
					"revoke again those that the administrators had revoked:\n", formatCount(status.ReadmittedDeviceCount, "device key"))
			}
			for _, key := range status.ReadmittedDevices {
				fmt.Fprintf(output, "  %s\n", key)
			}
			return nil
		},
	}
	addDataFlag(command, &dataPath)
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}
