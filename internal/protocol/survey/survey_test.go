package survey

import (
	"crypto/ed25519"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

var (
	testKey       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testDeviceKey = record.DeviceKey(testKey[ed25519.SeedSize:])
	testOrderIDs  = []record.OrderID{{0: 3, 31: 4}, {0: 5}, {0: 6}}
	testChallenge = newTestChallenge(1, 2, testOrderIDs...)
)

func newTestChallenge(network byte, nonce uint64, ids ...record.OrderID) Challenge {
	orders, err := NewSelection(ids)
	if err != nil {
		panic(err)
	}
	return Challenge{record.NetworkID{network}, nonce, orders}
}

func TestReceiptBindsEveryFieldAndItsChallenge(t *testing.T) {
	signed := &Receipt{
		revision: revision{8, 9}, Results: Results{{2, StateApplied, ""}, {1, StateFailed, strings.Repeat("€", 100)}},
		Alarms: AlarmFork | AlarmNotCurrent, Generation: 300, HeadPrefix: [8]byte{5}, Earlier: Earlier{6, 7}, Version: "1.2.3",
	}
	encoded := testChallenge.Sign(signed, testKey)
	signed.Encoded, signed.Results[1].Reason = encoded, signed.Results[1].Reason[:maxReasonSize]
	if receipt, err := testChallenge.Verify(encoded, testDeviceKey, ed25519.Verify); err != nil || !reflect.DeepEqual(receipt, signed) {
		t.Fatalf("decoded %+v with error %v, expected %+v", receipt, err, signed)
	}
	for index := range encoded {
		changed := slices.Clone(encoded)
		changed[index] ^= 1
		if _, err := testChallenge.Verify(changed, testDeviceKey, ed25519.Verify); err == nil {
			t.Errorf("a receipt with byte %d changed is valid", index)
		}
	}
	for name, other := range map[string]Challenge{
		"network":     newTestChallenge(9, 2, testOrderIDs...),
		"nonce":       newTestChallenge(1, 9, testOrderIDs...),
		"order":       newTestChallenge(1, 2, record.OrderID{0: 3, 31: 9}, testOrderIDs[1], testOrderIDs[2]),
		"order count": newTestChallenge(1, 2, testOrderIDs[:2]...),
	} {
		if _, err := other.Verify(encoded, testDeviceKey, ed25519.Verify); err == nil {
			t.Errorf("the receipt is valid for another %s", name)
		}
	}
}

func TestReceiptKeepsEveryStateWithinItsSizeLimit(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		orderCount := rapid.SampledFrom([]int{1, 2, 50, MaxOrderCount}).Draw(t, "order count")
		reasonSize := rapid.IntRange(1, maxReasonSize).Draw(t, "reason size")
		signed := &Receipt{revision: revision{1, math.MaxUint32}, Alarms: math.MaxUint32, Generation: math.MaxInt32, Version: strings.Repeat("v", 100)}
		signed.Features = FeatureEffects
		for remainingCount := orderCount; remainingCount > 0; {
			state, letter := State(rapid.IntRange(0, int(StateUntargeted)).Draw(t, "state")), rapid.ByteRange(1, 127).Draw(t, "letter")
			for range min(remainingCount, rapid.SampledFrom([]int{1, 1, 1, 40}).Draw(t, "count")) {
				signed.Results.addOrder(state, strings.Repeat(string(rune(letter)), reasonSize))
				remainingCount--
			}
		}
		receipt, err := DecodeReceipt(testChallenge.Sign(signed, testKey), orderCount)
		if err != nil || !slices.EqualFunc(receipt.Results, signed.Results, func(decoded, expected Result) bool {
			if expected.State == StateSkipped && decoded != expected { // Without its reason, a skip may be an uncertain one.
				expected.State = StateUncertain
			}
			return decoded == expected || decoded == Result{expected.Count, expected.State, ""}
		}) {
			t.Fatalf("decoded %+v with error %v, expected %+v", receipt, err, signed)
		}
	})
}

func TestSerialSetHoldsExactlyItsMembers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		serials := rapid.SliceOf(rapid.OneOf(rapid.Uint32Max(300), rapid.Uint32())).Draw(t, "serials")
		slices.Sort(serials)
		var set serialSet
		for _, serial := range serials {
			set.add(serial)
		}
		decoded, err := decodeSerialSet(set.encode())
		if err != nil {
			t.Fatal(err)
		}
		for _, serial := range serials {
			for _, probe := range []uint32{serial - 8, serial - 1, serial, serial + 1, serial + 8} {
				if decoded.contains(probe) != slices.Contains(serials, probe) {
					t.Fatalf("contains(%d) is %t", probe, decoded.contains(probe))
				}
			}
		}
	})
}

func TestHistoryLimitsEachOperatorAndRefusesOldSurveys(t *testing.T) {
	var h history
	current, admittedCount := &round{issuedAt: 1e9}, 0
	for range 100 {
		if h.admitSurvey(0, 0, testDeviceKey, current) {
			admittedCount++
		}
	}
	if admittedCount != 2*StartBurst || !h.admitSurvey(0, 0, record.DeviceKey{}, current) {
		t.Errorf("%d surveys were admitted at once, expected %d and no effect on another operator", admittedCount, 2*StartBurst)
	}
	old := &round{issuedAt: current.issuedAt - 2*MaxDuration.Milliseconds()}
	if h.admitSurvey(time.Minute, 0, testDeviceKey, old) || !h.admitSurvey(time.Minute, 0, testDeviceKey, current) {
		t.Error("after a minute, expected a replayed survey to be refused and a current one admitted")
	}
	if !h.admitSurvey(time.Minute+operatorTimeout, 0, testDeviceKey, old) {
		t.Error("an operator whose clock was corrected stays locked out")
	}
}

func newTestCollection(t *testing.T) *Collection {
	t.Helper()
	request := Request{Stations: []Station{{Serial: 1, Key: testDeviceKey, Goal: GoalSettled}}, Duration: time.Minute}
	c, err := newCollection(0, request, func(record.DeviceKey) bool { return false })
	if err != nil {
		t.Fatal(err)
	}
	c.challenge = testChallenge
	return c
}

func newTestReceipt(process uint16, number uint32, state State) *Receipt {
	receipt := &Receipt{revision: revision{process, number}, Results: Results{{Count: len(testOrderIDs), State: state}}}
	receipt.Encoded = testChallenge.Sign(receipt, testKey)
	return receipt
}

// A relay that holds a station's earlier receipt could otherwise keep the station from being asked again.
func TestReplayedReceiptDoesNotEndARefresh(t *testing.T) {
	c := newTestCollection(t)
	c.addReceipt(1, testDeviceKey, newTestReceipt(1, 1, StateMissing))
	if c.selectPending(time.Second).contains(1) {
		t.Error("a station that has just answered is pending")
	}
	c.addReceipt(1, testDeviceKey, newTestReceipt(1, 1, StateMissing))
	c.addReceipt(1, record.DeviceKey{}, newTestReceipt(1, 2, StateStored))
	if !c.selectPending(minRefreshDelay + time.Second).contains(1) {
		t.Error("a replayed receipt, or one of another key, ended the refresh")
	}
}

// Regression: the refresh ended on a timer, so a station whose route had lost those rounds was not asked until the next one.
func TestRefreshLastsUntilTheStationAnswers(t *testing.T) {
	c, receipt := newTestCollection(t), newTestReceipt(1, 1, StatePending)
	c.addReceipt(1, testDeviceKey, receipt)
	now := time.Second
	c.selectPending(now)
	for refreshIndex := range 2 {
		c.addReceipt(1, testDeviceKey, receipt) // A copy from before the refresh is no answer.
		now += maxRefreshDelay
		for end := now + 3*maxRefreshWindow; now < end; now += minRoundInterval {
			if !c.selectPending(now).contains(1) {
				t.Fatalf("refresh %d ended at %v without an answer", refreshIndex, now)
			}
		}
		if c.addReceipt(1, testDeviceKey, receipt); c.selectPending(now).contains(1) {
			t.Fatalf("refresh %d continues after its window and an answer", refreshIndex)
		}
	}
}

func TestLatestReceiptPrevails(t *testing.T) {
	c := newTestCollection(t)
	for _, step := range []struct {
		description       string
		receipt           *Receipt
		expectedState     State
		expectedOpenCount int
	}{
		{"first", newTestReceipt(1, 5, StatePending), StatePending, 1},
		{"failure", newTestReceipt(1, 6, StateFailed), StateFailed, 0},
		{"successful retry", newTestReceipt(1, 7, StateApplied), StateApplied, 0},
		{"replay", newTestReceipt(1, 6, StateFailed), StateApplied, 0},
		{"restart on an empty disk", newTestReceipt(2, 1, StateHeld), StateHeld, 1},
	} {
		c.addReceipt(1, testDeviceKey, step.receipt)
		if results := c.FindReceipt(1).Results; !results.Contains(step.expectedState) || c.openCount != step.expectedOpenCount {
			t.Errorf("%s: results %v and open count %d, expected state %d and %d", step.description, results, c.openCount, step.expectedState, step.expectedOpenCount)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	valid := round{nonce: 1, orders: testChallenge.Orders, certificate: []byte{2}}
	valid.pending.add(1000)
	valid.sign(testChallenge.Network, testKey)
	f.Add(valid.encoded)
	f.Add(Entry{Serial: 1, Receipt: newTestReceipt(1, 1, StateFailed).Encoded}.Append(nil))
	stated := new(Receipt)
	stated.setHeads([]Head{{State: StateFailed, Reason: "jammed", Value: "40%"}})
	f.Add(stated.Heads.append(nil))
	f.Add(poll{span: span{1, 2}}.encode())
	f.Add(poll{prefixes: testChallenge.Orders.prefixes}.encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeRound(encoded); err == nil {
			decoded.pending.contains(1000)
			if decoded.isSignedBy(testChallenge.Network, testDeviceKey, ed25519.Verify) != slices.Equal(encoded, valid.encoded) {
				t.Errorf("round %x has the wrong validity", encoded)
			}
		}
		reader := wire.NewReader(encoded)
		if p := readPoll(reader.Uint64(), reader); reader.Err() == nil && !reflect.DeepEqual(p, readPoll(p.nonce, wire.NewReader(p.encode()[8:]))) {
			t.Errorf("poll %x is encoded as %x", encoded, p.encode())
		}
		readHeads(wire.NewReader(encoded))
		entry := ReadEntry(wire.NewReader(encoded))
		receipt, err := testChallenge.Verify(entry.Receipt, testDeviceKey, func(ed25519.PublicKey, []byte, []byte) bool { return true })
		if err == nil && receipt.revision != getRevision(entry.Receipt) {
			t.Errorf("receipt %x has two revisions", entry.Receipt)
		}
	})
}

// Relays of earlier releases refuse a longer receipt.
func TestStateReceiptFitsTheLimitAndStatesNothingFalse(t *testing.T) {
	challenge := newTestChallenge(1, 2, StateID)
	rapid.Check(t, func(t *rapid.T) {
		heads := make([]Head, rapid.SampledFrom([]int{0, 1, 4, 5, 40, 2000}).Draw(t, "head count"))
		variety, byPrefix := rapid.IntRange(1, 50).Draw(t, "variety"), map[uint64]Head{}
		for index := range heads {
			heads[index] = Head{Rank: record.Rank{Version: int64(index), ID: record.OrderID{0: byte(index), 1: byte(index >> 8), 2: 1}}, State: StateApplied}
			if index%variety == 1 {
				text := strings.Repeat(string(rune('a'+index%26)), index%130)
				heads[index].State, heads[index].Reason, heads[index].Value = StateFailed, text, text
			}
			byPrefix[heads[index].Rank.ID.Prefix()] = heads[index]
		}
		signed := &Receipt{revision: revision{1, math.MaxUint32}, Version: strings.Repeat("v", 100)}
		signed.setHeads(heads)
		receipt, err := challenge.Verify(challenge.Sign(signed, testKey), testDeviceKey, ed25519.Verify)
		if err != nil || len(receipt.Heads.Named)+receipt.Heads.OtherCount != len(heads) {
			t.Fatalf("decoded %+v with error %v, expected %d heads", receipt, err, len(heads))
		}
		sequence, index := slices.Clone(receipt.Heads.Named), 0
		for _, prefix := range slices.Sorted(maps.Keys(byPrefix)) {
			if !slices.Contains(receipt.Heads.Named, prefix) {
				sequence = append(sequence, prefix)
			}
		}
		for _, result := range receipt.Heads.Results {
			for range result.Count {
				if head := byPrefix[sequence[index]]; result.State != head.State || !strings.HasPrefix(head.Reason, result.Reason) {
					t.Fatalf("head %d has result %+v, expected %+v", index, result, head)
				}
				index++
			}
		}
		for _, value := range receipt.Heads.Values {
			if expected := byPrefix[sequence[value.Index]].Value; value.Text != expected {
				t.Fatalf("head %d has value %q, expected %q", value.Index, value.Text, expected)
			}
		}
		if variety == 1 && index != len(heads) || len(heads) == 5 && variety > 1 && len(receipt.Heads.Values) == 0 {
			t.Fatalf("the receipt states %d of %d results and %d values, although it has room", index, len(heads), len(receipt.Heads.Values))
		}
	})
}
