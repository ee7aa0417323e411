package successor

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

var network = credentials.New(1)

type genesisAuthority struct{}

func (genesisAuthority) Chain() *record.Chain               { return network.Chain }
func (genesisAuthority) CheckSealed(*record.Envelope) error { return nil }
func (genesisAuthority) IsDeliveryHeld() bool               { return false }

// startTracker returns a Tracker whose log has one order of the subject "gate", and which writes to journal at once.
func startTracker(journal map[string][]byte, releasedState *[]byte) *Tracker {
	index := orderset.NewIndex([]orderset.Entry{orderset.NewEntry(network.NewOrder("gate", credentials.Epoch, nil).Verified)})
	tracker := New(0, Config{
		OrderSet: orderset.New(orderset.Config{Index: index, Authority: genesisAuthority{}}), Certificate: &record.Certificate{Name: "station"},
		Journal: journal, ReleasedState: *releasedState, RemoveReleasedState: func() { *releasedState = nil },
		OnSaved: func(time.Duration) {}, OnSubjectChanged: func(*orderset.Entry) {},
		WriteJournal: func(onSynced func(time.Duration, error), writes ...wire.JournalWrite) {
			for _, write := range writes {
				journal[write.Key] = write.Value
			}
			if onSynced != nil {
				onSynced(0, nil)
			}
		},
	})
	tracker.HandleTimer(0)
	return tracker
}

func encodeReleasedHeader(id record.OrderID, subject string) []byte {
	generationHash, subjectHash := network.Chain.HeadHash(), sha256.Sum256([]byte(subject))
	encoded := append(append(append([]byte{1}, id[:]...), 1), generationHash[:8]...)
	return append(append(binary.BigEndian.AppendUint64(encoded, uint64(credentials.Epoch+1)), subjectHash[:8]...), 0)
}

func TestHeadersOfAnEarlierReleaseMoveToTheJournal(t *testing.T) {
	journal, id := map[string][]byte{}, record.OrderID{7}
	state := encodeReleasedHeader(id, "gate")
	for range 2 {
		entry, isKnown := startTracker(journal, &state).FindHeader(id.Prefix())
		if !isKnown || entry.Subject.String() != "gate" || entry.Rank() != (record.Rank{Generation: 1, Version: credentials.Epoch + 1, ID: id}) || state != nil {
			t.Fatalf("header %+v, known %t, remaining state %x", entry, isKnown, state)
		}
	}
}

func FuzzSavedHeaders(f *testing.F) {
	entry := orderset.NewEntry(network.NewOrder("gate", credentials.Epoch+1, nil).Verified)
	f.Add((&pendingHeader{Entry: entry}).encode(), encodeReleasedHeader(record.OrderID{7}, "gate"))
	f.Fuzz(func(t *testing.T, saved, state []byte) {
		if header, err := decodeHeader(saved); err == nil {
			if again, err := decodeHeader(header.encode()); err != nil || *again != *header {
				t.Fatalf("header %+v decodes as %+v with error %v", header, again, err)
			}
		}
		startTracker(map[string][]byte{JournalPrefix + "x": saved}, &state)
	})
}
