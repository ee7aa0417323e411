package link

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func limitMTU(network *virtualnet.Network, mtu int) {
	network.Filter = func(_, _ *virtualnet.Host, datagram []byte) bool { return len(datagram)+headerSizeIPv4 <= mtu }
}

func TestQueuedMessagesSurviveAShrinkingPathMTU(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		network := virtualnet.New(rapid.Uint64().Draw(r, "seed"), 0.2)
		sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
		l := connect(t, network, sender, receiver)
		network.Run(5 * time.Second)
		var expected [][]byte
		for index, size := range rapid.SliceOfN(rapid.IntRange(600, 20000), 1, 8).Draw(r, "sizes") {
			expected = append(expected, bytes.Repeat([]byte{byte(index), 1, 2}, size/3))
			l.Send(Message{Kind: testKind, Priority: Priority(index % int(priorityCount)), Body: expected[index]})
		}
		network.Run(time.Duration(rapid.IntRange(0, 50).Draw(r, "milliseconds")) * time.Millisecond)
		limitMTU(network, rapid.IntRange(baseMTU, cellular.MTU).Draw(r, "mtu"))
		network.Run(30 * time.Second)
		slices.SortFunc(receiver.messages, bytes.Compare)
		if !slices.EqualFunc(receiver.messages, expected, bytes.Equal) || sender.queuedBytes != 0 {
			r.Fatalf("%d of %d messages arrived, and %d bytes are queued; close reasons %v",
				len(receiver.messages), len(expected), sender.queuedBytes, sender.closeReasons)
		}
	})
}

func TestPathMTUFollowsABlackHoleAndItsEnd(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, sender, receiver)
	for _, mtu := range []int{cellular.MTU, 1000, baseMTU, cellular.MTU} {
		limitMTU(network, mtu)
		network.Run(mtuRaiseInterval)
		l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 1200)})
		if network.Run(10 * time.Second); l.GetPathMTU() > mtu || l.GetPathMTU() <= mtu-mtuResolution {
			t.Errorf("path MTU %d, expected %d or just below", l.GetPathMTU(), mtu)
		}
	}
}

func TestClaimGainsNoUplinkOrRoleBeyondTheCertificate(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		stated := record.LinkClass{
			UplinkKbit: rapid.Float64Range(1, 1e5).Draw(r, "uplink"), DownlinkKbit: rapid.Float64Range(1, 1e5).Draw(r, "downlink"),
			MTU: rapid.IntRange(baseMTU, 9000).Draw(r, "mtu"), NAT: rapid.Bool().Draw(r, "nat"), Metered: rapid.Bool().Draw(r, "metered"),
		}
		var c claim
		binary.BigEndian.PutUint32(c[:], rapid.Uint32().Draw(r, "claim"))
		access, limit := c.decode(stated), ConvertClass(stated)
		limit.Downlink = max(limit.Downlink, ConvertKbit(record.LinkClass{}.WithDefaults().DownlinkKbit))
		if access.Uplink <= 0 || access.Uplink > limit.Uplink || access.Downlink <= 0 || access.Downlink > limit.Downlink ||
			access.MTU < baseMTU || access.MTU > limit.MTU || access.IsPublic && stated.NAT || access.IsRelay && stated.Metered ||
			access.IsHub && limit.Uplink < roleHysteresis*minHubRate {
			r.Fatalf("decoded %+v", access)
		}
	})
}

// The receiver of a train reports that all its packets arrived at once.
func TestFalseEchoTimesProveAtMostAFewTimesTheRate(t *testing.T) {
	const packetCount, packetSize = 10, 576
	for _, minRoundTrip := range []time.Duration{100 * time.Millisecond, maxRoundTrip} {
		train := train{link: &Link{path: newPath(minRoundTrip)}, tokens: make([]uint32, packetCount)}
		for count := 1; count <= packetCount; count++ {
			train.observations = append(train.observations, trainObservation{
				int64(count * packetSize), 0, minRate.ComputeTransmitTime(count * packetSize),
			})
		}
		reported, _ := train.computeRate()
		if rate := train.computeProvenRate(); reported < minHubRate || rate > 1.01*maxEchoSpeedup*minRate {
			t.Errorf("proven rate %.0f B/s on a link of %.0f B/s", rate, minRate)
		}
	}
}

func TestRequestedTrainsAreLimited(t *testing.T) {
	network := virtualnet.New(1, 0)
	victim, hostile := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, hostile, victim)
	network.Run(time.Minute)
	victim.host.SentBytes = 0
	const requestCount = 100
	for range requestCount {
		l.sendLinkMessage(kindTrainRequest, binary.AppendUvarint([]byte{0, maxTrainPacketCount}, baseMTU))
		network.Run(time.Second)
	}
	if limit := linkTrainBurst + 2*requestCount*linkTrainRate; victim.host.SentBytes > limit {
		t.Errorf("%d bytes were sent for %d requests, limit %d", victim.host.SentBytes, requestCount, limit)
	}
}

func TestMessageReachesANewNATPortAfterOneKeepAlive(t *testing.T) {
	network := virtualnet.New(1, 0)
	leaf, relay := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	connect(t, network, leaf, relay)
	network.Run(10 * time.Minute)
	leaf.host.Address, relay.host.SentBytes = netip.AddrPortFrom(leaf.host.Address.Addr(), 9), 0
	if network.Run(keepAliveInterval); relay.host.SentBytes > 0 {
		t.Errorf("the relay sent %d bytes on the idle link, expected none", relay.host.SentBytes)
	}
	l := relay.FindLink(leaf.getSerial())
	l.Send(Message{Kind: testKind})
	if !network.RunUntil(l.RoundTrip(), func() bool { return len(leaf.messages) == 1 }) {
		t.Error("the message did not arrive within a round trip")
	}
	if network.Run(time.Second); l.Address() != leaf.host.Address {
		t.Errorf("address %v after the exchange, expected %v", l.Address(), leaf.host.Address)
	}
}

func FuzzRestoreAccess(f *testing.F) {
	node := newTestNode(virtualnet.New(1, 0), 1, cellular)
	f.Add(node.encodeAccess())
	f.Fuzz(func(t *testing.T, saved []byte) {
		config := node.config
		config.SavedState, config.IsUplinkCapped = saved, true
		access := NewEndpoint(config, node).GetAccessEstimate()
		if access.Uplink < minRate || access.Uplink.Kbit() > cellular.UplinkKbit || access.MTU < baseMTU || access.MTU > cellular.MTU {
			t.Fatalf("estimate %+v is outside the stated class", access)
		}
	})
}

func TestJitterAndReorderingDoNotPassForASlowLink(t *testing.T) {
	for seed := range uint64(40) {
		network, unstated := virtualnet.New(seed, 0.2), record.LinkClass{}.WithDefaults()
		network.Jitter = time.Duration(1+seed%4) * 40 * time.Millisecond
		var nodes []*testNode
		for serial := range uint32(4) {
			node := newTestNode(network, 1+serial, unstated)
			node.host.Delay, node.host.DownlinkKbit = 5*time.Millisecond, 0
			for _, other := range nodes {
				node.dial(t, 0, other)
			}
			nodes = append(nodes, node)
		}
		network.Run(20 * time.Second)
		for _, node := range nodes {
			if access := node.GetAccessEstimate(); min(access.Uplink, access.Downlink) < 2*minRelayRate {
				t.Errorf("seed %d, jitter %v: estimate %+v on unlimited links", seed, network.Jitter, access)
			}
		}
	}
}

func TestQueueAtPartialLoadMarksTheDownlinkAsShared(t *testing.T) {
	for name, test := range map[string]struct {
		queueDelay, jitter time.Duration
		expected           bool
	}{
		"idle": {}, "jitter": {jitter: 40 * time.Millisecond},
		"another flow's queue": {queueDelay: 60 * time.Millisecond, expected: true},
	} {
		network := virtualnet.New(1, 0)
		sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
		l := connect(t, network, sender, receiver)
		network.Run(time.Minute)
		network.Jitter, receiver.host.Delay = test.jitter, receiver.host.Delay+test.queueDelay
		for range 500 { // 2 Mbit/s, past the sender's congestion window
			l.sendPadded(network.Now(), binary.BigEndian.AppendUint16([]byte{frameTimestamp}, convertToTimestamp(network.Now())), 1000)
			network.Run(4 * time.Millisecond)
		}
		if receiver.IsDownlinkShared() != test.expected {
			t.Errorf("%s: shared %t, expected %t", name, !test.expected, test.expected)
		}
	}
}

func TestMeteredLinkDoesNotRetransmitDuringAShortStall(t *testing.T) {
	for _, isMetered := range []bool{false, true} {
		p, access := newPath(time.Millisecond), ConvertClass(cellular)
		access.IsMetered = isMetered
		if p.setLimits(0, access, ConvertClass(cellular), access.MTU); (p.getRetransmitTimeout() > 100*time.Millisecond) != isMetered {
			t.Errorf("metered %t: timeout %v, expected over 100 ms only if metered", isMetered, p.getRetransmitTimeout())
		}
	}
}
