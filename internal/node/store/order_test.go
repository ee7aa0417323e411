package store

import (
	"bytes"
	"flag"
	"os"
	"reflect"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var fixtureOutput = flag.String("write-fixture", "", "directory in which to write a log of the current format version")

func signTestOrders(network *credentials.Network) []credentials.Order {
	header := record.Header{
		Subject: "intake/14", IssuedAt: credentials.Epoch + 2, ExpiresAt: credentials.Epoch + 9,
		TargetGroups: []string{"north", "pumps"}, OneShot: true,
	}
	return []credentials.Order{
		network.NewOrder("empty", credentials.Epoch, nil),
		network.NewOrder("inline", credentials.Epoch+1, bytes.Repeat([]byte{1}, record.MaxInlinePayloadSize)),
		network.SignOrder(header, bytes.Repeat([]byte{2}, record.MaxInlinePayloadSize+1)),
	}
}

func TestSignedOrdersAreReadBackWithTheirMetadata(t *testing.T) {
	network := credentials.New(1)
	orders := append(signTestOrders(network), network.NewOrder("largest", credentials.Epoch, make([]byte, record.MaxPayloadSize)))
	config := Config{Directory: t.TempDir(), Network: network.Chain.NetworkID()}
	s := openStore(t, config)
	if _, err := s.Append(time.UnixMilli(7), []Order{{Order: orders[2].Verified}}); err == nil {
		t.Error("an order was appended without its payload")
	}
	for index, order := range orders {
		_, err := s.Append(time.UnixMilli(7), []Order{{Order: order.Verified, Payload: order.Payload, Published: index == 1}})
		requireNoError(t, err)
	}
	requireNoError(t, s.Close())
	s = openStore(t, config)
	for index, order := range orders {
		header := order.Verified.Header()
		result, err := s.Read(uint64(index + 1))
		requireNoError(t, err)
		expected := Entry{
			Sequence: uint64(index + 1), ID: order.ID, Generation: 1, PayloadSize: uint32(len(order.Payload)),
			IssuedAt: header.IssuedAt, Version: header.IssuedAt, ExpiresAt: header.ExpiresAt, DeliveredAt: 7, Subject: header.Subject,
			TargetGroups: header.TargetGroups, OneShot: header.OneShot, Published: index == 1, startID: result.startID,
		}
		if !reflect.DeepEqual(result.Entry, expected) || !bytes.Equal(result.Payload, order.Payload) {
			t.Errorf("entry %+v with %d payload bytes, expected %+v", result.Entry, len(result.Payload), expected)
		}
		envelope, payload, err := s.ReadOrder(order.ID)
		if err != nil || !bytes.Equal(envelope, order.Envelope) || (payload == nil) != (header.Body == nil) {
			t.Errorf("order %s: ReadOrder returned %d and %d bytes, error %v", header.Subject, len(envelope), len(payload), err)
		}
	}
	requireNoError(t, s.Close())
}

// writeFixture writes one pruned, one sealed and one active segment, and a state file.
func writeFixture(t *testing.T, directory string) {
	network := credentials.New(1)
	s := openStore(t, Config{Directory: directory, Network: network.Chain.NetworkID(), segmentSize: 100})
	for _, order := range signTestOrders(network) {
		_, err := s.Append(time.UnixMilli(credentials.Epoch), []Order{{Order: order.Verified, Payload: order.Payload}})
		requireNoError(t, err)
	}
	_, err := s.Prune(credentials.Epoch+1, nil)
	requireNoError(t, err)
	requireNoError(t, s.WriteState("example", []byte("state data")))
	requireNoError(t, s.Close())
}

// Every later version must open this directory. Never regenerate it: add one
// for a new format version with -write-fixture.
func TestFormatVersion1StillOpens(t *testing.T) {
	if *fixtureOutput != "" {
		writeFixture(t, *fixtureOutput)
	}
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	contents, err := os.ReadFile(directory + "/log/0000000001.index")
	requireNoError(t, err)
	header, _ := decodeFileHeader(contents)
	s := openStore(t, Config{Directory: directory, Network: header.network})
	const lastCursor = "3-a0a7575e5b72f13e"
	sequence, err := s.ResolveCursor(lastCursor)
	requireNoError(t, err)
	result, err := s.Read(sequence)
	requireNoError(t, err)
	if result.Subject != "intake/14" || !bytes.Equal(result.Payload, bytes.Repeat([]byte{2}, 1025)) {
		t.Errorf("last entry is %+v, expected subject intake/14 with 1025 bytes", result.Entry)
	}
	requireNoError(t, s.Scrub(t.Context(), 0))
	if status := s.Status(); status.EntryCount != 3 || status.PrunedCount != 1 || status.DamagedCount != 0 {
		t.Errorf("status %+v, expected 3 entries of which 1 is pruned", status)
	}
	if states, err := s.ReadStates(); err != nil || string(states["example"]) != "state data" {
		t.Errorf("states %q, error %v", states, err)
	}
	requireNoError(t, s.Close())
}

func TestOrderOfAGenerationBeforeALegacyRecoveryIsRecovered(t *testing.T) {
	first := credentials.New(1)
	second, _ := first.Rotate(credentials.RotationOptions{})
	m := buildLegacyDisk(t, true)
	for _, subject := range []string{"at the upgrade", "after a restart"} {
		s := openStore(t, buildConfig(m))
		for _, network := range []*credentials.Network{first, second} {
			order := network.NewOrder(subject, credentials.Epoch, nil)
			entries, err := s.Append(time.UnixMilli(7), []Order{{Order: order.Verified}})
			if err != nil || entries[0].Recovered != (network == first) {
				t.Errorf("entries %+v, error %v; expected only generation 1 to be recovered", entries, err)
			}
		}
		m.cutPower()
	}
}

func TestPowerLossDuringARefetchKeepsEveryEntry(t *testing.T) {
	network := credentials.New(1)
	order := signTestOrders(network)[1]
	orders := []Order{{Order: order.Verified, Payload: order.Payload, IsAwaited: true}}
	for faultCount, wasInterrupted := 1, true; wasInterrupted; faultCount++ {
		m := newMemoryFileSystem(uint64(faultCount))
		config := buildCappedConfig(m)
		config.Owner = "15"
		s := openStore(t, config)
		_, err := s.Append(time.UnixMilli(7), orders)
		requireNoError(t, err)
		for number := 2; number <= 20; number++ {
			_, err = s.appendRecords([]pendingRecord{buildSizedRecord(number, 65536)})
			requireNoError(t, err)
		}
		_, err = s.Prune(credentials.Epoch+2, nil)
		requireNoError(t, err)
		m.restartProcess()
		config.Owner, config.MaxDiskBytes = "14", 0
		faultNumber := m.operationCount + faultCount
		m.injectFault = func(number int, _ string) error {
			if number >= faultNumber {
				return errProcessStopped
			}
			return nil
		}
		if s, err = Open(config); err == nil {
			_, err = s.Append(time.UnixMilli(8), orders)
		}
		wasInterrupted = m.operationCount >= faultNumber
		m.cutPower()
		if s = openStore(t, config); err != nil {
			_, err = s.Append(time.UnixMilli(9), orders)
			requireNoError(t, err)
		}
		stored, err := s.Read(1)
		if status := s.Status(); err != nil || !bytes.Equal(stored.Payload, order.Payload) ||
			status.EntryCount != 20 || status.DamagedCount+status.LostCount > 0 {
			t.Fatalf("power loss at operation %d: entry %+v, error %v, status %+v", faultCount, stored.Entry, err, status)
		}
	}
}
