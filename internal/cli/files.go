package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// These modes apply to records, chains and reports, which hold no secret.
const (
	outputFileMode      = 0o644
	outputDirectoryMode = 0o755
)

// chainLabel is the armor label of a chain file.
const chainLabel = "chain"

// readInput reads the file at path, or standard input if path is "-".
func readInput(command *cobra.Command, path string, maxSize int) ([]byte, error) {
	if path == "-" {
		return safefile.ReadAll(command.InOrStdin(), "standard input", maxSize)
	}
	return safefile.Read(path, maxSize)
}

// readChainFile reads an armored chain and verifies every rotation in it.
func readChainFile(path string) (*record.Chain, error) {
	return safefile.Parse(path, record.MaxFileSize, record.ParseChain)
}

// readOptionalChainFile returns nil for an empty path.
func readOptionalChainFile(path string) (*record.Chain, error) {
	if path == "" {
		return nil, nil
	}
	return readChainFile(path)
}

// readOptionalRoster returns nil for an empty path.
func readOptionalRoster(path string) (*roster.Roster, error) {
	if path == "" {
		return nil, nil
	}
	return roster.Load(path)
}

// readRecordFile reads an armored order, rotation, revocation or supplement,
// without checking its signatures.
func readRecordFile(path string) (*record.File, error) {
	return safefile.Parse(path, record.MaxFileSize, record.ParseFile)
}

// readPublicKeyFile reads the .pub file of an administrator or enrollment key.
func readPublicKeyFile(path string) (record.PublicKey, error) {
	sshKey, err := keyfile.ReadPublicKey(path)
	if err != nil {
		return record.PublicKey{}, err
	}
	key, err := record.NewPublicKey(sshKey)
	if err != nil {
		return record.PublicKey{}, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func checkNotKeyOrRoster(path string) error {
	return errors.Join(keyfile.CheckNotKey(path), roster.CheckNotRoster(path))
}

// writeOutputFile atomically creates or replaces path, unless it holds a key, a roster, a record, or a chain that content is not.
func writeOutputFile(path string, content []byte) error {
	if err := errors.Join(checkNotKeyOrRoster(path), checkNoRecordLost(path, content)); err != nil {
		return err
	}
	return safefile.Replace(path, content, outputFileMode)
}

// createOutputFile is writeOutputFile for content that must not replace any file.
func createOutputFile(path string, content []byte) error {
	err := safefile.Create(path, content, outputFileMode)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s already exists and is not overwritten; choose another --out", path)
	}
	return err
}

// checkNoRecordLost is checkNotRecord for content that may replace a file of its own kind, such as an earlier chain.
func checkNoRecordLost(path string, content []byte) error {
	label, _ := safefile.Parse(path, record.MaxFileSize, record.ReadArmorLabel)
	if newLabel, _ := record.ReadArmorLabel(content); newLabel == label {
		if _, err := readDocument(path); err != nil {
			return nil //nolint:nilerr // The file holds no record that could be published.
		}
	}
	return checkNotRecord(path)
}

// checkNotRecord keeps a slip in the name of a report from destroying a chain or a record.
func checkNotRecord(path string) error {
	if label, _ := safefile.Parse(path, record.MaxFileSize, record.ReadArmorLabel); label != "" {
		return fmt.Errorf("%s holds a %s and is not overwritten; choose another file name", path, label)
	}
	return nil
}
