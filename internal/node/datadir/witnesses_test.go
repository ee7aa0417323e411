package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/system"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// encodeSystemState returns the state of an applied order with payload, and with a zero rank and installed hash.
func encodeSystemState(payload []byte) []byte {
	const headerSize = 4 + 8 + len(record.OrderID{}) + len(record.Hash{})
	state := append(make([]byte, headerSize), payload...)
	return binary.BigEndian.AppendUint32(state, crc32.ChecksumIEEE(state))
}

func TestSystemOrderSurvivesTheDamageOfEitherCopy(t *testing.T) {
	state := encodeSystemState([]byte("payload"))
	for _, name := range []string{system.CertificateStateName, system.WitnessesStateName} {
		directory := Directory(t.TempDir())
		if err := directory.SaveKeptState(name, state); err != nil {
			t.Fatal(err)
		}
		for _, fileName := range []string{name, name + secondCopySuffix, name} {
			for _, damaged := range [][]byte{nil, state[1:]} {
				if err := os.WriteFile(directory.join(fileName), damaged, publicFileMode); err != nil {
					t.Fatal(err)
				}
				loaded, err := directory.LoadKeptState(name)
				if err = errors.Join(err, directory.RepairKeptState(name, loaded)); err != nil || !bytes.Equal(loaded, state) {
					t.Fatalf("%s of %d bytes: content %q and error %v, expected the other copy", fileName, len(damaged), loaded, err)
				}
			}
		}
		if err := os.Remove(directory.join(name)); err != nil {
			t.Fatal(err)
		}
		if loaded, err := directory.LoadKeptState(name); err != nil || (loaded == nil) != (name == system.WitnessesStateName) {
			t.Errorf("deleted %s: content %q and error %v, expected none only for the witnesses", name, loaded, err)
		}
	}
}

func TestCancellationReturnsToARevisionBelowTheInstalledCertificate(t *testing.T) {
	keys, directory := credentials.New(1), Directory(t.TempDir())
	var revisions []*record.Certificate
	for revision := range uint64(4) {
		template := record.Certificate{Serial: 1}
		template.SetRevision(revision)
		revisions = append(revisions, keys.Enroll(template).Certificate)
	}
	requireRevision := func(ordered, expected int) {
		t.Helper()
		err := directory.SaveKeptState(system.CertificateStateName, encodeSystemState(revisions[ordered].Encode()))
		if certificate, loadErr := directory.LoadCertificate(); errors.Join(err, loadErr) != nil {
			t.Fatal(err, loadErr)
		} else if actual := certificate.GetRevision(); actual != uint64(expected) {
			t.Fatalf("revision %d after the order of %d, expected %d", actual, ordered, expected)
		}
	}
	if err := os.WriteFile(directory.CertificatePath(), revisions[2].Armor(), publicFileMode); err != nil {
		t.Fatal(err)
	}
	requireRevision(1, 2)
	requireRevision(2, 2)
	requireRevision(1, 1)
	requireRevision(3, 3)
	requireRevision(0, 0)
}

func TestWitnessKeysSurviveAReadErrorButNotADeletion(t *testing.T) {
	directory, keys := Directory(t.TempDir()), []byte("keys")
	if err := errors.Join(os.WriteFile(directory.WitnessesPath(), keys, publicFileMode), directory.RepairKeptState(witness.DirectoryStateName, keys),
		os.Remove(directory.WitnessesPath())); err != nil {
		t.Fatal(err)
	}
	if loaded, err := directory.LoadKeptState(witness.DirectoryStateName); loaded != nil || err != nil {
		t.Errorf("content %q and error %v after a deletion, expected neither", loaded, err)
	}
	if err := os.Mkdir(directory.WitnessesPath(), 0o700); err != nil { // Reading it fails.
		t.Fatal(err)
	}
	if loaded, err := directory.LoadKeptState(witness.DirectoryStateName); !bytes.Equal(loaded, keys) || err != nil {
		t.Errorf("content %q and error %v, expected the copy", loaded, err)
	}
}
