package link

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

func TestDialOfTheHigherSerialNumberReplacesAnOldLink(t *testing.T) {
	network := virtualnet.New(1, 0)
	lower, higher := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	connect(t, network, lower, higher)
	network.Run(10 * time.Second)
	higher.dial(t, network.Now(), lower)
	network.Run(time.Second)
	dialed, accepted := higher.FindLink(lower.getSerial()), lower.FindLink(higher.getSerial())
	if dialed == nil || accepted == nil || !dialed.IsInitiator() || accepted.IsInitiator() {
		t.Error("the new dial did not become the link at both ends")
	}
}

// Two dials complete in opposite sequences at the two ends, as those over IPv4 and IPv6 can.
func TestOwnConcurrentDialIsNotTakenForAClone(t *testing.T) {
	network := virtualnet.New(1, 0)
	station, witness := newTestNode(network, 2, cellular), newTestNode(network, 1, cellular)
	station.dial(t, network.Now(), witness)
	network.Run(10 * time.Millisecond)
	station.dial(t, network.Now(), witness)
	var delayed [][]byte
	var first *Link
	network.Filter = func(from, _ *virtualnet.Host, datagram []byte) bool {
		current := station.FindLink(witness.getSerial())
		if first == nil {
			first = current
		}
		isDelayed := from == station.host && first != nil && (current == first || current == nil)
		if isDelayed {
			delayed = append(delayed, slices.Clone(datagram))
		}
		return !isDelayed
	}
	network.Run(200 * time.Millisecond)
	deliverDatagrams(network, station.host.Address, witness, delayed)
	network.Run(time.Second)
	if expected := []CloseReason{ReasonReplaced, ReasonReplaced | reasonRemoteFlag}; !slices.Equal(station.closeReasons, expected) {
		t.Fatalf("close reasons %v, expected %v", station.closeReasons, expected)
	}

	network.Filter, station.closeReasons = nil, nil
	connect(t, network, station, witness)
	network.Run(time.Minute)
	clone := newTestNode(network, 2, cellular)
	clone.start(2, cellular, 99)
	clone.dial(t, network.Now(), witness)
	if network.Run(time.Second); !slices.Contains(station.closeReasons, ReasonCloned|reasonRemoteFlag) {
		t.Errorf("close reasons %v after a clone has dialed, expected %v", station.closeReasons, ReasonCloned)
	}
}

func deliverDatagrams(network *virtualnet.Network, from netip.AddrPort, receiver *testNode, datagrams [][]byte) {
	for _, datagram := range datagrams {
		receiver.HandleDatagram(network.Now(), from, datagram)
	}
}
