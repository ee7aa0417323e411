package netmodel

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// network is three peers, each in its own group, on links of 1 Mbit/s with a delay of 10 ms.
type network struct {
	plan     *scenario.Plan
	accesses []*Access
}

func newNetwork(t *testing.T, configure func(*scenario.Scenario)) *network {
	t.Helper()
	s := scenario.New("test", 100)
	for _, name := range []string{"a", "b", "c"} {
		s.Groups = append(s.Groups, scenario.NewGroup(name, 1, scenario.NewLink(1000, 1000, 10)))
	}
	s.Groups[2].SeedCount = 1
	configure(s)
	plan, err := scenario.Expand(s)
	if err != nil {
		t.Fatal(err)
	}
	return &network{plan, []*Access{NewAccess(plan, 0), NewAccess(plan, 1), NewAccess(plan, 2)}}
}

func (n *network) getAddress(peerIndex int) netip.AddrPort { return GetAddress(n.plan, peerIndex, 0) }

// carry sends one packet along its whole path.
func (n *network) carry(now time.Duration, sender int, to netip.AddrPort, size int) (packet Packet, at time.Duration, ok bool) {
	if packet, at, ok = n.accesses[sender].Send(now, to, size); !ok {
		return packet, 0, false
	}
	receiver, _ := FindPeer(n.plan, to)
	at, ok = n.accesses[receiver].Enqueue(at, packet)
	return packet, at, ok && n.accesses[receiver].Admit(at, packet)
}

func TestPathAddsSerializationAndDelays(t *testing.T) {
	n := newNetwork(t, func(s *scenario.Scenario) { s.Groups[1].Link.DownKbit = 100 })
	if _, at, _ := n.carry(0, 0, n.getAddress(1), 1000-HeaderSize); at != (8+10+10+80)*time.Millisecond {
		t.Errorf("1,000 bytes arrive at %v, expected 108ms", at)
	}
	if sent, received := n.accesses[0].GetTraffic().SentBytes, n.accesses[1].GetTraffic().ReceivedBytes; sent != 1000 || received != 1000 {
		t.Errorf("%d bytes sent and %d received, expected 1000 with headers", sent, received)
	}
}

func TestQueueDropsTailAndHoldsOnePacket(t *testing.T) {
	for queueMilliseconds, expected := range map[float64]int64{0: 1, 80: 11} {
		n := newNetwork(t, func(s *scenario.Scenario) { s.Groups[0].Link.QueueMilliseconds = queueMilliseconds })
		for range 20 {
			n.carry(0, 0, n.getAddress(1), 1000-HeaderSize)
		}
		received, dropped := n.accesses[1].GetTraffic().ReceivedPacketCount, n.accesses[0].GetTraffic().UplinkDropCount
		if received != expected || dropped != 20-expected {
			t.Errorf("queue_ms %g: %d of 20 packets received and %d dropped, expected %d received", queueMilliseconds, received, dropped, expected)
		}
	}
}

func TestPacketAboveEitherMTUIsDropped(t *testing.T) {
	n := newNetwork(t, func(s *scenario.Scenario) { s.Groups[1].Link.MTU = 576 })
	for sender := range 2 {
		_, _, fits := n.carry(0, sender, n.getAddress(1-sender), 576-HeaderSize)
		if _, _, isOversizeCarried := n.carry(0, sender, n.getAddress(1-sender), 577-HeaderSize); !fits || isOversizeCarried {
			t.Errorf("sender %d: 576 bytes carried: %v, 577 bytes carried: %v", sender, fits, isOversizeCarried)
		}
	}
}

func TestLossHasShareAndBurstLengthAndKeepsOrder(t *testing.T) {
	for burstLength, expectedBurst := range map[float64]float64{1: 1.25, 4: 4} {
		n := newNetwork(t, func(s *scenario.Scenario) {
			s.Loss, s.Groups[0].Link.JitterMilliseconds = scenario.Loss{Percent: 20, MeanBurstPackets: burstLength}, 50
		})
		const packetCount = 100_000
		var lostCount, burstCount float64
		wasCarried, lastArrival := true, time.Duration(0)
		for index := range time.Duration(packetCount) {
			_, arrival, isCarried := n.accesses[0].Send(index*time.Millisecond, n.getAddress(1), 10)
			switch {
			case isCarried && arrival < lastArrival:
				t.Fatalf("packet %d arrives at %v, before its predecessor at %v", index, arrival, lastArrival)
			case isCarried:
				lastArrival = arrival
			case wasCarried:
				lostCount, burstCount = lostCount+1, burstCount+1
			default:
				lostCount++
			}
			wasCarried = isCarried
		}
		if share, burst := lostCount/packetCount, lostCount/burstCount; math.Abs(share-0.2) > 0.01 || math.Abs(burst/expectedBurst-1) > 0.05 {
			t.Errorf("mean_burst_packets %g: lost share %.3f in bursts of %.2f, expected 0.2 and %g", burstLength, share, burst, expectedBurst)
		}
	}
}

func TestNATAdmitsOnlyRecentDestinations(t *testing.T) {
	for _, isSymmetric := range []bool{false, true} {
		n := newNetwork(t, func(s *scenario.Scenario) { s.Groups[0].NAT, s.Groups[0].NATSymmetric = true, isSymmetric })
		expectAdmission := func(description string, seconds float64, sender int, to netip.AddrPort, expected bool) {
			t.Helper()
			if _, _, isAdmitted := n.carry(scenario.ConvertSeconds(seconds), sender, to, 10); isAdmitted != expected {
				t.Errorf("symmetric %v: %s: admitted %v, expected %v", isSymmetric, description, isAdmitted, expected)
			}
		}
		expectAdmission("unsolicited packet", 0, 1, n.getAddress(0), false)
		request, _, _ := n.carry(time.Second, 0, n.getAddress(1), 10)
		expectAdmission("reply", 2, 1, request.From, true)
		expectAdmission("third peer", 3, 2, request.From, false)
		n.carry(4*time.Second, 0, n.getAddress(2), 10)
		expectAdmission("hole punch at the port that another peer saw", 5, 2, request.From, !isSymmetric)
		expectAdmission("reply before the timeout", 30.9, 1, request.From, true)
		expectAdmission("reply after the timeout", 31.1, 1, request.From, false)
	}
}

func TestPartitionAndChurnDropPackets(t *testing.T) {
	n := newNetwork(t, func(s *scenario.Scenario) {
		partition, churn := scenario.NewEvent(0, scenario.EventPartition), scenario.NewEvent(20, scenario.EventChurn, "b")
		partition.Sides = [][]string{{"a"}, {"b"}}
		churn.UntilSeconds, churn.MeanUpSeconds, churn.MeanDownSeconds, churn.NewAddress = 30, 0.001, 1e6, true
		s.Events = []scenario.Event{partition, scenario.NewEvent(10, scenario.EventHeal), churn}
	})
	oldAddress, newAddress := n.getAddress(1), GetAddress(n.plan, 1, 30*time.Second)
	for _, test := range []struct {
		seconds  time.Duration
		sender   int
		to       netip.AddrPort
		expected bool
	}{
		{1, 0, oldAddress, false}, {2, 2, oldAddress, true}, {11, 0, oldAddress, true},
		{25, 0, oldAddress, false}, {26, 1, n.getAddress(0), false}, {31, 0, oldAddress, false}, {32, 0, newAddress, true},
		{33, 0, netip.MustParseAddrPort("[2001:db8::1]:1"), false},
	} {
		if _, _, isCarried := n.carry(test.seconds*time.Second, test.sender, test.to, 10); isCarried != test.expected {
			t.Errorf("packet from peer %d to %v at %d s: carried %v, expected %v", test.sender, test.to, test.seconds, isCarried, test.expected)
		}
	}
}

func TestTrafficCountsBytesSinceReturn(t *testing.T) {
	n := newNetwork(t, func(s *scenario.Scenario) {
		s.Events = []scenario.Event{scenario.NewEvent(5, scenario.EventStop, "b"), scenario.NewEvent(10, scenario.EventStart, "b")}
	})
	for _, seconds := range []time.Duration{-1, 1, 11, 12, 13, 14} {
		n.carry(seconds*time.Second, 0, n.getAddress(1), 100-HeaderSize)
	}
	traffic := n.accesses[1].GetTraffic()
	if count := traffic.CountReceivedBytes(10*time.Second, 12500*time.Millisecond); count != 200 || traffic.ReceivedBytes != 500 {
		t.Errorf("%d bytes from 10 s to 12.5 s and %d from time 0, expected 200 and 500", count, traffic.ReceivedBytes)
	}
}

func TestOnlyCarriedPacketRefreshesACarrierNAT(t *testing.T) {
	for _, isLossBeforeNAT := range []bool{false, true} {
		n := newNetwork(t, func(s *scenario.Scenario) {
			s.Groups[0].NAT, s.Groups[0].NATTimeoutSeconds, s.Groups[0].LossBeforeNAT = true, 10, isLossBeforeNAT
			s.Events = []scenario.Event{scenario.NewEvent(4, scenario.EventSetLoss), scenario.NewEvent(6, scenario.EventSetLoss)}
			s.Events[1].Percent = 0
		})
		request, _, _ := n.carry(0, 0, n.getAddress(1), 10)
		n.carry(5*time.Second, 0, n.getAddress(1), 10)
		for index, expected := range []bool{true, !isLossBeforeNAT, false} {
			at := time.Duration(8+4*index) * time.Second
			if _, _, isAdmitted := n.carry(at, 1, request.From, 10); isAdmitted != expected {
				t.Errorf("loss_before_nat %v: reply at %v admitted: %v, expected %v", isLossBeforeNAT, at, isAdmitted, expected)
			}
		}
	}
}

func TestSetLinkReplacesRateDelayAndMTU(t *testing.T) {
	n := newNetwork(t, func(s *scenario.Scenario) {
		s.Events = []scenario.Event{scenario.NewEvent(1, scenario.EventSetLink, "b")}
		s.Events[0].Link = scenario.Link{UpKbit: 100, DownKbit: 100, DelayMilliseconds: 1, MTU: 1000}
	})
	if _, at, _ := n.carry(0, 0, n.getAddress(1), 1000-HeaderSize); at != (8+10+10+8)*time.Millisecond {
		t.Errorf("arrival before the change at %v, expected 36ms", at)
	}
	if _, at, _ := n.carry(time.Second, 0, n.getAddress(1), 1000-HeaderSize); at != (1000+8+10+1+80)*time.Millisecond {
		t.Errorf("arrival after the change at %v, expected 1.099s", at)
	}
	if _, _, isCarried := n.carry(2*time.Second, 0, n.getAddress(1), 1001-HeaderSize); isCarried {
		t.Error("a packet above the new MTU was carried")
	}
	if delay := ListMinDelays(n.plan)[0]; delay != 11*time.Millisecond {
		t.Errorf("least delay to group a is %v, expected 11ms", delay)
	}
	if groups := n.plan.ReportGroups; len(groups[1].Peers) != 0 || groups[3].Name != "b_slowed" {
		t.Errorf("report groups are %+v, expected the peer of b in b_slowed", groups)
	}
}
