package survey

import (
	"crypto/ed25519"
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
	testChallenge = Challenge{Network: record.NetworkID{1}, Nonce: 2, OrderID: record.OrderID{0: 3, 31: 4}}
)

func TestReceiptBindsEveryFieldAndItsChallenge(t *testing.T) {
	signed := Receipt{State: StateFailed, Alarms: AlarmFork, Generation: 300, HeadPrefix: [8]byte{5}, Earlier: Earlier{6, 7}, Reason: strings.Repeat("€", 100)}
	encoded := testChallenge.Sign(signed, testKey)
	receipt, err := testChallenge.Verify(encoded, testDeviceKey, ed25519.Verify)
	if err != nil || receipt.State != signed.State || receipt.Alarms != signed.Alarms || receipt.Generation != signed.Generation ||
		receipt.HeadPrefix != signed.HeadPrefix || receipt.Earlier != signed.Earlier || receipt.Reason != signed.Reason[:maxReasonSize] {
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
		"network": {record.NetworkID{9}, testChallenge.Nonce, testChallenge.OrderID},
		"nonce":   {testChallenge.Network, 9, testChallenge.OrderID},
		"order":   {testChallenge.Network, testChallenge.Nonce, record.OrderID{0: 3, 31: 9}},
	} {
		if _, err := other.Verify(encoded, testDeviceKey, ed25519.Verify); err == nil {
			t.Errorf("the receipt is valid for another %s", name)
		}
	}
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
		if h.admitSurvey(0, 1, current) {
			admittedCount++
		}
	}
	if admittedCount != 2*StartBurst || !h.admitSurvey(0, 2, current) {
		t.Errorf("%d surveys were admitted at once, expected %d and no effect on another operator", admittedCount, 2*StartBurst)
	}
	old := &round{issuedAt: current.issuedAt - 2*MaxDuration.Milliseconds()}
	if h.admitSurvey(time.Minute, 1, old) || !h.admitSurvey(time.Minute, 1, current) {
		t.Error("after a minute, expected a replayed survey to be refused and a current one admitted")
	}
	if !h.admitSurvey(time.Minute+operatorTimeout, 1, old) {
		t.Error("an operator whose clock was corrected stays locked out")
	}
}

// A relay that holds a station's earlier receipt could otherwise keep the station from being asked again.
func TestReplayedReceiptDoesNotEndARefresh(t *testing.T) {
	c, err := newCollection(0, Request{Stations: []Station{{Serial: 1, Key: testDeviceKey}}, Duration: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	c.addReceipt(0, 1, testDeviceKey, &Receipt{State: StateMissing})
	if c.selectPending(time.Second).contains(1) {
		t.Error("a station that has just answered is pending")
	}
	c.addReceipt(minRefreshDelay, 1, testDeviceKey, &Receipt{State: StateMissing})
	c.addReceipt(minRefreshDelay, 1, record.DeviceKey{}, &Receipt{State: StateStored})
	if !c.selectPending(minRefreshDelay + time.Second).contains(1) {
		t.Error("a replayed receipt, or one of another key, ended the refresh")
	}
}

func FuzzDecoders(f *testing.F) {
	valid := round{nonce: 1, certificate: []byte{2}}
	valid.pending.add(1000)
	valid.sign(testChallenge.Network, testKey)
	f.Add(valid.encoded)
	f.Add(Entry{Serial: 1, Receipt: testChallenge.Sign(Receipt{State: StateFailed}, testKey)}.Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeRound(encoded); err == nil {
			decoded.pending.contains(1000)
			if decoded.isSignedBy(testChallenge.Network, testDeviceKey, ed25519.Verify) != slices.Equal(encoded, valid.encoded) {
				t.Errorf("round %x has the wrong validity", encoded)
			}
		}
		reader := wire.NewReader(encoded)
		if p := readPoll(reader.Uint64(), reader); reader.Err() == nil && !slices.Equal(p.encode()[:pollSize], encoded[:pollSize]) {
			t.Errorf("poll %x is encoded as %x", encoded, p.encode())
		}
		entry := ReadEntry(wire.NewReader(encoded))
		receipt, err := testChallenge.Verify(entry.Receipt, testDeviceKey, func(ed25519.PublicKey, []byte, []byte) bool { return true })
		if err == nil && receipt.State != getState(entry.Receipt) {
			t.Errorf("receipt %x has two states", entry.Receipt)
		}
	})
}
