package record_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

// encodeBatch encodes files as docs/record-format.md specifies, without the checks of NewBatch.
func encodeBatch(files ...*record.File) []byte {
	encoded := binary.AppendUvarint([]byte{1}, uint64(len(files)))
	for _, file := range files {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(file.Encode()))), file.Encode()...)
	}
	return encoded
}

func armorBatch(encoded []byte) []byte {
	checksum := sha256.Sum256(encoded)
	return []byte("-----BEGIN QUORUMCAST BATCH-----\n" + base64.RawStdEncoding.EncodeToString(slices.Concat(encoded, checksum[:4])) + "\n-----END QUORUMCAST BATCH-----\n")
}

func newOrderFiles(network *credentials.Network) (small, large *record.File) {
	return network.NewOrder("small", epoch, []byte("close")).File, network.NewOrder("large", epoch, generatePayload(2000)).File
}

func TestBatchSurvivesMailAndMergesQuotedCopies(t *testing.T) {
	small, large := newOrderFiles(credentials.New(1))
	batch := must(record.NewBatch([]*record.File{small, large}))
	mail := string(batch.WithoutSignatures().Armor()) + "Signed:\n" + strings.ReplaceAll(string(batch.Armor()), "\n", "\r\n> ")
	if parsed := must(record.ParseDocument([]byte(mail))); !parsed.IsBatch() || !bytes.Equal(parsed.Armor(), batch.Armor()) {
		t.Errorf("parsed batch\n%s\nexpected\n%s", parsed.Armor(), batch.Armor())
	}
	_, err := record.ParseFile(batch.Armor())
	expectError(t, err, record.ErrArmor)
}

func TestBatchIDCoversEveryOrderAndTheirSequence(t *testing.T) {
	small, large := newOrderFiles(credentials.New(1))
	batch, smallID, largeID := must(record.NewBatch([]*record.File{small, large})), small.ID(), large.ID()
	if expected := record.Hash(sha256.Sum256(slices.Concat([]byte("quorumcast batch 1"), smallID[:], largeID[:]))); batch.ID() != expected {
		t.Errorf("batch ID %s, expected %s", batch.ID(), expected)
	}
	for _, files := range [][]*record.File{{large, small}, {small}} {
		expectError(t, batch.Merge(must(record.NewBatch(files))), record.ErrDifferentRecord)
	}
}

func TestFailedMergeLeavesBatchUnchanged(t *testing.T) {
	small, large := newOrderFiles(credentials.New(1))
	damaged := must(record.NewBatch([]*record.File{small, large.WithSignatures(small.Signatures()...)}))
	batch := damaged.WithoutSignatures()
	expectError(t, batch.Merge(damaged), record.ErrInvalidSignature)
	if count := len(batch.Files()[0].Signatures()); count != 0 {
		t.Errorf("signature count %d, expected 0", count)
	}
}

func TestMalformedBatchIsRefused(t *testing.T) {
	order, _ := newOrderFiles(credentials.New(1))
	foreignOrder, _ := newOrderFiles(credentials.New(2))
	for _, encoded := range [][]byte{encodeBatch(), encodeBatch(order, order), encodeBatch(order, foreignOrder), append(encodeBatch(order), 0)} {
		_, err := record.ParseDocument(armorBatch(encoded))
		expectError(t, err, record.ErrMalformed)
	}
}

func TestBatchPayloadSizeIsLimited(t *testing.T) {
	network := credentials.New(1)
	var orders []*record.File
	for index := range int64(record.MaxBatchPayloadSize / record.MaxPayloadSize) {
		orders = append(orders, network.NewOrder("a", epoch+index, make([]byte, record.MaxPayloadSize)).File)
	}
	if _, err := record.NewBatch(orders); err != nil {
		t.Errorf("batch at the limit: %v", err)
	}
	_, err := record.ParseDocument(armorBatch(encodeBatch(append(orders, network.NewOrder("b", epoch, []byte{1}).File)...)))
	expectError(t, err, record.ErrMalformed)
}

func FuzzBatch(f *testing.F) {
	network := credentials.New(1)
	f.Add(encodeBatch(network.NewOrder("a", epoch, nil).File.WithSignatures(), network.NewOrder("b", epoch, nil).File))
	fuzzCanonical(f, record.BatchLabel, func(encoded []byte) []byte {
		batch, err := record.ParseDocument(armorBatch(encoded))
		if err != nil {
			return nil
		}
		return encodeBatch(batch.Files()...)
	})
}
