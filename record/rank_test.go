package record_test

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const rankVectorPath = "testdata/rank_vectors.json"

// generateRankVectors encodes the extensions by hand, so that the vectors do not depend on Header.Version and Header.Tombstone.
func generateRankVectors() *vectorFile {
	network := credentials.New(1)
	f := &vectorFile{Chains: map[string]string{"first": hex.EncodeToString(network.Chain.Encode())}}
	add := func(name, expected string, expectedVersion int64, header record.Header, extensions ...record.Extension) *vector {
		header.Generation, header.Subject, header.IssuedAt, header.Extensions = 1, "intake/14", epoch, extensions
		content := header.Encode()
		v := f.add("order", "first", name, expected, record.EncodeSigned(content, network.SignContent(record.TypeOrder, content, 0, 1, 2)))
		if expected == "valid" {
			v.Rank = fmt.Sprintf("00001-%015d-%s", expectedVersion, v.ID)
		}
		return v
	}
	encodeVersion := func(version int64, suffix ...byte) record.Extension {
		return record.Extension{Tag: 1, Value: append(binary.AppendUvarint(nil, uint64(version)), suffix...)}
	}
	setpoint, tombstone := record.Header{InlinePayload: []byte("close")}, record.Extension{Tag: 2, Critical: true}
	add("no version", "valid", epoch, setpoint)
	add("version 1 ms above the issue time", "valid", epoch+1, setpoint, encodeVersion(epoch+1))
	add("highest version", "valid", record.MaxVersion, setpoint, encodeVersion(record.MaxVersion))
	add("command with a version", "valid", epoch+2, record.Header{OneShot: true}, encodeVersion(epoch+2))
	add("version equal to the issue time is ignored", "valid", epoch, setpoint, encodeVersion(epoch))
	add("version below the issue time is ignored", "valid", epoch, setpoint, encodeVersion(epoch-1))
	add("version above the limit is ignored", "valid", epoch, setpoint, encodeVersion(record.MaxVersion+1))
	add("version with a trailing byte is ignored", "valid", epoch, setpoint, encodeVersion(epoch+1, 0))
	add("empty version is ignored", "valid", epoch, setpoint, record.Extension{Tag: 1})
	add("critical version", "unsupported", 0, setpoint, record.Extension{Tag: 1, Critical: true, Value: encodeVersion(epoch + 1).Value})
	add("tombstone", "valid", epoch, record.Header{}, tombstone).Tombstone = true
	add("tombstone with a version and an unknown extension", "valid", epoch+1, record.Header{},
		encodeVersion(epoch+1), tombstone, record.Extension{Tag: 9}).Tombstone = true
	add("empty payload is no tombstone", "valid", epoch, record.Header{})
	add("ignorable tag 2 is no tombstone", "valid", epoch, record.Header{}, record.Extension{Tag: 2})
	add("tombstone with a payload", "malformed", 0, setpoint, tombstone)
	add("one-shot tombstone", "malformed", 0, record.Header{OneShot: true}, tombstone)
	add("tombstone with a value", "malformed", 0, record.Header{}, record.Extension{Tag: 2, Critical: true, Value: []byte{1}})
	return f
}

func TestPublishedRankVectors(t *testing.T) {
	checkVectorFile(t, rankVectorPath, generateRankVectors())
	network := credentials.New(1)
	for _, v := range readVectorFile(rankVectorPath).Vectors {
		if v.Expected != "valid" {
			continue
		}
		encoded := must(hex.DecodeString(v.Encoded))
		order := must(verifyEnvelope(network.Chain, encoded, nil))
		header := order.Header()
		if rank := header.GetRank(order.ID()); rank.String() != v.Rank || header.Tombstone != v.Tombstone {
			t.Errorf("%s: rank %s and tombstone %t, expected %s and %t", v.Name, rank, header.Tombstone, v.Rank, v.Tombstone)
		}
		if !strings.Contains(v.Encoded, hex.EncodeToString(header.Encode())) {
			t.Errorf("%s: the decoded header encodes to other bytes", v.Name)
		}
	}
}

func TestRanksCompareByGenerationVersionAndID(t *testing.T) {
	ascending := []record.Rank{
		{}, {Generation: 1, Version: 9, ID: record.OrderID{0xff}}, {Generation: 1, Version: 10}, {Generation: 1, Version: 10, ID: record.OrderID{31: 1}},
		{Generation: 1, Version: 10, ID: record.OrderID{1}}, {Generation: 1, Version: record.MaxVersion}, {Generation: 2},
		{Generation: record.MaxGeneration, Version: record.MaxVersion, ID: record.OrderID{0xff}}, record.MaxRank,
	}
	for firstIndex, first := range ascending {
		for secondIndex, second := range ascending {
			expected := cmp.Compare(firstIndex, secondIndex)
			if first.Compare(second) != expected || first.IsAbove(second) != (expected > 0) || strings.Compare(first.String(), second.String()) != expected {
				t.Errorf("ranks %s and %s, or their texts, do not compare as %d", first, second, expected)
			}
		}
	}
}

func TestComputedVersionSurvivesEncodingAndOutranksTheKnownOne(t *testing.T) {
	chain := credentials.New(1).Chain
	rapid.Check(t, func(t *rapid.T) {
		issuedAt := rapid.Int64Range(1, record.MaxVersion).Draw(t, "issuedAt")
		highestVersion := rapid.Int64Range(0, record.MaxVersion-1).Draw(t, "highestVersion")
		draft := record.Header{Subject: "s", IssuedAt: issuedAt, Version: record.ComputeVersion(issuedAt, highestVersion)}
		header := must(record.NewOrderFile(chain, draft, nil)).Header()
		if version := header.GetVersion(); version <= highestVersion || version != issuedAt && version != highestVersion+1 || header.Extensions != nil {
			t.Fatalf("version %d with extensions %v", version, header.Extensions)
		}
	})
}

func TestPredecessorSurvivesEncodingAndAnInvalidOneIsIgnored(t *testing.T) {
	chain := credentials.New(1).Chain
	header := must(record.NewOrderFile(chain, record.Header{Subject: "s", IssuedAt: epoch, Version: epoch + 1, Predecessor: 1<<63 + 5}, nil)).Header()
	if header.Predecessor != 1<<63+5 || header.Version != epoch+1 || header.Extensions != nil {
		t.Errorf("header %+v, expected its predecessor and version, and no other extension", header)
	}
	for _, value := range [][]byte{{1}, make([]byte, 8), []byte("123456789")} {
		draft := record.Header{Subject: "s", IssuedAt: epoch, Extensions: []record.Extension{{Tag: 3, Value: value}}}
		if header := must(record.NewOrderFile(chain, draft, nil)).Header(); header.Predecessor != 0 || len(header.Extensions) != 1 {
			t.Errorf("value %x: header %+v, expected an uninterpreted extension", value, header)
		}
	}
}

func FuzzParseRank(f *testing.F) {
	valid := record.Rank{Generation: 3, Version: epoch, ID: record.OrderID{0xab}}.String()
	for _, text := range []string{valid, "", valid + "00", valid[:len(valid)-2], strings.ToUpper(valid), valid[1:], "+" + valid[1:]} {
		if _, err := record.ParseRank(text); (err == nil) != (text == valid) {
			f.Errorf("rank %q: error %v, expected none only for %q", text, err, valid)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if rank, err := record.ParseRank(text); err == nil && rank.String() != text {
			t.Fatalf("rank %q became %q", text, rank)
		}
	})
}
