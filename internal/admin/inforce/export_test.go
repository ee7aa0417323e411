package inforce

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var (
	testNetwork  = credentials.New(1)
	testSubjects = map[string]bool{"gate": true}
)

func encodeExport(envelope []byte) string {
	return string(encodeLine(exportLine{Subject: "gate", Envelope: envelope})) + string(encodeLine(exportLine{OrderCount: new(1)}))
}

func TestExportedFileYieldsOnlyVerifiedOrders(t *testing.T) {
	order := testNetwork.NewOrder("gate", credentials.Epoch, []byte("close"))
	intact := encodeExport(order.Envelope)
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(intact)
	firstLine, _, _ := strings.Cut(intact, "\n")
	for name, testCase := range map[string]struct {
		text, expectedError string
		expectedCount       int
	}{
		"intact":        {intact, "", 1},
		"CRLF":          {strings.ReplaceAll(intact, "\n", "\r\n\r\n"), "", 1},
		"UTF-16":        {wide, "", 1},
		"no orders":     {string(encodeLine(exportLine{OrderCount: new(0)})), "", 0},
		"signed order":  {string(order.File.Armor()), "", 1},
		"wrong subject": {encodeExport(testNetwork.NewOrder("pump", credentials.Epoch, nil).Envelope), "", 0},
		"truncated":     {firstLine + "\n", "incomplete", 0},
		"changed":       {encodeExport(bytes.Replace(order.Envelope, []byte("close"), []byte("open!"), 1)), "invalid signature", 0},
		"other network": {encodeExport(credentials.New(2).NewOrder("gate", credentials.Epoch, nil).Envelope), "invalid signature", 0},
		"unsigned":      {string(order.File.WithSignatures().Armor()), "too few signatures", 0},
		"other file":    {"subject,payload\n", "state --export", 0},
	} {
		orders, err := parseOrders(strings.NewReader(testCase.text), testNetwork.Chain, testSubjects, 0)
		if len(orders) != testCase.expectedCount || (err == nil) != (testCase.expectedError == "") ||
			err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: %d orders and error %v, expected %d and %q",
				name, len(orders), err, testCase.expectedCount, testCase.expectedError)
		}
	}
}

func TestEntryThatDiffersFromItsSignedHeaderIsRefused(t *testing.T) {
	signed := testNetwork.NewOrder("gate", credentials.Epoch, []byte("close"))
	order := NewOrder(signed.ID, signed.File.Header(), nil, 0)
	order.read = func(record.OrderID) ([]byte, []byte, error) { return signed.Envelope, nil, nil }
	if err := order.Verify(testNetwork.Chain); err != nil || string(order.Payload) != "close" {
		t.Errorf("payload %q and error %v, expected the signed payload", order.Payload, err)
	}
	if err := order.Verify(credentials.New(2).Chain); !errors.Is(err, record.ErrInvalidSignature) {
		t.Errorf("error %v with another chain, expected ErrInvalidSignature", err)
	}
	if order.Rank.Version++; order.Verify(testNetwork.Chain) == nil {
		t.Error("an unsigned version was accepted")
	}
}

func FuzzParseOrders(f *testing.F) {
	order := testNetwork.NewOrder("gate", credentials.Epoch, nil)
	f.Add(encodeExport(order.Envelope))
	f.Add(string(order.File.Armor()))
	f.Fuzz(func(t *testing.T, text string) {
		orders, _ := parseOrders(strings.NewReader(text), testNetwork.Chain, testSubjects, 0)
		for _, parsed := range orders {
			if parsed.Rank.ID != order.ID {
				t.Fatalf("order %s was never signed", parsed.Rank.ID)
			}
		}
	})
}

// A standing order outlasts rotations, so omitting it would make a draft seem to replace nothing.
func TestFileYieldsAndMarksAnOrderOfAnEarlierGeneration(t *testing.T) {
	order := testNetwork.NewOrder("gate", credentials.Epoch, []byte("close"))
	second, _ := testNetwork.Rotate(credentials.RotationOptions{})
	for _, text := range []string{encodeExport(order.Envelope), string(order.File.Armor())} {
		for _, chain := range []*record.Chain{testNetwork.Chain, second.Chain} {
			orders, err := parseOrders(strings.NewReader(text), chain, testSubjects, 0)
			if len(orders) != 1 || orders[0].IsSealUnchecked != (chain == second.Chain) {
				t.Errorf("generation %d: orders %+v and error %v, expected one that is marked after the rotation",
					chain.Generation(), orders, err)
			}
		}
	}
}
