package store

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

const (
	testDirectory   = "/store"
	testSegmentSize = 1000
)

// buildRecord returns a synthetic order, issued at the time number. Two of
// three have an inline payload.
func buildRecord(number int) pendingRecord {
	return buildSizedRecord(number, 10+number*37%200)
}

func buildSizedRecord(number, payloadSize int) pendingRecord {
	id := sha256.Sum256(fmt.Append(nil, number))
	payload := make([]byte, payloadSize)
	_, _ = rand.NewChaCha8(id).Read(payload)
	header := record.Header{Generation: 1, Subject: fmt.Sprint("intake/", number%1000), IssuedAt: int64(number)}
	envelope := slices.Concat(id[:], payload, id[:])
	if number%3 == 0 {
		header.Body, header.TargetGroups, envelope = &record.BodyCommitment{}, []string{"north", "pumps"}, id[:]
	}
	pending := newPendingRecord(id, &header, envelope, payload)
	pending.deliveredAt = rand.Int64()
	return pending
}

func appendNumbers(s *Store, numbers ...int) ([]Entry, error) {
	var records []pendingRecord
	for _, number := range numbers {
		records = append(records, buildRecord(number))
	}
	return s.appendRecords(records)
}

// appendRange delivers the orders first to last in batches of two.
func appendRange(t testing.TB, s *Store, first, last int) {
	t.Helper()
	for number := first; number <= last; number += 2 {
		if _, err := appendNumbers(s, number, min(number+1, last)); err != nil {
			t.Fatal(err)
		}
	}
}

func buildConfig(fileSystem FileSystem) Config {
	return Config{Directory: testDirectory, NeverRunPath: testNeverRunPath, FileSystem: fileSystem, segmentSize: testSegmentSize}
}

func openStore(t testing.TB, config Config) *Store {
	t.Helper()
	s, err := Open(config)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// checkEntries fails unless the log holds no order twice, holds every
// delivered entry under the same cursor, and can read every unpruned body.
func checkEntries(s *Store, delivered []Entry) error {
	seen := map[record.OrderID]bool{}
	for entry := range s.Entries(0) {
		if seen[entry.ID] {
			return fmt.Errorf("order %d is delivered a second time at sequence number %d", entry.IssuedAt, entry.Sequence)
		}
		seen[entry.ID] = true
		if entry.State == StatePruned {
			continue
		}
		result, err := s.Read(entry.Sequence)
		if err != nil {
			return err
		}
		expected := buildRecord(int(entry.IssuedAt))
		expectedPayload := slices.Concat(expected.envelope, expected.payload)[expected.payloadOffset:][:expected.payloadSize]
		if !bytes.Equal(result.Envelope, expected.envelope) || !bytes.Equal(result.Payload, expectedPayload) {
			return fmt.Errorf("sequence number %d has other bytes than were appended", entry.Sequence)
		}
	}
	for _, expected := range delivered {
		entry, _ := s.FindEntry(expected.ID)
		entry.State = expected.State
		if !reflect.DeepEqual(entry, expected) {
			return fmt.Errorf("delivered entry is now %+v, expected %+v", entry, expected)
		}
	}
	if status := s.Status(); status.DamagedCount != 0 {
		return fmt.Errorf("status is %+v, expected no damage", status)
	}
	return nil
}

// checkDeliveries is checkEntries for a log that must never have lost an entry.
func checkDeliveries(s *Store, delivered []Entry) error {
	if status := s.Status(); status.LostCount != 0 {
		return fmt.Errorf("status is %+v, expected no lost entry", status)
	}
	return checkEntries(s, delivered)
}

func listEntries(s *Store) []Entry { return slices.Collect(s.Entries(0)) }

func listSegmentPaths(m *memoryFileSystem) []string {
	return slices.Concat(m.listPaths(prunedExtension), m.listPaths(dataExtension), m.listPaths(indexExtension))
}
