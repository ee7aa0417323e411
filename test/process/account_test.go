package process

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

// runWithTemporaryAccount runs the tests with a temporary os.UserConfigDir, in which "sign" and "publish" keep state.
func runWithTemporaryAccount(m *testing.M) (exitStatus int) {
	directory, err := os.MkdirTemp("", "quorumcast-account-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(directory) }()
	// "go build" reads its settings from the same directory.
	if original, lookupErr := os.UserConfigDir(); lookupErr == nil {
		err = os.Setenv("GOENV", cmp.Or(os.Getenv("GOENV"), filepath.Join(original, "go", "env")))
	}
	variable := "XDG_CONFIG_HOME"
	if runtime.GOOS == "darwin" {
		variable = "HOME"
	}
	if err := errors.Join(err, os.Setenv(variable, directory)); err != nil {
		panic(err)
	}
	return m.Run()
}
