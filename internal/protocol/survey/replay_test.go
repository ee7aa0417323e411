package survey

import (
	"strings"
	"testing"
)

// Process 1 signed its receipt before a restart, and process 2 after it. Relays deliver them in any sequence.
func TestReceiptFromBeforeARestartDoesNotReturn(t *testing.T) {
	receipts := map[rune]*Receipt{'1': newTestReceipt(1, 5, StatePending), '2': newTestReceipt(2, 1, StateApplied)}
	for _, sequence := range []string{"121", "212", "2121"} {
		c := newTestCollection(t)
		for _, process := range sequence {
			c.addReceipt(1, testDeviceKey, receipts[process])
		}
		if results := c.FindReceipt(1).Results; !results.Contains(StateApplied) || c.openCount != 0 {
			t.Errorf("sequence %s: results %v and open count %d, expected applied and 0", sequence, results, c.openCount)
		}
	}
}

// Without its reason, a station that has no consumer would pass for one whose bridge has acknowledged the order.
func TestFullReceiptKeepsTheReasonOfAStoredOrder(t *testing.T) {
	signed := &Receipt{Results: Results{
		{1, StateSkipped, strings.Repeat("a", maxReasonSize)}, {1, StateHeld, strings.Repeat("b", maxReasonSize)}, {1, StateStored, "no consumer"},
	}}
	if receipt, err := DecodeReceipt(testChallenge.Sign(signed, testKey), len(signed.Results)); err != nil || receipt.Results[2] != signed.Results[2] {
		t.Errorf("decoded %+v with error %v, expected the last result %+v", receipt, err, signed.Results[2])
	}
}
