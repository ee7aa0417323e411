package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/display"
)

func newKeyCommand() *cobra.Command {
	return newParentCommand("key", "Manage administrator and enrollment keys", newKeyGenerateCommand())
}

func newKeyGenerateCommand() *cobra.Command {
	var outputPath string
	var isUnencrypted bool
	command := &cobra.Command{
		Use:   "generate --out FILE [--no-passphrase]",
		Short: "Generate an Ed25519 key pair, FILE and FILE.pub, in OpenSSH format",
		Long: `Generate an Ed25519 key pair, FILE and FILE.pub, in OpenSSH format.

The passphrase is asked at a terminal, and otherwise read from the first line of
standard input. Existing files are never overwritten.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := keyfile.CheckAbsent(outputPath); err != nil {
				return err
			}
			var passphrase []byte
			if !isUnencrypted {
				var err error
				if passphrase, err = newPrompter(command).readNewPassphrase(); err != nil {
					return err
				}
			}
			publicKey, err := keyfile.Generate(outputPath, display.Escape(filepath.Base(outputPath)), passphrase)
			if err != nil {
				return err
			}
			if history, err := locateAccountHistory(ssh.FingerprintSHA256(publicKey)); err == nil {
				_ = history.Create() // Without it, sign asks before the key's first rotation.
			}
			fmt.Fprintf(command.OutOrStdout(), "Private key  %[1]s (keep it secret)\nPublic key   %[1]s%s\nFingerprint  %s\n",
				display.Escape(outputPath), keyfile.PublicSuffix, ssh.FingerprintSHA256(publicKey))
			return nil
		},
	}
	addRequiredFlag(command, &outputPath, "out", "private key `FILE` to create")
	command.Flags().BoolVar(&isUnencrypted, "no-passphrase", false, "store the private key unencrypted")
	return command
}
