package delivery

import (
	"encoding/json"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func expectSelected(t *testing.T, orders iter.Seq[client.Order], isSelected func(client.Order) bool, expected ...string) {
	t.Helper()
	var payloads []string
	for order := range orders {
		if isSelected(order) {
			payloads = append(payloads, string(order.Payload))
		}
	}
	if !slices.Equal(payloads, expected) {
		t.Errorf("selected %q, expected %q", payloads, expected)
	}
}

func isSuperseded(order client.Order) bool { return order.Superseded }
func isExpired(order client.Order) bool    { return order.Expired }
func isAnyOrder(client.Order) bool         { return true }

func TestSupersessionIgnoresArrivalOrderOtherGroupsAndOneShots(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(
		newOrder("close", record.Header{Subject: "intake", IssuedAt: 2, TargetGroups: []string{"north", "valves"}}),
		newOrder("late open", record.Header{Subject: "intake", IssuedAt: 1}),
		newOrder("open elsewhere", record.Header{Subject: "intake", IssuedAt: 3, TargetGroups: []string{"north"}}),
		newOrder("new flush", record.Header{Subject: "intake", IssuedAt: 4, OneShot: true}),
		newOrder("old flush", record.Header{Subject: "intake", IssuedAt: 0, OneShot: true}),
		newOrder("pump", record.Header{}),
	)
	expectSelected(t, d.log.ReadOrders(0), isSuperseded, "late open")
	expectSelected(t, d.log.ReadOrders(0), func(order client.Order) bool { return !order.Targeted }, "open elsewhere")
	expectSelected(t, d.readCurrent(), isAnyOrder, "close", "pump")
	expectSelected(t, d.readCurrent("p*"), isAnyOrder, "pump")

	// A later generation wins even with an earlier issue time, and flags change when read.
	nextGeneration, _ := network.Rotate(credentials.RotationOptions{})
	d.deliverOrders(nextGeneration.NewOrder("intake", credentials.Epoch-1, []byte("rotated")))
	expectSelected(t, d.log.ReadOrders(0), isSuperseded, "close", "late open", "open elsewhere")
	expectSelected(t, d.readCurrent(), isAnyOrder, "pump", "rotated")
}

func TestPeersAgreeOnCurrentOrderWhenIssueTimesAreEqual(t *testing.T) {
	orders := []credentials.Order{newOrder("a", record.Header{Subject: "s"}), newOrder("b", record.Header{Subject: "s"})}
	expected := "a"
	if orders[1].ID.String() > orders[0].ID.String() {
		expected = "b"
	}
	for range 2 {
		d := newDevice(t)
		d.deliverOrders(orders...)
		expectSelected(t, d.readCurrent(), isAnyOrder, expected)
		slices.Reverse(orders)
	}
}

func TestExpiryNeedsProofThatTimeHasPassed(t *testing.T) {
	d := newDevice(t)
	d.deliverOrders(newOrder("short", record.Header{ExpiresAt: 1}), newOrder("long", record.Header{ExpiresAt: 60}))
	// Signers accept an author's clock that is 5 minutes fast.
	d.deliverOrders(newOrder("from a fast clock", record.Header{IssuedAt: 5}))
	expectSelected(t, d.log.ReadOrders(0), isExpired)
	d.deliverOrders(newOrder("later", record.Header{IssuedAt: 6}))
	expectSelected(t, d.log.ReadOrders(0), isExpired, "short")

	d.trustedClock = func() time.Time { return time.UnixMilli(credentials.Epoch).Add(time.Hour) }
	d.restart(func() {})
	expectSelected(t, d.log.ReadOrders(0), isExpired, "short", "long")
}

func TestPrunedOrderToEveryDeviceStaysStoredWithoutConsumer(t *testing.T) {
	d := newDevice(t)
	broadcast, command := newOrder("boil", record.Header{Subject: "mode"}), newOrder("siren", record.Header{Subject: "siren", OneShot: true})
	targeted := newOrder("dose", record.Header{Subject: "dose", TargetGroups: []string{"pumps"}})
	d.deliverOrders(broadcast, command, targeted)
	for index := range 66 { // Fills the first segment.
		d.deliverOrders(newOrder(strings.Repeat("x", record.MaxPayloadSize), record.Header{Subject: fmt.Sprint(index)}))
	}
	_, err := d.store.Prune(credentials.Epoch+time.Hour.Milliseconds(), nil)
	requireSuccess(t, err)
	d.restart(func() {})
	d.expectOutcome(broadcast, eligibility.OutcomeStored, client.ReasonNoConsumer)
	d.expectOutcome(command, eligibility.OutcomeStored, client.ReasonNoConsumer)
	d.expectOutcome(targeted, eligibility.OutcomeSkipped, ReasonPruned)
}

func TestPrunedOrderStillSupersedes(t *testing.T) {
	d := newDevice(t)
	d.openConsumer("valve", client.ConsumerOptions{Subjects: []string{"intake"}})
	newer := newOrder("close", record.Header{Subject: "intake", IssuedAt: 2})
	d.deliverOrders(newer)
	for index := range 66 { // Fills the first segment.
		d.deliverOrders(newOrder(strings.Repeat("x", record.MaxPayloadSize), record.Header{Subject: fmt.Sprint(index)}))
	}
	d.deliverOrders(newOrder("open", record.Header{Subject: "intake", IssuedAt: 1}))
	_, err := d.store.Prune(credentials.Epoch+time.Hour.Milliseconds(), nil)
	requireSuccess(t, err)
	d.restart(func() {})
	d.expectPayloads("valve")
	d.expectOutcome(newer, eligibility.OutcomeSkipped, ReasonPruned)
}

func FuzzMatchesPattern(f *testing.F) {
	for _, seed := range [][2]string{{"intake/*", "intake/1/2"}, {"*a*a", "a"}, {"a*b*c", "abbc"}, {"a", "ab"}, {"*", ""}, {"ab*ba", "aba"}} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, pattern, subject string) {
		if !utf8.ValidString(pattern) || !utf8.ValidString(subject) {
			return
		}
		reference := regexp.MustCompile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\*`, ".*") + `$`)
		if actual, expected := matchesPattern(pattern, subject), reference.MatchString(subject); actual != expected {
			t.Fatalf("pattern %q, subject %q: match %t, expected %t", pattern, subject, actual, expected)
		}
	})
}

func TestSequenceSetMatchesBitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set sequenceSet
		var expected [21]bool
		for range 40 {
			first := rapid.Uint64Range(1, 20).Draw(t, "first")
			if rapid.IntRange(0, 3).Draw(t, "operation") > 0 {
				set.add(first)
				expected[first] = true
			} else {
				last := rapid.Uint64Range(first, 20).Draw(t, "last")
				set.removeRange(first, last)
				clear(expected[first : last+1])
			}
			var elementCount uint64
			var rangeCount int
			for sequence := uint64(1); sequence <= 20; sequence++ {
				if set.contains(sequence) != expected[sequence] {
					t.Fatalf("set %v, expected %v", set, expected)
				}
				if expected[sequence] {
					if elementCount++; !expected[sequence-1] {
						rangeCount++
					}
				}
			}
			if set.countElements() != elementCount || len(set) != rangeCount {
				t.Fatalf("set %v, expected %d elements in %d ranges", set, elementCount, rangeCount)
			}
		}
	})
}

func FuzzSequenceSetDecoding(f *testing.F) {
	for _, seed := range []string{`[[1,3],[5,5]]`, `"AQICAA=="`, `"AQ=="`, `[[2,1]]`, `null`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var set, decoded sequenceSet
		if json.Unmarshal(text, &set) != nil {
			return
		}
		encoded, err := json.Marshal(set)
		requireSuccess(t, err)
		requireSuccess(t, json.Unmarshal(encoded, &decoded))
		isMissing := func(bounds [2]uint64) bool { return !set.contains(bounds[0]) || !set.contains(bounds[1]) }
		if !slices.Equal(set, decoded) || slices.ContainsFunc(set, isMissing) {
			t.Fatalf("text %q decodes to %v, and after encoding to %v", text, set, decoded)
		}
	})
}
