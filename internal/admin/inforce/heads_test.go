package inforce

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

var targetGenerator = rapid.SliceOfNDistinct(rapid.SampledFrom([]string{
	"north", "south", "pumps", "absent", "DEVICE:a", "DEVICE:b", "DEVICE:c", "DEVICE:absent",
}), 0, 3, rapid.ID)

func parseTestRoster(t *testing.T) *roster.Roster {
	fleet, err := roster.Parse(strings.NewReader("name,serial,groups\na,1,north\nb,2,north;pumps\nc,3,south;pumps\nd,4,"))
	if err != nil {
		t.Fatal(err)
	}
	return fleet
}

func drawOrders(t *rapid.T) (orders []*Order) {
	for version := rapid.Int64Range(1, 6).Draw(t, "orderCount"); version > 0; version-- {
		orders = append(orders, &Order{
			Rank: record.Rank{Version: version}, Targets: targetGenerator.Draw(t, "targets"), IsOneShot: rapid.Bool().Draw(t, "isOneShot"),
		})
	}
	return orders
}

func isTargeted(targets []string, device *roster.Device) bool {
	return (&record.Header{TargetGroups: targets}).Targets(device.ListTargets())
}

// listExpectedHeads applies the definition of heads to one station.
func listExpectedHeads(orders []*Order, device *roster.Device) []*Order {
	own := slices.DeleteFunc(slices.Clone(orders), func(order *Order) bool { return !isTargeted(order.Targets, device) })
	heads := slices.Clone(own[:min(len(own), 1)])
	if index := slices.IndexFunc(own, func(order *Order) bool { return !order.IsOneShot }); index > 0 {
		heads = append(heads, own[index])
	}
	return heads
}

func TestDeviceHeadsFollowTheDefinition(t *testing.T) {
	fleet := parseTestRoster(t)
	rapid.Check(t, func(t *rapid.T) {
		orders, device := drawOrders(t), rapid.SampledFrom(fleet.Devices()).Draw(t, "device")
		actual, expected := SelectDeviceHeads(orders, device.ListTargets()), listExpectedHeads(orders, device)
		if !slices.EqualFunc(actual, expected, func(head Head, order *Order) bool { return head.Order == order }) {
			t.Fatalf("heads %v, expected %v", actual, expected)
		}
	})
}

func TestFleetHeadsAreThoseOfTheStations(t *testing.T) {
	fleet := parseTestRoster(t)
	rapid.Check(t, func(t *rapid.T) {
		orders := drawOrders(t)
		counts, isFollowed := map[*Order]int{}, map[*Order]bool{}
		for _, device := range fleet.Devices() {
			for index, order := range listExpectedHeads(orders, device) {
				counts[order], isFollowed[order] = counts[order]+1, isFollowed[order] || index > 0
			}
		}
		known := rapid.SampledFrom([]*roster.Roster{fleet, nil}).Draw(t, "roster")
		for _, head := range SelectHeads(orders, known) {
			count := counts[head.Order]
			hasExceptions := count < len(fleet.ListTargeted(head.Targets))
			if known != nil && head.StationCount != count || hasExceptions && !head.HasExceptions ||
				isFollowed[head.Order] && !head.HasLaterCommand {
				t.Fatalf("head %+v of version %d, expected %d stations, exceptions %t, later command %t",
					head, head.Rank.Version, count, hasExceptions, isFollowed[head.Order])
			}
			if known != nil && count == 0 && len(head.Targets) > 0 && fleet.CheckTargets(head.Targets) == nil {
				t.Fatalf("version %d is listed, but is a head at no station", head.Rank.Version)
			}
			delete(counts, head.Order)
		}
		if len(counts) > 0 {
			t.Fatalf("%d heads are missing", len(counts))
		}
	})
}

func TestAudienceNeverClaimsMoreThanIsKnown(t *testing.T) {
	fleet := parseTestRoster(t)
	rapid.Check(t, func(t *rapid.T) {
		outer, inner := targetGenerator.Draw(t, "outer"), targetGenerator.Draw(t, "inner")
		audience := NewAudience(outer, rapid.SampledFrom([]*roster.Roster{fleet, nil}).Draw(t, "roster"))
		for _, device := range fleet.Devices() {
			isInOuter := isTargeted(outer, device)
			if isTargeted(inner, device) && (isInOuter && !audience.MayOverlap(inner) || !isInOuter && audience.Includes(inner)) {
				t.Fatalf("device %s: MayOverlap %t, Includes %t", device.Name, audience.MayOverlap(inner), audience.Includes(inner))
			}
		}
	})
}
