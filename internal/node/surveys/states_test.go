package surveys

import (
	"crypto/ed25519"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

var stateOrderID = record.OrderID{7}

// newTestState names the order stateOrderID, or those with prefixes. It has the format of docs/protocol.md, and a signature of zeros.
func newTestState(serial uint32, revision byte, surveyedAt, receivedAt int64, state client.ReceiptState, prefixes ...uint64) State {
	if prefixes == nil {
		prefixes = []uint64{stateOrderID.Prefix()}
	}
	signed := slices.Concat([]byte{0, 1, revision, 0, 1}, make([]byte, 8+1+4+1), []byte{byte(survey.StateStored), 0, 3, byte(len(prefixes))})
	for _, prefix := range prefixes {
		signed = binary.BigEndian.AppendUint64(signed, prefix)
	}
	if signed = append(signed, 0, byte(len(prefixes)), byte(8*(len(prefixes)-1)+slices.Index(receiptStates[:], state))); state != client.ReceiptApplied {
		signed = append(signed, 0)
	}
	return State{Serial: serial, Signed: append(signed, make([]byte, 1+ed25519.SignatureSize)...), SurveyedAt: 1000 * surveyedAt, ReceivedAt: 1000 * receivedAt}
}

func saveTestStates(t testing.TB, store *Store, states ...State) {
	t.Helper()
	if err := store.SaveStates(states); err != nil {
		t.Fatal(err)
	}
}

func listAllStates(t testing.TB, store *Store, cursor uint64) (states []client.StationState, nextCursor uint64) {
	t.Helper()
	for {
		listed, err := store.ListStates(cursor)
		if err != nil {
			t.Fatal(err)
		} else if len(listed.States) == 0 {
			return states, listed.Cursor
		}
		states, cursor = append(states, listed.States...), listed.Cursor
	}
}

func TestLatestStateSurvivesARestartAndADelayedReceipt(t *testing.T) {
	store := newTestStore(t)
	saveTestStates(t, store, newTestState(1, 1, 10, 11, client.ReceiptApplied), newTestState(2, 1, 10, 11, client.ReceiptApplied))
	_, cursor := listAllStates(t, store, 0)
	saveTestStates(t, store, newTestState(1, 3, 20, 21, client.ReceiptFailed))
	saveTestStates(t, store, newTestState(1, 2, 15, 22, client.ReceiptPending))
	if states, _ := listAllStates(t, store, cursor); len(states) != 1 || states[0].Heads.Results[0].State != client.ReceiptFailed || states[0].ReceivedAt.Unix() != 22 {
		t.Errorf("the changed states are %+v, expected the failed order of station 1, and its latest answer at 22", states)
	}
	store = reopenStore(t, store)
	if states, _ := listAllStates(t, store, cursor); len(states) != 2 {
		t.Errorf("an old cursor lists %d states after a restart, expected both", len(states))
	}
	saved, err := store.ListResults([]record.OrderID{stateOrderID})
	if err != nil || len(saved.Groups) != 2 {
		t.Fatalf("the saved results are %+v with error %v, expected two groups", saved, err)
	}
	for _, group := range saved.Groups {
		if result := group.Results[0]; result.GetAppliedAt().Unix() != 11 || (result.State == client.ReceiptFailed) != (group.Stations[0].Serial == 1) {
			t.Errorf("stations %v have the result %+v, expected it to recall the time 11", group.Stations, result)
		}
	}
}

func TestStatesThatCannotBeWrittenAreListedWithTheErrorAndWrittenLater(t *testing.T) {
	store := newTestStore(t)
	listAllStates(t, store, 0)
	path := filepath.Join(store.Directory, recordFileName)
	if err := os.Mkdir(path, directoryMode); err != nil {
		t.Fatal(err)
	}
	err := store.SaveStates([]State{newTestState(1, 1, 10, 11, client.ReceiptApplied)})
	if listed, _ := store.ListStates(0); err == nil || listed.SaveError == "" || len(listed.States) != 1 {
		t.Errorf("error %v and list %+v, expected the state and the error", err, listed)
	}
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	saveTestStates(t, store, newTestState(2, 1, 10, 11, client.ReceiptApplied))
	if states, _ := listAllStates(t, reopenStore(t, store), 0); len(states) != 2 {
		t.Errorf("%d states are on disk, expected 2", len(states))
	}
}

func TestNewStatePrevailsAfterTheClockIsSetBack(t *testing.T) {
	store := newTestStore(t)
	saveTestStates(t, store, newTestState(1, 1, 100, 101, client.ReceiptApplied))
	saveTestStates(t, store, newTestState(1, 2, 10, 11, client.ReceiptFailed))
	if states, _ := listAllStates(t, store, 0); states[0].History[formatPrefix(stateOrderID.Prefix())].State != client.ReceiptFailed {
		t.Errorf("the history is %+v, expected the failure", states[0].History)
	}
}

func TestStateThatDoesNotDecodeIsDroppedAndReported(t *testing.T) {
	store := newTestStore(t)
	saveTestStates(t, store, newTestState(1, 1, 10, 11, client.ReceiptApplied), State{Serial: 2, Signed: []byte("other format")})
	if listed, err := reopenStore(t, store).ListStates(0); err != nil || len(listed.States) != 1 || listed.LostUntil.IsZero() {
		t.Errorf("the list is %+v with error %v, expected one state and a loss", listed, err)
	}
}

func TestLossOfTheStatesIsReported(t *testing.T) {
	store := newTestStore(t)
	if err := os.WriteFile(filepath.Join(store.Directory, recordFileName), make([]byte, 1<<20), fileMode); err != nil {
		t.Fatal(err)
	}
	saveTestStates(t, store, newTestState(1, 1, 10, 11, client.ReceiptApplied))
	if saved, err := store.ListResults([]record.OrderID{stateOrderID}); err != nil || time.Since(saved.LostUntil.Time) > time.Hour || len(saved.Groups) != 1 {
		t.Errorf("the saved results are %+v with error %v, expected the new one and a loss", saved, err)
	}
}

func BenchmarkSaveAndLoadSixtyThousandStates(b *testing.B) {
	store := newTestStore(b)
	saveAll := func(round int64) {
		for first := uint32(0); first < 60_000; first += maxUpdateReceiptCount {
			var states []State
			for serial, prefix := first, 4*uint64(round); serial < first+maxUpdateReceiptCount; serial++ {
				states = append(states, newTestState(serial, byte(round), 2e9+2*round, 2e9+2*round+1, client.ReceiptApplied, prefix, prefix+1, prefix+2, prefix+3))
			}
			saveTestStates(b, store, states...)
		}
	}
	saveAll(1)
	b.Run("save", func(b *testing.B) {
		for round := int64(2); b.Loop(); round++ {
			saveAll(round)
		}
		information, _ := os.Stat(filepath.Join(store.Directory, recordFileName))
		b.ReportMetric(float64(information.Size())/1e6, "MB")
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			listAllStates(b, reopenStore(b, store), 0)
		}
	})
}
