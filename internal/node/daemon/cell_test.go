package daemon

import (
	"errors"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/cell"
)

func TestUnservedStationNamesTheLikelyCause(t *testing.T) {
	const now = 2 * time.Minute
	base, other := netip.MustParseAddrPort("192.0.2.1:7450"), netip.MustParseAddrPort("192.0.2.2:7450")
	broadcast := []byte{0}
	for !cell.IsBroadcast(broadcast) {
		broadcast[0]++
	}
	for _, test := range []struct {
		arrival  datagram
		state    cell.State
		expected string
	}{
		{datagram{address: base, data: []byte("unicast")}, cell.StateJoining, "has arrived for 2m0s; check that the base runs"},
		{datagram{address: other, data: broadcast}, cell.StateJoining, "but one came from 192.0.2.2:7450"},
		{datagram{address: base, data: broadcast}, cell.StateJoining, "has admitted this station yet"},
		{datagram{address: base, data: broadcast}, cell.StateUnserved, "is heard, but does not show"},
	} {
		driver := cellDriver{settings: cell.Settings{Bases: []netip.AddrPort{base}}}
		driver.recordArrival(now, test.arrival)
		if message := driver.describeUnservedStation(&cell.Status{State: test.state}, now); !strings.Contains(message, test.expected) {
			t.Errorf("message %q, expected it to contain %q", message, test.expected)
		}
	}
}

func TestStationLeavesTheGroupOnDeletedInterfaces(t *testing.T) {
	const membershipLimit = 20
	radioAddress, joined, memberships := netip.MustParseAddr("10.20.0.9"), joinedInterfaces{}, map[int]bool{}
	setMembership := func(interfaceIndex int, isJoin bool) error {
		if !isJoin {
			delete(memberships, interfaceIndex)
		} else if memberships[interfaceIndex] = true; len(memberships) > membershipLimit {
			return errors.New("no buffer space available")
		}
		return nil
	}
	for radioIndex := 2; radioIndex < 2*membershipLimit; radioIndex++ {
		interfaces := map[int][]netip.Addr{1: {netip.MustParseAddr("127.0.0.1")}, radioIndex: {radioAddress}}
		requireSuccess(t, joined.updateMemberships(interfaces, []netip.Addr{radioAddress}, setMembership))
		if len(memberships) != 1 || !memberships[radioIndex] {
			t.Fatalf("memberships %v, expected only interface %d", memberships, radioIndex)
		}
	}
}

func TestSiteOfAStationHasEverySubnetButThatOfItsRadio(t *testing.T) {
	var addresses []interfaceAddress
	for _, text := range []string{"10.20.0.9/24", "192.168.7.1/30", "2001:db8::1/64"} {
		addresses = append(addresses, interfaceAddress{prefix: netip.MustParsePrefix(text)})
	}
	subnets := listSiteSubnets(addresses, []netip.Addr{addresses[0].prefix.Addr()})
	if expected := []netip.Prefix{addresses[1].prefix, addresses[2].prefix}; !slices.Equal(subnets, expected) {
		t.Errorf("subnets %v, expected %v", subnets, expected)
	}
}
