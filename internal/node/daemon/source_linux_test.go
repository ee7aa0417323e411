package daemon

import (
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/starts"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

func TestSourceAddressFollowsTheDefaultRouteUnlessTheRemoteHasDialed(t *testing.T) {
	t.Parallel()
	var kernelChoice netip.Addr
	cellular, wired := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("198.51.100.1")
	data, initiation, ping, pong := []byte{0x10}, []byte{0x01}, []byte{0x06, 1}, []byte{0x06, 2}
	remote, now := netip.MustParseAddrPort("203.0.113.1:7450"), time.Now()
	var table sourceTable
	for _, step := range []struct {
		name                                 string
		defaultSource, destination, expected netip.Addr
		received, sent                       []byte
	}{
		{"link on the default route", cellular, cellular, kernelChoice, data, data},
		{"challenge after the route has changed", wired, wired, kernelChoice, data, data},
		{"acknowledgement to the old address", wired, cellular, kernelChoice, data, data},
		{"remote dials the old address", wired, cellular, cellular, ping, pong},
		{"link that the remote has dialed", wired, cellular, cellular, data, data},
		{"own ping", wired, cellular, kernelChoice, data, ping},
		{"own initiation", wired, cellular, kernelChoice, data, initiation},
		{"link after an unanswered own dial", wired, cellular, cellular, data, data},
	} {
		now = now.Add(minRouteCheckInterval)
		table.findDefaultSource = func(netip.AddrPort) netip.Addr { return step.defaultSource }
		table.recordArrival(datagram{address: remote, data: step.received}, step.destination)
		if source := table.selectSource(now, datagram{address: remote, data: step.sent}); source != step.expected {
			t.Errorf("%s: source %v, expected %v", step.name, source, step.expected)
		}
	}
}

func TestHubAnswersQueuedStartsFromTheDialedAddressWithoutRouteLookups(t *testing.T) {
	t.Parallel()
	const stationCount = 60_000
	dialed, lookupCount := netip.MustParseAddr("192.0.2.1"), 0
	table := sourceTable{findDefaultSource: func(netip.AddrPort) netip.Addr { lookupCount++; return netip.MustParseAddr("192.0.2.2") }}
	table.setHub(true)
	newSignal := func(port uint16, kind wire.Kind) datagram {
		return datagram{address: netip.AddrPortFrom(netip.MustParseAddr("203.0.113.1"), port), data: []byte{0x06, byte(kind)}}
	}
	for port := range uint16(stationCount) {
		table.recordArrival(newSignal(port, starts.KindRequest), dialed)
	}
	for port := range uint16(stationCount) {
		if source := table.selectSource(time.Now(), newSignal(port, starts.KindAnswer)); source != dialed || lookupCount > 0 {
			t.Fatalf("station %d: source %v after %d lookups, expected %v after none", port, source, lookupCount, dialed)
		}
	}
}
