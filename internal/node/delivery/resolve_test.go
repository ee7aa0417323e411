package delivery

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

func TestShortIDMustStartExactlyOneID(t *testing.T) {
	stored := []store.Entry{{ID: record.OrderID{0xab, 0xcd, 0xef, 0x01, 0x20}}, {ID: record.OrderID{0xab, 0xcd, 0xef, 0x01, 0x30}}}
	entries, unknownID := slices.Values(stored), record.OrderID{1}
	for text, expected := range map[string]record.OrderID{"abcdef012": stored[0].ID, "ABCDEF0130": stored[1].ID, unknownID.String(): unknownID} {
		if id, err := resolveOrderID(text, entries); err != nil || id != expected {
			t.Errorf("%q: ID %s with error %v, expected %s", text, id, err, expected)
		}
	}
	for text, expectedCode := range map[string]client.Code{
		"abcdef01": client.CodeInvalidRequest, "abcdef014": client.CodeNotFound,
		"1234567": client.CodeInvalidRequest, "abcdefgh": client.CodeInvalidRequest,
	} {
		if id, err := resolveOrderID(text, entries); !client.HasCode(err, expectedCode) {
			t.Errorf("%q: ID %s with error %v, expected code %s", text, id, err, expectedCode)
		}
	}
}
