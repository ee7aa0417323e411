package safefile

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// createLinkedFile returns a file with the given content and a symbolic link to it.
func createLinkedFile(t *testing.T, content string) (path, link string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "file")
	link = path + ".link"
	if err := errors.Join(Create(path, []byte(content), 0o400), os.Symlink(path, link)); err != nil {
		t.Fatal(err)
	}
	return path, link
}

func TestCreateKeepsExistingFile(t *testing.T) {
	path, _ := createLinkedFile(t, "first")
	if err := Create(path, []byte("second"), 0o600); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("Create error %v, expected fs.ErrExist", err)
	}
	if content, err := Read(path, 5); string(content) != "first" {
		t.Fatalf("content %q, error %v, expected \"first\"", content, err)
	}
}

func TestReadRefusesOversizedFile(t *testing.T) {
	path, _ := createLinkedFile(t, "12345")
	if _, err := Read(path, 4); err == nil || !strings.Contains(err.Error(), "limit is 4 bytes") {
		t.Fatalf("Read error %v, expected the limit", err)
	}
}

func TestReplaceFollowsLinkAndKeepsMode(t *testing.T) {
	path, link := createLinkedFile(t, "first")
	if err := Replace(link, []byte("second"), 0o644); err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	information, err := os.Stat(path)
	if err != nil || string(content) != "second" || information.Mode().Perm() != 0o400 {
		t.Fatalf("content %q, file %v, error %v, expected \"second\" with mode 0400", content, information, err)
	}
}

func TestEraseOverwritesContentBehindEveryLink(t *testing.T) {
	path, link := createLinkedFile(t, "secret")
	hardLink := path + ".hard"
	if err := errors.Join(os.Link(path, hardLink), Erase(link)); err != nil {
		t.Fatal(err)
	}
	for _, removed := range []string{path, link} {
		if _, err := os.Lstat(removed); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Lstat(%s) error %v, expected fs.ErrNotExist", removed, err)
		}
	}
	if content, err := os.ReadFile(hardLink); !bytes.Equal(content, make([]byte, len("secret"))) {
		t.Errorf("hard link content %q, error %v, expected zeros", content, err)
	}
}
