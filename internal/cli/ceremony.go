package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/display"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

func newRotationAbandonCommand() *cobra.Command {
	var chainPath, keyPath string
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "abandon --chain CHAIN --key FILE [--yes] (RECORD_ID | RECORD)",
		Short: "Give up a signed rotation or revocation, so that this key may sign another successor",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			chain, err := readChainFile(chainPath)
			if err != nil {
				return err
			}
			var id record.Hash
			var draft *record.File
			if id.UnmarshalText([]byte(arguments[0])) != nil {
				if draft, err = readRecordFile(arguments[0]); err != nil {
					return err
				}
				id = draft.ID()
			}
			key, publicKey, err := openAdministratorKey(keyPath)
			if err != nil {
				return err
			}
			defer key.Close()
			history := locateHistories(command.ErrOrStderr(), keyPath, publicKey)
			if listing, err := history.SelectByRevocation(id); err != nil {
				return err
			} else if len(listing) > 0 {
				return abandonRevocation(command, listing, id, isConfirmed)
			}
			if err := checkAbandonable(chain, history, id); err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintf(output, "A signature cannot be withdrawn. If rotation %s is ever published\n"+
				"as well as its replacement, the fleet forks. Make sure that no peer has it, and that every copy is deleted.\n", id)
			if draft != nil {
				if _, err := chain.VerifyFile(draft, nil); err == nil {
					fmt.Fprintln(output, "WARNING: this draft is fully signed, so anyone with a copy can publish it. Publishing it and then rotating again is safer.")
				}
			}
			if err := newPrompter(command).confirmUnless(isConfirmed, "Abandon it?"); err != nil {
				return err
			}
			if err := history.Abandon(id); err != nil {
				return err
			}
			fmt.Fprintf(output, "Abandoned. Generation %d and this key stay in force.\nNext: quorumcast sign --chain %s --key %s NEW_DRAFT\n",
				chain.Generation(), quoteArguments(chainPath), quoteArguments(keyPath))
			return nil
		},
	}
	addRequiredFlag(command, &chainPath, "chain", "`CHAIN` file, freshly exported")
	addRequiredFlag(command, &keyPath, "key", "key `FILE` that signed the draft")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}

func abandonRevocation(command *cobra.Command, history ceremony.Histories, id record.Hash, isConfirmed bool) error {
	fmt.Fprintf(command.OutOrStdout(), "If revocation %s has been published, a rotation that omits it lets some peers admit its devices.\n", id)
	if err := newPrompter(command).confirmUnless(isConfirmed, "Abandon it?"); err != nil {
		return err
	}
	if err := history.AbandonRevocation(id); err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), "Abandoned. This key may sign a rotation that omits it.")
	return nil
}

func checkAbandonable(chain *record.Chain, history ceremony.Histories, id record.Hash) error {
	for _, generation := range chain.ListGenerations() {
		if generation.Hash == id {
			return fmt.Errorf("rotation %s is in the chain as generation %d and cannot be abandoned; draft the next rotation instead", id, generation.Number)
		}
	}
	successors, err := history.ListSuccessors()
	if err == nil && !slices.ContainsFunc(successors, func(successor ceremony.Successor) bool { return successor.Rotation == id }) {
		return fmt.Errorf("%s has no rotation %s, so this key has nothing to abandon; check --key", history[0], id)
	}
	return err
}

func newRotationConfirmCommand() *cobra.Command {
	var dataPath, outputPath string
	command := &cobra.Command{
		Use:   "confirm --data DIR --out FILE",
		Short: "At a peer, sign a confirmation that it holds the rotation and an order of the new generation",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			content, generation, err := ceremony.Confirm(datadir.Directory(dataPath))
			if err != nil {
				return fmt.Errorf("--data %s: %w", dataPath, err)
			}
			if err := writeOutputFile(outputPath, content); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s confirms generation %d.\nNext: with the confirmations of %d peers, each administrator whose key was replaced runs\n"+
				"  quorumcast rotation erase --chain CHAIN --key OLD_KEY CONFIRMATION...\n", display.Escape(outputPath), generation, ceremony.DefaultConfirmationCount)
			return nil
		},
	}
	addDataFlag(command, &dataPath)
	addRequiredFlag(command, &outputPath, "out", "confirmation `FILE` to write")
	return command
}

type eraseOptions struct {
	chainPath, keyPath string
	dataPaths          []string
	peerCount          uint
	isConfirmed        bool
}

func newRotationEraseCommand() *cobra.Command {
	var options eraseOptions
	command := &cobra.Command{
		Use:   "erase --chain CHAIN --key FILE [--yes] CONFIRMATION...",
		Short: "Erase a replaced administrator key, once several peers have confirmed the rotation",
		Long: `Erase a replaced administrator key, once several peers have confirmed the rotation.

Peers that missed the rotation still trust the old keys, so a quorum of them must
not survive. The key is erased only if the chain has dropped it, and distinct
peers confirm that they hold that rotation and an order signed by the new keys.`,
		RunE: func(command *cobra.Command, paths []string) error { return runRotationErase(command, paths, &options) },
	}
	flags := command.Flags()
	addRequiredFlag(command, &options.chainPath, "chain", "`CHAIN` file that includes the rotation")
	addRequiredFlag(command, &options.keyPath, "key", "old private key `FILE`")
	flags.StringArrayVar(&options.dataPaths, "data", nil, "take a confirmation directly from the data `DIR` of a local peer (repeatable)")
	flags.UintVar(&options.peerCount, "peers", ceremony.DefaultConfirmationCount, "number `N` of peers that must confirm, at least 1")
	flags.BoolVarP(&options.isConfirmed, "yes", "y", false, "do not ask for confirmation")
	return command
}

func runRotationErase(command *cobra.Command, confirmationPaths []string, options *eraseOptions) error {
	chain, err := readChainFile(options.chainPath)
	if err != nil {
		return err
	}
	key, publicKey, err := openAdministratorKey(options.keyPath)
	if err != nil {
		return err
	}
	defer key.Close()
	if !key.HasPrivateFile() {
		return fmt.Errorf("%s is a public key; give the private key file", options.keyPath)
	}
	erasure, err := ceremony.NewErasure(chain, publicKey)
	if err == nil {
		err = collectConfirmations(erasure, confirmationPaths, options)
	}
	if err != nil {
		return fmt.Errorf("%s is not erased: %w", options.keyPath, suggestNextStep(err))
	}
	output := command.OutOrStdout()
	fmt.Fprintf(output, "KEY %s\n", display.Escape(options.keyPath))
	printField(output, "Administrator", "%s %s", publicKey.Fingerprint(), display.Escape(erasure.Owner))
	printField(output, "Dropped", "from generation %d of %s", erasure.DroppedAt, display.Escape(chain.Name()))
	for _, device := range erasure.Devices {
		printField(output, "Confirmed by", "%s, serial %d, key %s", display.Escape(device.Name), device.Serial, device.DeviceKey)
	}
	if err := newPrompter(command).confirmUnless(options.isConfirmed, "Erase this key for good? It must have no other use."); err != nil {
		return err
	}
	key.ReportDelay = newPrompter(command).printAgentDelay
	switch wasLoaded, err := key.RemoveFromAgent(); {
	case errors.Is(err, keyfile.ErrNoAgent):
		fmt.Fprintln(output, "This session has no ssh-agent. If the key is loaded in another, remove it there with 'ssh-add -d'.")
	case errors.Is(err, keyfile.ErrKeptByAgent):
		return fmt.Errorf("%s is not erased: %w, although it was asked to remove it; delete %s there, and run this command again. "+
			"For gpg-agent, find its keygrip with: gpg-connect-agent 'KEYINFO --list --ssh-fpr=sha256' /bye, "+
			"and run: gpg-connect-agent 'DELETE_KEY --force KEYGRIP' /bye", options.keyPath, err, publicKey.Fingerprint())
	case err != nil:
		return fmt.Errorf("remove the key from ssh-agent: %w; unlock or stop the agent and run this command again", err)
	case wasLoaded:
		fmt.Fprintln(output, "Removed the key from ssh-agent.")
	}
	if err := safefile.Erase(options.keyPath); err != nil {
		return err
	}
	fmt.Fprintf(output, "Erased %s.\nNext: erase every backup of it in the same way.\n", display.Escape(options.keyPath))
	return nil
}

func collectConfirmations(erasure *ceremony.Erasure, paths []string, options *eraseOptions) error {
	for index, path := range slices.Concat(paths, options.dataPaths) {
		var content []byte
		var err error
		if index < len(paths) {
			content, err = safefile.Read(path, ceremony.MaxConfirmationSize)
		} else {
			content, _, err = ceremony.Confirm(datadir.Directory(path))
		}
		if err == nil {
			err = erasure.AddConfirmation(content)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if required := max(1, options.peerCount); uint(len(erasure.Devices)) < required {
		return fmt.Errorf("%d of %d distinct peers have confirmed; run 'quorumcast rotation confirm' at more peers", len(erasure.Devices), required)
	}
	return nil
}
