package link

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestEveryMessageArrivesOnceWithinTheMTU(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		network := virtualnet.New(rapid.Uint64().Draw(r, "seed"), rapid.Float64Range(0, 0.3).Draw(r, "loss"))
		class := cellular
		class.MTU = rapid.IntRange(576, 1500).Draw(r, "mtu")
		sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, class)
		l := connect(t, network, sender, receiver)
		var expected [][]byte
		for index, size := range rapid.SliceOfN(rapid.IntRange(0, 9000), 1, 20).Draw(r, "sizes") {
			body := make([]byte, size+1)
			for offset := range body {
				body[offset] = byte(index + offset*7)
			}
			split := rapid.IntRange(0, len(body)).Draw(r, "split")
			if !l.Send(Message{
				Kind: testKind, Priority: Priority(index % int(priorityCount)), Body: body[:split], Tail: body[split:], Copies: index % 2,
			}) {
				r.Fatalf("message %d was refused", index)
			}
			expected = append(expected, body)
		}
		network.Run(time.Minute)
		slices.SortFunc(receiver.messages, bytes.Compare)
		if !slices.EqualFunc(receiver.messages, expected, bytes.Equal) {
			r.Fatalf("received %d messages that differ from the %d sent", len(receiver.messages), len(expected))
		}
		if sender.maxSentSize > min(class.MTU, cellular.MTU) || sender.queuedBytes != 0 || receiver.partialBytes != 0 {
			r.Fatalf("largest packet %d, queued bytes %d, partial bytes %d", sender.maxSentSize, sender.queuedBytes, receiver.partialBytes)
		}
	})
}

func TestRandomLossDoesNotReduceTheRate(t *testing.T) {
	network := virtualnet.New(1, 0.2)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	elapsed := sendBulk(t, network, connect(t, network, sender, receiver), receiver, 200)
	goodputKbit := 200 * 32 * 1024 * 8 / elapsed.Seconds() / 1000
	if floor := 0.85 * 0.8 * cellular.UplinkKbit; goodputKbit < floor {
		t.Fatalf("goodput %.0f kbit/s, expected at least %.0f", goodputKbit, floor)
	}
}

func TestQueueingDelayReducesAnOverstatedRate(t *testing.T) {
	network := virtualnet.New(1, 0.2)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	receiver.host.DownlinkKbit = 200
	l := connect(t, network, sender, receiver)
	elapsed := sendBulk(t, network, l, receiver, 40)
	goodputKbit := 40 * 32 * 1024 * 8 / elapsed.Seconds() / 1000
	if goodputKbit < 140 || l.RoundTrip() > 600*time.Millisecond {
		t.Fatalf("goodput %.0f kbit/s of 200, round trip %v; expected a full link and a short queue", goodputKbit, l.RoundTrip())
	}
}

func TestOrderOvertakesBulkOnAnotherLink(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender := newTestNode(network, 1, cellular)
	bulkReceiver, orderReceiver := newTestNode(network, 2, cellular), newTestNode(network, 3, cellular)
	bulkLink, orderLink := connect(t, network, sender, bulkReceiver), connect(t, network, sender, orderReceiver)
	for bulkLink.Send(Message{Kind: testKind, Priority: PriorityCatchUp, Body: make([]byte, 64<<10)}) {
	}
	network.Run(time.Second)
	orderLink.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: []byte("close intake 14")})
	if !network.RunUntil(60*time.Millisecond, func() bool { return len(orderReceiver.messages) == 1 }) ||
		bulkLink.QueuedBytes(PriorityCatchUp) == 0 {
		t.Fatal("the order did not arrive within 10 ms of the path delay while bulk data was queued")
	}
}

func TestSlowLinkWithLongDelayCarriesALargeMessage(t *testing.T) {
	network := virtualnet.New(1, 0.2)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, radio)
	receiver.host.Delay = 3 * time.Second
	if elapsed := sendBulk(t, network, connect(t, network, sender, receiver), receiver, 4); elapsed > 4*55*time.Second {
		t.Fatalf("128 KiB took %v, expected at least half of 9.6 kbit/s", elapsed)
	}
}

func TestDelayedMessagesShareAPacketAndCanceledOnesAreNotSent(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, sender, receiver)
	network.Run(time.Second)
	for key := range uint64(4) {
		sender.SetTime(network.Now())
		l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: []byte{byte(key)}, Key: key, Delay: time.Second})
		network.Run(100 * time.Millisecond)
	}
	l.Cancel(testKind, 2)
	network.RunUntil(time.Second, func() bool { return len(receiver.messages) > 0 })
	if received := bytes.Join(receiver.messages, nil); !bytes.Equal(received, []byte{0, 1, 3}) {
		t.Fatalf("first packet carried %v, expected [0 1 3]", received)
	}
}

func TestLinkSurvivesAFadeAndClosesAfterAnOutage(t *testing.T) {
	network := virtualnet.New(1, 0.2)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, sender, receiver)
	receiver.host.Offline = true
	l.Send(Message{Kind: testKind, Body: []byte{1}})
	network.Run(5 * time.Second)
	receiver.host.Offline = false
	if !network.RunUntil(4*time.Second, func() bool { return len(receiver.messages) == 1 }) {
		t.Fatal("the message did not arrive after a fade of 5 s")
	}
	receiver.host.Offline = true
	l.Probe()
	network.Run(30 * time.Second)
	if !slices.Equal(sender.closeReasons, []CloseReason{ReasonTimeout}) || sender.queuedBytes != 0 {
		t.Fatalf("close reasons %v, queued bytes %d; expected one timeout", sender.closeReasons, sender.queuedBytes)
	}
}

func TestIdleLinkCostsOnlyKeepAlives(t *testing.T) {
	network := virtualnet.New(1, 0.2)
	leaf := newTestNode(network, 1, record.LinkClass{UplinkKbit: 200, DownlinkKbit: 300, MTU: 1280, NAT: true})
	l := connect(t, network, leaf, newTestNode(network, 2, cellular))
	network.Run(time.Minute)
	leaf.host.SentBytes, leaf.host.ReceivedBytes = 0, 0
	network.Run(time.Hour)
	if rate := float64(leaf.host.SentBytes+leaf.host.ReceivedBytes) / 3600; rate < 2.2 || rate > 2.4 || !l.IsOpen() {
		t.Fatalf("idle link: %.2f B/s, open %v; expected two keep-alives every 28 s", rate, l.IsOpen())
	}
}

func TestIdleLinkFollowsANewAddressAndNoticesARestart(t *testing.T) {
	network := virtualnet.New(1, 0)
	leaf, relay := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	connect(t, network, leaf, relay)
	network.Run(time.Second)
	leaf.host.Address = netip.MustParseAddrPort("198.19.0.1:9")
	if !network.RunUntil(30*time.Second, func() bool { return relay.FindLink(1).Address() == leaf.host.Address }) {
		t.Fatal("the relay did not learn the new address within one keep-alive interval")
	}
	network.Run(time.Second)
	relay.start(2, cellular, 99)
	network.Run(31 * time.Second)
	if !slices.Equal(leaf.closeReasons, []CloseReason{ReasonReset}) {
		t.Fatalf("close reasons %v, expected one reset", leaf.closeReasons)
	}
}

func TestSimultaneousDialsLeaveOneWorkingLink(t *testing.T) {
	for seed := range uint64(300) {
		network := virtualnet.New(seed, 0.2)
		first, second := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
		first.dial(t, 0, second)
		second.dial(t, 0, first)
		network.Run(30 * time.Second)
		l := first.FindLink(2)
		if l == nil || !l.Send(Message{Kind: testKind}) ||
			!network.RunUntil(10*time.Second, func() bool { return len(second.messages) == 1 }) {
			t.Fatalf("seed %d: no working link; close reasons %v and %v", seed, first.closeReasons, second.closeReasons)
		}
	}
}

func TestCloseCarriesLastMessageAndReason(t *testing.T) {
	network := virtualnet.New(1, 0)
	first, second := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
	l := connect(t, network, first, second)
	l.Send(Message{Kind: testKind, Body: []byte("referral")})
	l.Close(ReasonFull)
	network.Run(time.Second)
	if len(second.messages) != 1 || len(second.closeReasons) != 1 || second.closeReasons[0].String() != "closed by remote: full" {
		t.Fatalf("messages %q, close reasons %v", second.messages, second.closeReasons)
	}
}

func FuzzHandlePacket(f *testing.F) {
	f.Add(appendFrame(nil, &frame{kind: testKind, number: 1, body: []byte("order")}))
	f.Add(appendFrame(nil, &frame{kind: testKind, number: 2, messageSize: 300, stride: 256, index: 1, body: make([]byte, 44)}))
	f.Add(appendAcknowledgementFrame([]byte{framePing}, acknowledgement{largest: 9, bitmap: []byte{0x55}}))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		network := virtualnet.New(1, 0)
		node, remote := newTestNode(network, 1, cellular), newTestNode(network, 2, cellular)
		l := connect(t, network, node, remote)
		remote.host.Offline = true
		l.Send(Message{Kind: testKind, Body: make([]byte, 20000)})
		network.Run(100 * time.Millisecond)
		l.handlePacket(network.Now(), 5, plaintext)
		if l.sender.inFlightBytes < 0 || l.sender.lostCount > len(l.sender.packets) {
			t.Fatalf("in flight %d bytes, %d lost of %d packets", l.sender.inFlightBytes, l.sender.lostCount, len(l.sender.packets))
		}
		l.Close(ReasonShutdown)
		network.Run(time.Second)
		if node.queuedBytes != 0 || node.partialBytes != 0 {
			t.Fatalf("after close: queued bytes %d, partial bytes %d", node.queuedBytes, node.partialBytes)
		}
	})
}

func TestFragmentsCrossALinkWithTheLargestMTU(t *testing.T) {
	network, loopback := virtualnet.New(1, 0), cellular
	loopback.MTU = 65535
	sender, receiver := newTestNode(network, 1, loopback), newTestNode(network, 2, loopback)
	connect(t, network, sender, receiver).Send(Message{Kind: testKind, Body: make([]byte, MaxMessageSize)})
	if network.Run(10 * time.Second); len(receiver.messages) != 1 {
		t.Errorf("%d messages and close reasons %v, expected 1 and none", len(receiver.messages), receiver.closeReasons)
	}
}

func TestCanceledShortMessageIsAbandonedAndItsFragmentsAreReleased(t *testing.T) {
	network := virtualnet.New(1, 0)
	sender, receiver := newTestNode(network, 1, cellular), newTestNode(network, 2, radio)
	l := connect(t, network, sender, receiver)
	network.Run(time.Minute)
	l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 2000), Key: 7})
	network.RunUntil(time.Minute, func() bool { return receiver.partialBytes > 0 })
	l.Cancel(testKind, 7)
	network.Run(abandonedPartialTimeout + time.Minute)
	l.Send(Message{Kind: testKind, Priority: PriorityOrder, Body: make([]byte, 1000)})
	network.Run(time.Minute)
	if len(receiver.messages) != 1 || len(receiver.messages[0]) != 1000 || receiver.partialBytes != 0 {
		t.Fatalf("%d messages, %d partial bytes; expected only the second message", len(receiver.messages), receiver.partialBytes)
	}
}
