package store

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const damageOrderCount = 11

// buildDamageFixture returns the disk of a killed process, with one pruned
// segment, one sealed segment and the active one.
func buildDamageFixture(t testing.TB) (*memoryFileSystem, []Entry) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	appendRange(t, s, 1, damageOrderCount)
	_, err := s.Prune(6, nil)
	requireNoError(t, err)
	if pruned, data := len(m.listPaths(prunedExtension)), len(m.listPaths(dataExtension)); pruned != 1 || data != 2 {
		t.Fatalf("fixture has %d pruned and %d data files, expected 1 and 2", pruned, data)
	}
	m.restartProcess()
	return m, listEntries(s)
}

// repairLog opens a damaged log, scrubs it, and offers every order again as the
// neighbors would. It returns the number of entries that were reported damaged.
func repairLog(t *testing.T, m *memoryFileSystem, delivered []Entry) (int, error) {
	s, err := Open(buildConfig(m))
	if err != nil {
		return 0, err
	}
	if err := s.Scrub(t.Context(), 0); err != nil {
		return 0, err
	}
	damagedCount := s.Status().DamagedCount
	for number := len(delivered); number >= 1; number-- {
		if entries, err := appendNumbers(s, number); err != nil || len(entries) > 0 {
			return 0, fmt.Errorf("order %d: %d second deliveries, error %w", number, len(entries), err)
		}
	}
	if err := checkDeliveries(s, delivered); err != nil {
		return 0, err
	}
	m.cutPower()
	return damagedCount, checkDeliveries(openStore(t, buildConfig(m)), delivered)
}

// The bytes include file headers, record headers and the last synced record,
// whose damage must not be taken for a torn tail.
func TestDamageToEveryByteIsRepairedWithoutSecondDelivery(t *testing.T) {
	original, delivered := buildDamageFixture(t)
	for _, path := range listSegmentPaths(original) {
		for offset := range original.names[path].cached {
			if testing.Short() && offset%13 != 0 {
				continue
			}
			m := original.clone(true)
			m.names[path].cached[offset] ^= 1 << (offset % 8)
			m = m.clone(true)
			expectedCount := 0
			if filepath.Ext(path) == dataExtension && offset >= fileHeaderSize {
				expectedCount = 1
			}
			if count, err := repairLog(t, m, delivered); err != nil || count != expectedCount {
				t.Fatalf("%s, offset %d: damaged count %d, expected %d; error %v", path, offset, count, expectedCount, err)
			}
			if filepath.Ext(path) != dataExtension && !slices.Equal(m.names[path].cached[:offset+1], original.names[path].cached[:offset+1]) {
				t.Fatalf("%s, offset %d: the file was not rebuilt", path, offset)
			}
		}
	}
}

func TestLossOfAnyOneFileIsRepairedWithoutSecondDelivery(t *testing.T) {
	original, delivered := buildDamageFixture(t)
	for name, damage := range map[string]func(*memoryFileSystem, string){
		"removed":   func(m *memoryFileSystem, path string) { delete(m.names, path) },
		"zeroed":    func(m *memoryFileSystem, path string) { clear(m.names[path].cached) },
		"emptied":   func(m *memoryFileSystem, path string) { m.names[path].cached = nil },
		"truncated": func(m *memoryFileSystem, path string) { m.names[path].cached = m.names[path].cached[:200] },
		"extended":  func(m *memoryFileSystem, path string) { m.names[path].cached = slices.Repeat(m.names[path].cached, 2) },
	} {
		for _, path := range listSegmentPaths(original) {
			m := original.clone(true)
			damage(m, path)
			if _, err := repairLog(t, m.clone(true), delivered); err != nil {
				t.Errorf("%s %s: %v", path, name, err)
			}
		}
	}
}

func TestUnreadableSectorIsRepairedWithoutSecondDelivery(t *testing.T) {
	original, delivered := buildDamageFixture(t)
	for _, path := range original.listPaths(dataExtension) {
		m := original.clone(true)
		m.names[path].badOffset = 300
		if count, err := repairLog(t, m, delivered); err != nil || count != 1 {
			t.Errorf("%s: damaged count %d, expected 1; error %v", path, count, err)
		}
	}
}

// Without the index, a later batch is the proof that a bad record was synced.
func TestDamageBeforeALaterBatchIsNotATornTail(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	appendRange(t, s, 1, 3)
	delivered := listEntries(s)
	m.restartProcess()
	delete(m.names, m.listPaths(indexExtension)[0])
	m.names[m.listPaths(dataExtension)[0]].cached[s.table.get(2).offset-1]++
	if count, err := repairLog(t, m.clone(true), delivered); err != nil || count != 1 {
		t.Fatalf("damaged count %d, expected 1; error %v", count, err)
	}
}

func TestDamageWhileRunningIsReportedOnce(t *testing.T) {
	m, _ := buildDamageFixture(t)
	var reported []uint64
	config := buildConfig(m)
	config.OnDamage = func(entry Entry) { reported = append(reported, entry.Sequence) }
	s := openStore(t, config)
	data := m.names[m.listPaths(dataExtension)[1]].cached
	data[len(data)-1]++
	for range 2 {
		if result, err := s.Read(damageOrderCount); !errors.Is(err, ErrDamaged) || result.Payload != nil {
			t.Fatalf("read returned %d payload bytes and error %v, expected ErrDamaged", len(result.Payload), err)
		}
	}
	if !slices.Equal(reported, []uint64{damageOrderCount}) || s.Status().DamagedCount != 1 {
		t.Fatalf("reported sequence numbers %v with status %+v, expected %d once", reported, s.Status(), damageOrderCount)
	}
	changed := s.Changed()
	appendRange(t, s, damageOrderCount, damageOrderCount)
	if !isClosed(changed) || s.Status().DamagedCount != 0 {
		t.Fatalf("after repair: status %+v, change signal %t", s.Status(), isClosed(changed))
	}
}

// The first start finds a gap of the first release, which had no marker. The second finds one that the marker covers.
func TestGapOfAnEarlierVersionKeepsLaterSequenceNumbers(t *testing.T) {
	m, delivered := buildDamageFixture(t)
	delete(m.names, m.listPaths(indexExtension)[1])
	delete(m.names, m.listPaths(dataExtension)[0])
	m.removeFiles(func(path string) bool { return strings.Contains(path, "epoch") })
	var epochs []uint64
	for range 2 {
		m.restartProcess()
		s := openStore(t, buildConfig(m))
		lostCount := s.Status().LostCount
		if _, err := s.Read(6); !errors.Is(err, ErrDamaged) || lostCount == 0 {
			t.Fatalf("read error %v with lost count %d, expected ErrDamaged and lost entries", err, lostCount)
		}
		if sequence, err := s.ResolveCursor(delivered[damageOrderCount-1].Cursor()); err != nil || sequence != damageOrderCount {
			t.Fatalf("last cursor resolves to %d, %v; expected %d", sequence, err, damageOrderCount)
		}
		epochs = append(epochs, s.GetEpoch())
	}
	if epochs[0] != epochs[1] {
		t.Errorf("epochs %x, expected no change", epochs)
	}
}

func TestStateSurvivesDamageToEveryByte(t *testing.T) {
	m := newMemoryFileSystem(1)
	s := openStore(t, buildConfig(m))
	requireNoError(t, s.WriteState("chain", []byte("generation 3")))
	contents := m.names[m.listPaths(stateExtension)[0]].cached
	for offset := range contents {
		contents[offset] ^= 0x10
		if states, err := s.ReadStates(); err != nil || string(states["chain"]) != "generation 3" {
			t.Fatalf("offset %d: states %q, error %v", offset, states, err)
		}
		contents[offset] ^= 0x10
	}
	clear(contents)
	if _, err := s.ReadStates(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("with both copies damaged: error %v, expected ErrDamaged", err)
	}
	m.restartProcess()
	reopened := openStore(t, buildConfig(m))
	if states, err := reopened.ReadStates(); err != nil || len(states) != 0 || reopened.GetEpoch() == s.GetEpoch() {
		t.Fatalf("after a restart: states %q, error %v; expected neither, and a new epoch", states, err)
	}
}

// FuzzOpen replaces both files of the last segment. Whatever they hold, the log
// must be refused or usable, and a new order must survive a restart.
func FuzzOpen(f *testing.F) {
	original, _ := buildDamageFixture(f)
	dataPath, indexPath := original.listPaths(dataExtension)[1], original.listPaths(indexExtension)[2]
	data, index := original.names[dataPath].cached, original.names[indexPath].cached
	f.Add(data, index)
	f.Add(data[:len(data)-5], index[:fileHeaderSize])
	f.Add(index, data)
	f.Fuzz(func(t *testing.T, data, index []byte) {
		m := original.clone(true)
		m.names[dataPath].cached, m.names[indexPath].cached = data, index
		m = m.clone(true)
		s, err := Open(buildConfig(m))
		if errors.Is(err, ErrDamaged) || errors.Is(err, ErrUnsupportedVersion) || errors.Is(err, ErrWrongNetwork) {
			return
		}
		requireNoError(t, err)
		requireNoError(t, s.Scrub(t.Context(), 0))
		entries, err := appendNumbers(s, 100)
		requireNoError(t, err)
		m.cutPower()
		s = openStore(t, buildConfig(m))
		if result, err := s.Read(entries[0].Sequence); err != nil || result.Cursor() != entries[0].Cursor() {
			t.Fatalf("after a restart: cursor %s, expected %s; error %v", result.Cursor(), entries[0].Cursor(), err)
		}
	})
}

// FuzzRecordHeader gives its input a valid checksum, which a fuzzer cannot find.
func FuzzRecordHeader(f *testing.F) {
	pending := buildRecord(3)
	pending.entryNumber, pending.offset = 1, uint32(fileHeaderSize)
	encoded := pending.appendEncoded(nil)
	f.Add(encoded[:len(encoded)-checksumSize])
	f.Fuzz(func(t *testing.T, fields []byte) {
		encoded := byteOrder.AppendUint32(slices.Clone(fields), computeChecksum(fields))
		header, valid := decodeRecordHeader(encoded)
		if !valid {
			return
		}
		header.toEntry(header.entryNumber)
		if again := header.appendEncoded(nil); !slices.Equal(again, encoded[:len(again)]) || header.endOffset() <= int(header.offset) {
			t.Fatalf("header %x encodes as %x, with end offset %d", encoded, again, header.endOffset())
		}
	})
}

func FuzzState(f *testing.F) {
	f.Add(encodeState([]byte("state"), fileIdentity{}))
	f.Fuzz(func(t *testing.T, contents []byte) {
		_, _ = decodeState(contents)
		compareStateTrailer(contents, fileIdentity{})
		if data, err := decodeState(encodeState(contents, fileIdentity{})); err != nil || !slices.Equal(data, contents) {
			t.Fatalf("state %x decodes as %x, error %v", contents, data, err)
		}
	})
}
