package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	// MaxStateSize bounds the data of one state file.
	MaxStateSize = 64 << 20

	stateMagic      = "QCSTA\n"
	stateHeaderSize = len(stateMagic) + 2 + 4
	stateExtension  = ".state"
)

var stateNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}$`)

// WriteState atomically and durably replaces the state file name, which has up
// to 128 letters, digits, dots, hyphens and underscores. After an error or a
// crash, the file holds either its previous data or the new data.
func (s *Store) WriteState(name string, data []byte) error {
	if len(data) > MaxStateSize {
		return fmt.Errorf("write state %q: size %d exceeds the limit of %d bytes", name, len(data), MaxStateSize)
	}
	return s.changeState(name, func(path string) error {
		return replaceFile(s.config.FileSystem, path, encodeState(data))
	})
}

// RemoveState durably removes a state file. A missing one is not an error.
func (s *Store) RemoveState(name string) error {
	return s.changeState(name, func(path string) error {
		if err := s.config.FileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return s.config.FileSystem.SyncDirectory(filepath.Dir(path))
	})
}

func (s *Store) changeState(name string, change func(path string) error) error {
	if !stateNamePattern.MatchString(name) {
		return fmt.Errorf("state name %q does not match %s", name, stateNamePattern)
	}
	s.stateMutex.Lock()
	defer s.stateMutex.Unlock()
	if s.lock == nil {
		return ErrNotWritable
	}
	err := change(filepath.Join(s.config.Directory, StateDirectoryName, name+stateExtension))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.stateErrors[name] = fmt.Errorf("write state %q: %w; check the disk and its free space", name, err)
	} else {
		delete(s.stateErrors, name)
	}
	return s.stateErrors[name]
}

// ReadStates returns the data of every state file, by name. A file in which
// both copies of the data are damaged is an error, because starting without it
// could roll back the chain. The other files are returned with that error. A
// damaged file among expendableNames, which the peer can rebuild, is omitted.
func (s *Store) ReadStates(expendableNames ...string) (map[string][]byte, error) {
	directory := filepath.Join(s.config.Directory, StateDirectoryName)
	fileNames, err := s.config.FileSystem.ListDirectory(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list state files: %w", err)
	}
	states := map[string][]byte{}
	var failures []error
	for _, fileName := range fileNames {
		name, isState := strings.CutSuffix(fileName, stateExtension)
		if !isState || !stateNamePattern.MatchString(name) {
			continue
		}
		path := filepath.Join(directory, fileName)
		contents, readErr := readFile(s.config.FileSystem, path)
		data, err := decodeState(contents)
		switch {
		case err == nil:
			states[name] = data
		case slices.Contains(expendableNames, name):
			s.config.Logger.Warn("ignoring an unreadable state file", "path", path, "error", cmp.Or(readErr, err))
		case readErr != nil:
			failures = append(failures, readErr)
		default:
			failures = append(failures, fmt.Errorf("read %s: %w", path, err))
		}
	}
	return states, errors.Join(failures...)
}

// encodeState returns two checksummed copies of data.
func encodeState(data []byte) []byte {
	encoded := byteOrder.AppendUint16([]byte(stateMagic), formatVersion)
	encoded = append(byteOrder.AppendUint32(encoded, uint32(len(data))), data...)
	return slices.Repeat(byteOrder.AppendUint32(encoded, computeChecksum(encoded)), 2)
}

func decodeState(contents []byte) ([]byte, error) {
	for _, encoded := range [][]byte{contents, contents[len(contents)/2:]} {
		if len(encoded) < stateHeaderSize || string(encoded[:len(stateMagic)]) != stateMagic {
			continue
		}
		end := stateHeaderSize + int(min(byteOrder.Uint32(encoded[len(stateMagic)+2:]), MaxStateSize))
		if len(encoded) < end+checksumSize || byteOrder.Uint32(encoded[end:]) != computeChecksum(encoded[:end]) {
			continue
		}
		if version := byteOrder.Uint16(encoded[len(stateMagic):]); version != formatVersion {
			return nil, fmt.Errorf("%w: file has version %d, supported version %d", ErrUnsupportedVersion, version, formatVersion)
		}
		return slices.Clone(encoded[stateHeaderSize:end]), nil
	}
	return nil, fmt.Errorf("%w: both copies fail their checksum; restore the file, or remove it to rebuild it from the network", ErrDamaged)
}
