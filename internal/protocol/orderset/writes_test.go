package orderset

import (
	"fmt"
	"math/rand/v2"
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
	expected := []string{"siren", "postdated", "gate setpoint", "new level", "tie 1", "tie 2", "old level", "tie 3"}
	if !slices.Equal(payloads, expected) {
		t.Errorf("writes %q, expected %q", payloads, expected)
	}
}

func TestWritesKeepTheSequenceOfCommandsUnderRandomArrivals(t *testing.T) {
	for seed := range uint64(100) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		arrivals, hasCommand := random.Perm(10), map[string]bool{}
		for _, offset := range arrivals {
			header := record.Header{Subject: fmt.Sprint(random.IntN(3)), IssuedAt: credentials.Epoch + int64(offset), OneShot: random.IntN(3) > 0}
			hasCommand[header.Subject] = hasCommand[header.Subject] || header.OneShot
			f.expectError(f.offer(network.SignOrder(header, []byte{byte(offset)})), nil)
		}
		writes := f.TakeWrites()
		for index, write := range writes {
			for _, previous := range writes[:index] {
				a, b := write.Order.Header(), previous.Order.Header()
				hasArrivedFirst := slices.Index(arrivals, int(write.Payload[0])) < slices.Index(arrivals, int(previous.Payload[0]))
				if a.IssuedAt == b.IssuedAt || a.IssuedAt < b.IssuedAt && (a.Subject == b.Subject && hasCommand[a.Subject] || a.OneShot && b.OneShot && hasArrivedFirst) {
					t.Fatalf("seed %d: order %d follows order %d, after the arrivals %d", seed, write.Payload[0], previous.Payload[0], arrivals)
				}
			}
		}
	}
}
