package daemon

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAddressesBeyondTheLimitDisplaceNoLAN(t *testing.T) {
	lan := interfaceAddress{netip.MustParsePrefix("192.168.1.7/24"), true}
	for _, other := range []string{"fe80::1/64", "2001:db8::1/64"} {
		addresses := append(slices.Repeat([]interfaceAddress{{netip.MustParsePrefix(other), true}}, maxLocalAddressCount), lan)
		selected, omittedCount := selectAddresses(addresses)
		if !slices.Contains(selected, lan) || len(selected) > maxLocalAddressCount || (omittedCount == 1) != (other != "fe80::1/64") {
			t.Errorf("%s: selected %v and omitted %d, expected the LAN, and only a usable address counted", other, selected, omittedCount)
		}
	}
}

func TestAttachedSubnetsAreThoseOfTheListenerOnBroadcastInterfaces(t *testing.T) {
	shared, global := netip.MustParsePrefix("100.64.7.10/24"), netip.MustParsePrefix("2001:db8::1/64")
	addresses := []interfaceAddress{{shared, true}, {global, true}, {netip.MustParsePrefix("10.1.2.3/8"), false}}
	for listenAddress, expected := range map[netip.Addr][]netip.Prefix{netip.IPv6Unspecified(): {shared, global}, shared.Addr(): {shared}} {
		if subnets := listAttachedSubnets(addresses, listenAddress); !slices.Equal(subnets, expected) {
			t.Errorf("subnets %v for listen address %v, expected %v", subnets, listenAddress, expected)
		}
	}
}
