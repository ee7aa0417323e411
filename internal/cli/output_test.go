package cli

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

type fullDiskWriter struct{}

func (fullDiskWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestLostOutputFailsTheCommand(t *testing.T) {
	for _, arguments := range [][]string{
		{"device", "init", "--data", t.TempDir()},
		{"key", "generate", "--no-passphrase", "--out", filepath.Join(t.TempDir(), "key")},
		{"order"},
	} {
		var errorOutput strings.Builder
		if status := Execute(arguments, nil, fullDiskWriter{}, &errorOutput); status != 1 || !strings.Contains(errorOutput.String(), syscall.ENOSPC.Error()) {
			t.Errorf("%q: exit status %d, error output %q, expected 1 and the write error", arguments, status, &errorOutput)
		}
	}
}
