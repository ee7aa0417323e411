package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/node/store"
	"marrowbasin.example/quorumcast/record"
)

// chosenIDStorage has entries with chosen IDs, which real orders cannot have.
type chosenIDStorage struct {
	Storage
	ids []record.OrderID
}

func (s chosenIDStorage) LastSequence() uint64 { return uint64(len(s.ids)) }

func (s chosenIDStorage) GetEntry(sequence uint64) (store.Entry, bool) {
	if sequence == 0 || sequence > s.LastSequence() {
		return store.Entry{}, false
	}
	var entry store.Entry
	entry.Sequence, entry.ID = sequence, s.ids[sequence-1]
	return entry, true
}

func TestShortIDMustStartExactlyOneID(t *testing.T) {
	ids := []record.OrderID{{0xab, 0xcd, 0xef, 0x01, 0x20}, {0xab, 0xcd, 0xef, 0x01, 0x30}}
	log, unknownID := NewLog(Config{Storage: chosenIDStorage{ids: ids}}), record.OrderID{1}
	for text, expected := range map[string]record.OrderID{"abcdef012": ids[0], "ABCDEF0130": ids[1], unknownID.String(): unknownID} {
		if id, err := log.ResolveOrderID(text); err != nil || id != expected {
			t.Errorf("%q: ID %s with error %v, expected %s", text, id, err, expected)
		}
	}
	for text, expectedCode := range map[string]client.Code{
		"abcdef01": client.CodeInvalidRequest, "abcdef014": client.CodeNotFound, "1234567": client.CodeInvalidRequest, "abcdefgh": client.CodeInvalidRequest,
	} {
		if id, err := log.ResolveOrderID(text); !client.HasCode(err, expectedCode) {
			t.Errorf("%q: ID %s with error %v, expected code %s", text, id, err, expectedCode)
		}
	}
}
