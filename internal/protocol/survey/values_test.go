package survey

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/record"
)

func decodeUnsigned(t *testing.T, receipt *Receipt, orderCount int) *Receipt {
	t.Helper()
	decoded, err := DecodeReceipt(append(receipt.encodeStatement(), make([]byte, ed25519.SignatureSize)...), orderCount)
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestDriftIsStatedBeforeAnyValue(t *testing.T) {
	heads := make([]Head, 120)
	for index := range heads {
		heads[index] = Head{Rank: record.Rank{ID: record.OrderID{byte(index)}}, State: StateApplied, Value: strings.Repeat("9", MaxValueSize)}
		if index%3 == 0 {
			heads[index].Reason = FaultDrifted
		}
	}
	receipt := new(Receipt)
	receipt.setHeads(heads)
	var expected Results
	for _, head := range heads { // setHeads has sorted them as the receipt does.
		expected.addOrder(head.State, head.Reason)
	}
	stated := decodeUnsigned(t, receipt, 1).Heads
	if !slices.Equal(stated.Results, expected) || len(stated.Values) == 0 || len(stated.Values) >= len(heads)/3 || !receipt.fitsLimit() ||
		slices.ContainsFunc(stated.Values, func(value Value) bool {
			return heads[value.Index].Reason == "" || value.Text != heads[value.Index].Value
		}) {
		t.Errorf("heads %+v, expected each drifted one, and their values as far as the receipt has room", stated)
	}
}

func TestReceiptHasRoomForAFaultOfEachOrder(t *testing.T) {
	const orderCount = 1000
	receipt := &Receipt{Version: strings.Repeat("v", maxVersionSize), Features: FeatureRanks}
	for index := range orderCount {
		receipt.Results.addOrder(StateApplied, faultsByCode[index%len(faultsByCode)])
	}
	if decoded := decodeUnsigned(t, receipt, orderCount); len(decoded.Results) != orderCount || !slices.Equal(decoded.Results, receipt.Results) || decoded.Features != FeatureRanks {
		t.Errorf("results %v and features %d, expected those that were encoded", decoded.Results, decoded.Features)
	}
}
