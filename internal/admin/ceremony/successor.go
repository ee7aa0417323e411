// Package ceremony holds the safeguards of a key rotation that lie outside the
// signed formats: the memory that stops one key from signing two successors of
// a generation, and the evidence that old keys may be erased.
package ceremony

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/osutil/safefile"
	"marrowbasin.example/quorumcast/record"
)

const (
	historySuffix  = ".rotations.json"
	maxHistorySize = 16 << 20
)

// History is the path of the file that lists the rotations that one
// administrator key has signed as a member of the outgoing generation.
type History string

// Successor is one entry of a History.
type Successor struct {
	// Parent is the hash of the outgoing generation, which also identifies the network.
	Parent      record.Hash `json:"parent"`
	Rotation    record.Hash `json:"rotation"`
	IsAbandoned bool        `json:"abandoned"`
}

// SecondSuccessorError reports that the key has signed another rotation with the same parent.
type SecondSuccessorError struct{ Signed record.Hash }

func (e *SecondSuccessorError) Error() string {
	return fmt.Sprintf("this key has already signed another successor of the same generation, rotation %s, and two signed successors can fork the fleet", e.Signed)
}

// LocateHistory returns the history that is kept beside a private or public key
// file, so that it travels with the key.
func LocateHistory(keyPath string) History {
	if target, err := filepath.EvalSymlinks(keyPath); err == nil {
		keyPath = target
	}
	return History(strings.TrimSuffix(keyPath, keyfile.PublicSuffix) + historySuffix)
}

// ListSuccessors returns the entries. A missing file has none.
func (h History) ListSuccessors() ([]Successor, error) { return readEntries[Successor](string(h)) }

func readEntries[Entry any](path string) ([]Entry, error) {
	entries, err := safefile.Parse(path, maxHistorySize, func(content []byte) (parsed []Entry, err error) {
		err = json.Unmarshal(content, &parsed)
		return parsed, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return entries, err
}

// Create writes the empty history of a new key.
func (h History) Create() error { return safefile.Create(string(h), []byte("[]\n"), 0o600) }

// Check returns a SecondSuccessorError if Add would.
func (h History) Check(rotation *record.File) error {
	successors, err := h.ListSuccessors()
	if err == nil {
		_, err = addSuccessor(successors, rotation)
	}
	return err
}

// Add durably records that the key is about to sign rotation. It returns a
// SecondSuccessorError if another successor was signed and not abandoned.
func (h History) Add(rotation *record.File) error {
	return updateEntries(string(h), func(successors []Successor) ([]Successor, error) { return addSuccessor(successors, rotation) })
}

func addSuccessor(successors []Successor, rotation *record.File) ([]Successor, error) {
	added := Successor{Parent: rotation.Rotation().Parent, Rotation: rotation.ID()}
	successors = slices.DeleteFunc(successors, func(successor Successor) bool { return successor.Rotation == added.Rotation })
	for _, successor := range successors {
		if successor.Parent == added.Parent && !successor.IsAbandoned {
			return nil, &SecondSuccessorError{successor.Rotation}
		}
	}
	return append(successors, added), nil
}

// Abandon lets the key sign another successor instead of rotation.
func (h History) Abandon(rotation record.Hash) error {
	return updateEntries(string(h), func(successors []Successor) ([]Successor, error) {
		for index := range successors {
			if successors[index].Rotation == rotation {
				successors[index].IsAbandoned = true
			}
		}
		return successors, nil
	})
}

func updateEntries[Entry any](path string, change func([]Entry) ([]Entry, error)) (err error) {
	lock, err := safefile.LockDirectory(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	entries, err := readEntries[Entry](path)
	if err != nil {
		return err
	}
	if entries, err = change(entries); err != nil {
		return err
	}
	content, err := json.MarshalIndent(entries, "", "  ")
	if err != nil {
		return err
	}
	if err := safefile.Replace(path, append(content, '\n'), 0o600); err != nil {
		return fmt.Errorf("update the history of signed records: %w; that directory must be writable", err)
	}
	return nil
}
