package cli

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"marrowbasin.example/quorumcast/internal/admin/ceremony"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

// makeAccountDirectory creates and returns a directory for state that belongs to the user's account.
func makeAccountDirectory(name string) (string, error) {
	root, err := os.UserConfigDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(root, "quorumcast", name)
	return directory, safefile.MakeDirectory(directory, 0o700)
}

// locateHistories returns the history beside keyPath and the account's history of key, which covers copies of the file.
// A signing machine may have no writable home directory, so that is only a warning.
func locateHistories(warnings io.Writer, keyPath string, key record.PublicKey) ceremony.Histories {
	histories := ceremony.Histories{ceremony.LocateHistory(keyPath)}
	history, err := locateAccountHistory(key.Fingerprint())
	if err != nil {
		printHistoryWarning(warnings, err)
		return histories
	}
	return append(histories, history)
}

func locateAccountHistory(fingerprint string) (ceremony.History, error) {
	directory, err := makeAccountDirectory("rotations")
	return ceremony.History(filepath.Join(directory, fmt.Sprintf("%x.json", sha256.Sum256([]byte(fingerprint))))), err
}

func printHistoryWarning(warnings io.Writer, err error) {
	fmt.Fprintf(warnings, "Warning: rotations that a copy of this key file signs are not detected: %v\n", err)
}
