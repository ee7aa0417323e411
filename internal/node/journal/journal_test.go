package journal

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// The tests of package store inject power losses, failed writes, damage and a full disk.

type memoryFile struct{ contents []byte }

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	f.contents = append(f.contents, make([]byte, max(0, int(offset)+len(data)-len(f.contents)))...)
	return copy(f.contents[offset:], data), nil
}

func (f *memoryFile) Truncate(size int64) error {
	f.contents = f.contents[:size]
	return nil
}

func (*memoryFile) SyncData() error { return nil }

func (f *memoryFile) loadJournal(t testing.TB) *Journal {
	j, err := Load(f.contents)
	if err != nil {
		t.Fatal(err)
	}
	return j
}

func (f *memoryFile) commitWrites(t testing.TB, j *Journal, writes ...wire.JournalWrite) {
	sequence := j.GetSequence()
	if err := j.Commit(f, writes); err != nil || j.GetSequence() != sequence+1 {
		t.Fatalf("error %v, sequence number %d, expected %d", err, j.GetSequence(), sequence+1)
	}
}

func TestRandomBatchesEqualAMap(t *testing.T) {
	for seed := range uint64(10) {
		random, file, expected := rand.New(rand.NewPCG(seed, 0)), &memoryFile{}, map[string][]byte{}
		j := file.loadJournal(t)
		for batchIndex := range 300 {
			writes := make([]wire.JournalWrite, random.IntN(4))
			for index := range writes {
				key, value := fmt.Sprint(random.IntN(40)), bytes.Repeat([]byte{byte(batchIndex)}, random.IntN(1<<random.IntN(17)))
				if writes[index], expected[key] = (wire.JournalWrite{Key: key, Value: value}), value; len(value) == 0 {
					delete(expected, key)
				}
			}
			if file.commitWrites(t, j, writes...); random.IntN(10) == 0 {
				j = file.loadJournal(t)
			}
			if !maps.EqualFunc(j.CopyValues(), expected, bytes.Equal) {
				t.Fatalf("seed %d, batch %d: the values differ from those that were written", seed, batchIndex)
			}
		}
	}
}

func TestLaterVersionIsRefused(t *testing.T) {
	log := slices.Concat([]byte(logMagic), []byte{0, formatVersion + 1})
	batch, _ := encodeBatch(logTail{checksum: crc32.Checksum(log, castagnoli)}, nil)
	if _, err := Load(append(log, batch...)); !errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("error %v, expected ErrUnsupportedVersion", err)
	}
}

// FuzzLoad takes the start of both copies. With isChecksummed, the first is the payload of a valid batch instead.
func FuzzLoad(f *testing.F) {
	file := &memoryFile{}
	j := file.loadJournal(f)
	file.commitWrites(f, j, wire.JournalWrite{Key: "a", Value: []byte("1")})
	file.commitWrites(f, j, wire.JournalWrite{Key: "b", Value: []byte("2")}, wire.JournalWrite{Key: "a"})
	f.Add(file.contents[:100], file.contents[:50], false)
	f.Add(appendWrite(nil, "key", []byte("value")), []byte{}, true)
	f.Fuzz(func(t *testing.T, first, second []byte, isChecksummed bool) {
		if isChecksummed {
			log, tail := encodeSnapshot(0, nil, 0)
			batch := append(make([]byte, batchHeaderSize), first...)
			fillBatchHeader(tail, batch)
			first = slices.Concat(log, batch)
		}
		file := &memoryFile{}
		_ = errors.Join(writeCopy(file, 0, 0, first), writeCopy(file, 1, 0, second)) // A memoryFile never fails.
		j, err := Load(file.contents)
		if err != nil {
			return
		}
		file.commitWrites(t, j, wire.JournalWrite{Key: "new", Value: []byte("value")})
		if reloaded := file.loadJournal(t); !maps.EqualFunc(reloaded.CopyValues(), j.CopyValues(), bytes.Equal) {
			t.Errorf("values %q after a commit, expected %q", reloaded.CopyValues(), j.CopyValues())
		}
	})
}
