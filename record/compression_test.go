package record_test

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const compressionVectorPath = "testdata/compression_vectors.json"

// The stream is a literal, because the output of a compressor may change between releases of Go.
var (
	vectorPayload = bytes.Repeat([]byte("close\n"), 20)
	vectorStream  = must(hex.DecodeString("4bcec92f4ee54aa63b0900"))
)

func encodeExpandedSize(size int, suffix ...byte) record.Extension {
	return record.Extension{Tag: 5, Critical: true, Value: append(binary.AppendUvarint(nil, uint64(size)), suffix...)}
}

func generateCompressionVectors() *vectorFile {
	network := credentials.New(1)
	f := &vectorFile{Chains: map[string]string{"first": hex.EncodeToString(network.Chain.Encode())}}
	add := func(name, expected string, stream []byte, extensions ...record.Extension) *vector {
		header := record.Header{Generation: 1, Subject: record.WitnessesSubject, IssuedAt: epoch, InlinePayload: stream, Extensions: extensions}
		if len(extensions) == 1 {
			header.Subject = "intake/14"
		}
		content := header.Encode()
		return f.add("order", "first", name, expected, record.EncodeSigned(content, network.SignContent(record.TypeOrder, content, 0, 1, 2)))
	}
	size := len(vectorPayload)
	add("compressed payload", "valid", vectorStream, encodeExpandedSize(size)).Expanded = hex.EncodeToString(vectorPayload)
	add("stream longer than its size", "invalid_compression", vectorStream, encodeExpandedSize(size-1))
	add("stream shorter than its size", "invalid_compression", vectorStream, encodeExpandedSize(record.MaxPayloadSize))
	add("truncated stream", "invalid_compression", vectorStream[:len(vectorStream)-1], encodeExpandedSize(size))
	add("byte after the stream", "invalid_compression", slices.Concat(vectorStream, []byte{0}), encodeExpandedSize(size))
	add("reserved block type", "invalid_compression", []byte{7}, encodeExpandedSize(size))
	add("expanded size above the limit", "malformed", vectorStream, encodeExpandedSize(record.MaxPayloadSize+1))
	add("expanded size equal to the compressed one", "malformed", vectorStream, encodeExpandedSize(len(vectorStream)))
	add("expanded size 0", "malformed", vectorStream, encodeExpandedSize(0))
	add("expanded size with a trailing byte", "malformed", vectorStream, encodeExpandedSize(size, 0))
	add("empty stream", "malformed", nil, encodeExpandedSize(size))
	add("compressed system order", "malformed", vectorStream, record.Extension{Tag: 4, Critical: true}, encodeExpandedSize(size))
	return f
}

func TestPublishedCompressionVectors(t *testing.T) {
	checkVectorFile(t, compressionVectorPath, generateCompressionVectors())
}

func generateTable(size int) (table []byte) {
	for row := 0; len(table) < size; row++ {
		table = fmt.Appendf(table, "pump-%d,%d\n", row, row*row%997)
	}
	return table[:size]
}

func TestPayloadIsCompressedOnlyIfTheOrderGetsSmaller(t *testing.T) {
	chain, setpoint := credentials.New(1).Chain, record.Header{Subject: "s"}
	for name, test := range map[string]struct {
		header       record.Header
		payload      []byte
		isCompressed bool
	}{
		"inline table":  {setpoint, generateTable(1500), true},
		"largest table": {setpoint, generateTable(record.MaxPayloadSize), true},
		"empty":         {setpoint, nil, false},
		"word":          {setpoint, []byte("close"), false},
		"random bytes":  {setpoint, generatePayload(4000), false},
		"copied header": {record.Header{Subject: "s", ExpandedSize: 99}, []byte("close"), false},
		"system order":  {record.Header{Subject: record.WitnessesSubject, System: true}, generateTable(500), false},
	} {
		file := must(record.ParseFile(must(record.NewCompressedOrderFile(chain, test.header, test.payload)).Armor()))
		isSmaller := len(file.Encode()) < len(must(record.NewOrderFile(chain, test.header, test.payload)).Encode())
		if file.Header().IsCompressed() != test.isCompressed || isSmaller != test.isCompressed || !bytes.Equal(file.Payload(), test.payload) {
			t.Errorf("%s: %d bytes are stored as %d and read as %d, expected compression: %t",
				name, len(test.payload), len(file.StoredPayload()), len(file.Payload()), test.isCompressed)
		}
	}
	_, err := record.NewCompressedOrderFile(chain, setpoint, make([]byte, record.MaxPayloadSize+1))
	expectError(t, err, record.ErrPayloadTooLarge)
}

func TestOrderThatDoesNotExpandHasNoPayloadAndIsNotSigned(t *testing.T) {
	network := credentials.New(1)
	file := must(record.NewOrderFile(network.Chain, record.Header{Subject: "s", Extensions: []record.Extension{encodeExpandedSize(100)}}, vectorStream))
	expectError(t, file.Sign(network.Chain, network.Administrators[0].Signer), record.ErrInvalidCompression)
	if payload := must(record.ParseFile(file.Armor())).Payload(); payload != nil {
		t.Errorf("payload %q, expected nil", payload)
	}
}

func FuzzExpandPayload(f *testing.F) {
	var zeros bytes.Buffer
	writer := must(flate.NewWriter(&zeros, flate.BestCompression))
	must(writer.Write(make([]byte, 16*record.MaxPayloadSize)))
	must(0, writer.Close())
	f.Add(zeros.Bytes(), uint16(record.MaxPayloadSize-1))
	f.Add(vectorStream, uint16(len(vectorPayload)-1))
	chain := credentials.New(1).Chain
	f.Fuzz(func(t *testing.T, data []byte, lastIndex uint16) {
		header := record.Header{ExpandedSize: int(lastIndex) + 1}
		if payload, err := header.ExpandPayload(data); err == nil {
			_, err = header.ExpandPayload(slices.Concat(data, []byte{0}))
			if expectError(t, err, record.ErrInvalidCompression); len(payload) != header.ExpandedSize {
				t.Fatalf("payload size %d, expected %d", len(payload), header.ExpandedSize)
			}
		} else if !errors.Is(err, record.ErrInvalidCompression) || payload != nil {
			t.Fatalf("error %v with %d bytes, expected ErrInvalidCompression without a payload", err, len(payload))
		}
		data = data[:min(len(data), record.MaxPayloadSize)]
		if payload := must(record.NewCompressedOrderFile(chain, record.Header{Subject: "s"}, data)).Payload(); !bytes.Equal(payload, data) {
			t.Fatalf("payload %x, expected %x", payload, data)
		}
	})
}
