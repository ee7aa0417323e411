package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"quorumcast": func() { os.Exit(Execute(os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) },
	})
}

func TestScripts(t *testing.T) {
	// Scripts skip their OpenSSH steps if it is not installed, which CI must not do.
	for _, program := range []string{"ssh-keygen", "ssh-agent", "ssh-add"} {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "" {
			t.Fatal(err)
		}
	}
	testscript.Run(t, testscript.Params{
		Dir: "testdata/script", RequireExplicitExec: true, Cmds: scriptCommands,
		Setup: func(environment *testscript.Env) error {
			// The race detector would otherwise delay the exit of every command by one second.
			environment.Setenv("GORACE", "atexit_sleep_ms=0")
			// os.UserConfigDir reads one of these.
			environment.Setenv("HOME", filepath.Join(environment.WorkDir, ".account"))
			environment.Setenv("AppData", environment.Getenv("HOME"))
			return nil
		},
	})
}
