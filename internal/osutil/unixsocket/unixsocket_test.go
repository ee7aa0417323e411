package unixsocket

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

func TestLongPathReplacesStaleSocketAndConnects(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("long socket paths need /proc")
	}
	directory := filepath.Join(t.TempDir(), strings.Repeat("d", 200))
	if err := os.Mkdir(directory, 0o700); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "api.sock")
	for range 2 {
		listener, err := Listen(path)
		if err != nil {
			t.Fatal(err)
		}
		connection, err := Dial(t.Context(), path)
		if err != nil {
			t.Fatal(err)
		}
		_ = connection.Close()
		_ = listener.Close()
	}
	information, err := os.Stat(path)
	if err != nil || information.Mode().Perm() != 0o660 {
		t.Fatalf("socket %v, error %v, expected mode 0660", information, err)
	}
}
