package orderset

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestWritesAreSortedOnlyWithinASubjectThatHasACommand(t *testing.T) {
	f := newFixture(t)
	acceptOrder := func(payload, subject string, offset int64, isOneShot bool) record.OrderID {
		order := network.SignOrder(record.Header{Subject: subject, IssuedAt: credentials.Epoch + offset, OneShot: isOneShot}, []byte(payload))
		f.expectError(f.offer(order), nil)
		return order.ID
	}
	for _, payload := range []string{"tie 1", "tie 2", "tie 3"} {
		acceptOrder(payload, "gate", 30, true)
	}
	acceptOrder("new level", "level", 20, false)
	acceptOrder("siren", "siren", 0, true)
	acceptOrder("gate setpoint", "gate", 20, false)
	acceptOrder("old level", "level", 10, false)
	f.SetDiscounts(Discounts{acceptOrder("postdated", "gate", day, true): day - 10})
	var payloads []string
	for _, write := range f.TakeWrites() {
		payloads = append(payloads, string(write.Payload))
	}
	expected := []string{"postdated", "gate setpoint", "tie 1", "new level", "siren", "tie 2", "old level", "tie 3"}
	if !slices.Equal(payloads, expected) {
		t.Errorf("writes %q, expected %q", payloads, expected)
	}
}
