package surveys

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

var courierKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func signCourierState(carried *client.CourierReceipt) []byte {
	selection, _ := survey.NewSelection([]record.OrderID{survey.StateID})
	challenge := survey.Challenge{Nonce: computeCourierNonce(carried), Orders: selection}
	return challenge.Sign(&survey.Receipt{Results: survey.Results{{Count: 1, State: survey.StateStored}}}, courierKey)
}

func TestCarriedStateMustProvablyFollowTheSavedOne(t *testing.T) {
	// The first two bytes of a receipt identify the station's process, and the third counts its signatures.
	newState := func(process, number byte, packedAt, asOf int64, isCarried bool) State {
		signed := signCourierState(new(client.CourierReceipt))
		signed[1], signed[2] = process, number
		return State{Serial: 1, Signed: signed, SurveyedAt: packedAt, ReceivedAt: asOf, IsCarried: isCarried}
	}
	setCollection := func(state State, collectedAt int64) State {
		state.collectedAt, state.isMisdated = collectedAt, state.ReceivedAt == state.SurveyedAt
		return state
	}
	for name, test := range map[string]struct {
		saved, carried State
		expectedAsOf   int64 // 0 for a refusal
	}{
		"saved before the bundle":           {newState(1, 5, 10, 20, false), newState(2, 1, 30, 40, true), 40},
		"signed after a survey":             {newState(1, 5, 40, 50, false), newState(1, 6, 30, 30, true), 51},
		"signed before it, by a fast clock": {newState(1, 5, 40, 50, false), newState(1, 4, 30, 60, true), 0},
		"a survey and a restart":            {newState(1, 5, 40, 50, false), newState(2, 9, 30, 60, true), 0},
		"carried, and later":                {newState(1, 5, 30, 50, true), newState(2, 1, 30, 60, true), 60},
		"carried, and earlier":              {newState(1, 5, 30, 50, true), newState(2, 1, 30, 40, true), 0},
		"carried, with a clock set back":    {newState(1, 5, 30, 50, true), newState(1, 4, 30, 60, true), 0},
		"a later bundle, signed earlier":    {newState(1, 5, 10, 15, true), newState(1, 4, 20, 25, true), 0},
		"after a misdated one":              {setCollection(newState(1, 5, 30, 30, true), 100), newState(2, 1, 30, 140, true), 0},
		"misdated, during another trip":     {setCollection(newState(1, 5, 10, 15, true), 100), setCollection(newState(2, 1, 20, 20, true), 110), 0},
		"misdated, after another trip":      {setCollection(newState(1, 5, 10, 10, true), 19), setCollection(newState(2, 1, 20, 20, true), 110), 20},
		"a repetition":                      {newState(1, 5, 30, 30, true), newState(1, 5, 30, 60, true), 0},
	} {
		store := newTestStore(t)
		if err := store.SaveStates([]State{test.saved}); err != nil {
			t.Fatal(err)
		}
		if err := store.checkNewest(&test.carried, test.carried.ReceivedAt); (err != nil) != (test.expectedAsOf == 0) || err == nil && test.carried.ReceivedAt != test.expectedAsOf {
			t.Errorf("%s: time %d and error %v, expected the time %d", name, test.carried.ReceivedAt, err, test.expectedAsOf)
		}
	}
}

func TestCarriedStateDoesNotReplaceALaterResultOfAnOrderOutsideItsBundle(t *testing.T) {
	store := newTestStore(t)
	saveSurvey(t, store, testOrderIDs[:1], newEntry(1, 1, client.ReceiptApplied)) // at 1,000 ms
	for _, test := range []struct {
		serial             uint32
		packedAt, signedAt int64
		isStale            bool
	}{{1, 500, 2000, true}, {1, 1500, 2000, false}, {2, 500, 2000, false}, {1, 1500, 900, true}, {1, 1500, 1200, false}} {
		state := State{
			Serial: test.serial, Key: record.DeviceKey{byte(test.serial)}, Signed: signCourierState(new(client.CourierReceipt)),
			SurveyedAt: test.packedAt, ReceivedAt: 2000, IsCarried: true,
		}
		if err := store.checkNewest(&state, test.signedAt); (err != nil) != test.isStale {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}

func TestPostdatedBundleDoesNotMakeAReceiptNewerThanASurvey(t *testing.T) {
	store := newTestStore(t)
	saveTestStates(t, store, newTestState(1, 1, 20, 21, client.ReceiptFailed))
	carried := State{Serial: 1, Signed: signCourierState(new(client.CourierReceipt)), SurveyedAt: 40_000, ReceivedAt: 40_000, IsCarried: true, isMisdated: true}
	if err := store.checkNewest(&carried, 10_000); !client.HasCode(err, client.CodeRefused) {
		t.Errorf("a receipt that was signed before the survey has the error %v, expected a refusal", err)
	}
}

func FuzzVerifyCarried(f *testing.F) {
	genuine := client.CourierReceipt{PackedAt: client.NewTimestamp(1000), SignedAt: client.NewTimestamp(2000)}
	genuine.State = signCourierState(&genuine)
	for _, parts := range [][]client.ReceiptPart{nil, {{OrderIDs: []string{record.OrderID{1}.String()}, Signed: genuine.State}}} {
		genuine.Parts = parts
		text, _ := json.Marshal(genuine)
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var carried client.CourierReceipt
		if json.Unmarshal(text, &carried) != nil {
			return
		}
		lists, err := listPartIDs(&carried)
		if err == nil {
			_, err = verifyCarried(&carried, lists, record.NetworkID{}, record.DeviceKey(courierKey[ed25519.SeedSize:]))
		}
		if err == nil && (len(carried.Parts) > 0 || carried.PackedAt.UnixMilli() != 1000 || carried.SignedAt.UnixMilli() != 2000) {
			t.Errorf("the changed receipt %+v is accepted", carried)
		}
	})
}

func TestCarriedReceiptHasALimitOfParts(t *testing.T) {
	if _, err := listPartIDs(&client.CourierReceipt{Parts: make([]client.ReceiptPart, maxPartCount+1)}); err == nil {
		t.Errorf("%d parts are accepted", maxPartCount+1)
	}
}
