package safefile

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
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

func TestReplaceAllWritesEveryFileAndLeavesNoTemporaryFileAfterAnError(t *testing.T) {
	const count, failingIndex = maxStagedFileCount + 10, maxStagedFileCount + 5
	directory, failure := t.TempDir(), errors.New("failure")
	isFailing := true
	getFile := func(index int) (string, []byte, error) {
		if index == 0 {
			return "", nil, nil
		} else if index == failingIndex && isFailing {
			return "", nil, failure
		}
		return filepath.Join(directory, strconv.Itoa(index)), []byte(strconv.Itoa(index)), nil
	}
	err := ReplaceAll(count, 0o600, getFile)
	if entries, _ := os.ReadDir(directory); !errors.Is(err, failure) || len(entries) != maxStagedFileCount-1 {
		t.Fatalf("error %v, file count %d, expected the failure and %d files", err, len(entries), maxStagedFileCount-1)
	}
	isFailing = false
	if err := ReplaceAll(count, 0o600, getFile); err != nil {
		t.Fatal(err)
	}
	for index := 1; index < count; index++ {
		path, expected, _ := getFile(index)
		if content, err := os.ReadFile(path); !bytes.Equal(content, expected) {
			t.Fatalf("%s: content %q, error %v, expected %q", path, content, err, expected)
		}
	}
}

func TestMakeDirectoryCreatesAncestorsAndRefusesAFile(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "child")
	for range 2 {
		if err := MakeDirectory(directory+"/", 0o700); err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(directory, "file")
	if err := Create(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, invalid := range []string{path, filepath.Join(path, "below"), ""} {
		if err := MakeDirectory(invalid, 0o700); err == nil {
			t.Errorf("path %q was accepted, expected an error", invalid)
		}
	}
}
