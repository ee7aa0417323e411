//go:build linux

package packaging_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// mockCommands stand in for the system's. They keep accounts as files in the
// working directory, and useradd has the exit statuses of useradd(8).
var mockCommands = map[string]string{
	"getent":    `[ -e "$1" ]`,
	"groupadd":  `[ ! -e group ] || exit 9; : > group`,
	"useradd":   `case "$*" in *--user-group*) groupadd || exit 9 ;; *) [ -e group ] || exit 6 ;; esac; : > passwd`,
	"install":   `[ -e passwd ] && [ -e group ]`,
	"systemctl": `[ "$1" != is-enabled ] || [ -e enabled ]`,
}

func TestPostinstCreatesTheAccountAndNamesADisabledUnit(t *testing.T) {
	script, err := filepath.Abs("debian/postinst")
	if err != nil {
		t.Fatal(err)
	}
	commandDirectory := t.TempDir()
	for name, body := range mockCommands {
		if err := os.WriteFile(filepath.Join(commandDirectory, name), []byte("#!/bin/sh\n"+body+"\n"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for name, test := range map[string]struct {
		existingFiles   []string
		previousVersion string
		expectsHint     bool
	}{
		"first installation":             {nil, "", true},
		"group without the user":         {[]string{"group"}, "", true},
		"upgrade":                        {[]string{"group", "passwd", "enabled"}, "1", false},
		"reinstallation after a removal": {[]string{"group", "passwd"}, "1", true},
	} {
		t.Run(name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "/bin/sh", script, "configure", test.previousVersion)
			command.Dir, command.Env = t.TempDir(), []string{"PATH=" + commandDirectory}
			for _, file := range test.existingFiles {
				if err := os.WriteFile(filepath.Join(command.Dir, file), nil, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			output, err := command.CombinedOutput()
			if err != nil {
				t.Fatalf("postinst: %v\n%s", err, output)
			}
			if hasHint := strings.Contains(string(output), "systemctl enable --now quorumcast"); hasHint != test.expectsHint {
				t.Errorf("output %q names the step that enables the unit: %t, expected %t", output, hasHint, test.expectsHint)
			}
		})
	}
}
