package session

import (
	"bytes"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// connectedPair is two nodes with one session between them.
type connectedPair struct {
	*testFleet
	sender, receiver   *testNode
	outgoing, incoming *Session
}

func newConnectedPair(tb testing.TB) connectedPair {
	fleet := newTestFleet(tb, 0)
	pair := connectedPair{testFleet: fleet, sender: fleet.addNode(), receiver: fleet.addNode()}
	pair.outgoing, pair.incoming = fleet.connect(pair.sender, pair.receiver)
	return pair
}

// captureData returns the datagram of plaintext without delivering it.
func (p connectedPair) captureData(plaintext string) []byte {
	p.sender.host.Offline = true
	p.outgoing.Send(p.Now(), []byte(plaintext))
	p.sender.host.Offline = false
	return p.sender.getLastSent()
}

func (p connectedPair) deliverDatagram(datagram []byte) {
	p.receiver.HandleDatagram(p.Now(), p.sender.host.Address, bytes.Clone(datagram))
}

func TestDataIsDeliveredOnceInAnyOrder(t *testing.T) {
	pair := newConnectedPair(t)
	first, second := pair.captureData("first"), pair.captureData("second")
	if len(first) != len("first")+DataOverhead || bytes.Contains(first, []byte("first")) {
		t.Errorf("datagram %q, expected a ciphertext with %d bytes of overhead", first, DataOverhead)
	}
	for _, datagram := range [][]byte{second, first, second, first} {
		pair.deliverDatagram(datagram)
	}
	pair.receiver.expectPlaintexts("second", "first")
}

func TestEveryFlippedBitIsRejectedWithoutHarm(t *testing.T) {
	pair := newConnectedPair(t)
	original := pair.captureData("order")
	for bit := range 8 * len(original) {
		tampered := bytes.Clone(original)
		tampered[bit/8] ^= 1 << (bit % 8)
		pair.deliverDatagram(tampered)
	}
	pair.receiver.expectPlaintexts()
	pair.deliverDatagram(original)
	pair.receiver.expectPlaintexts("order")
}

func TestReflectedPacketIsRejected(t *testing.T) {
	pair := newConnectedPair(t)
	pair.sender.HandleDatagram(pair.Now(), pair.receiver.host.Address, pair.captureData("order"))
	pair.sender.expectPlaintexts()
}

func TestReplayWindowMatchesASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var window replayWindow
		received, next := map[uint64]bool{}, int64(0)
		for _, step := range rapid.SliceOf(rapid.OneOf(rapid.Int64Range(-140, 140), rapid.Int64Range(-maxPacketLag, 60000))).Draw(t, "steps") {
			number := uint64(max(0, next+step))
			if expanded := window.expandNumber(uint16(number)); expanded != number {
				t.Fatalf("expanded number %d, expected %d", expanded, number)
			}
			expected := !received[number] && next-int64(number) <= replayWindowSize
			if window.isFresh(number) != expected {
				t.Fatalf("number %d with next %d: fresh %t, expected %t", number, next, !expected, expected)
			}
			if expected {
				window.markReceived(number)
				received[number], next = true, max(next, int64(number)+1)
			}
		}
	})
}

func TestPacketNumberOutgrowsItsField(t *testing.T) {
	pair := newConnectedPair(t)
	var expected []string
	for round := range 5 {
		pair.outgoing.nextPacketNumber += 50000
		expected = append(expected, fmt.Sprint(round))
		pair.deliverDatagram(pair.captureData(expected[round]))
	}
	pair.receiver.expectPlaintexts(expected...)
}

func TestRekeyingSurvivesLostEpochsAndDiscardsOldKeys(t *testing.T) {
	pair := newConnectedPair(t)
	var expected []string
	for round := range 12 {
		delayed := pair.captureData("old key")
		pair.incoming.Send(pair.Now(), nil)
		pair.Run(rekeyInterval)
		datagram := pair.captureData(fmt.Sprint(round))
		if datagram[0] == delayed[0] {
			t.Fatalf("round %d: the epoch did not change after %s", round, rekeyInterval)
		}
		if round%2 == 1 { // Every packet of the other epochs is lost.
			expected = append(expected, fmt.Sprint(round))
			pair.deliverDatagram(datagram)
			pair.deliverDatagram(delayed)
		}
	}
	pair.receiver.expectPlaintexts(expected...)
}

func TestSessionSurvivesALongOutage(t *testing.T) {
	pair := newConnectedPair(t)
	for range 7 {
		pair.Run(rekeyInterval)
		pair.captureData("lost")
	}
	pair.deliverDatagram(pair.captureData("back"))
	pair.receiver.expectPlaintexts("back")
}

func TestSessionFollowsAnAddressChangeUnderLoss(t *testing.T) {
	pair := newConnectedPair(t)
	pair.LossRate = 0.4
	for round := range 20 {
		pair.sender.host.Address = makeAddress(round, 5000+round)
		for attempt := 0; pair.incoming.Address() != pair.sender.host.Address; attempt++ {
			if attempt == 40 {
				t.Fatalf("round %d: address %s, expected %s", round, pair.incoming.Address(), pair.sender.host.Address)
			}
			pair.outgoing.Send(pair.Now(), []byte{1})
			pair.Run(300 * time.Millisecond)
		}
	}
}

// An enrolled attacker that forges a victim's source address must not redirect the session's traffic to it.
func TestUnprovenAddressGetsNoDataAndNoAmplification(t *testing.T) {
	pair := newConnectedPair(t)
	victim := pair.addNode()
	victim.host.Node = silentNode{}
	forgedByteCount := 0
	for range 100 {
		datagram := pair.captureData("")
		forgedByteCount += len(datagram) + ipOverhead
		pair.receiver.HandleDatagram(pair.Now(), victim.host.Address, datagram)
		pair.incoming.Send(pair.Now(), make([]byte, 1000))
	}
	pair.outgoing.sendEncrypted(pair.Now(), victim.host.Address, typeChallengeAnswer, make([]byte, cookieSize))
	pair.receiver.HandleDatagram(pair.Now(), victim.host.Address, pair.sender.getLastSent())
	if pair.incoming.Address() != pair.sender.host.Address || !pair.incoming.isMoving {
		t.Errorf("address %s, isMoving %t; expected the old address and a pending change", pair.incoming.Address(), pair.incoming.isMoving)
	}
	pair.Run(time.Second)
	if received := victim.host.ReceivedBytes; received == 0 || received > forgedByteCount {
		t.Errorf("the victim received %d bytes for %d forged bytes", received, forgedByteCount)
	}
}

type silentNode struct{}

func (silentNode) HandlePacket(time.Duration, netip.AddrPort, []byte) {}
func (silentNode) HandleTimer(time.Duration)                          {}
func (silentNode) Flush(now time.Duration) time.Duration              { return now + time.Hour }

func TestKeepAliveGetsAStaleReplyOnlyWhenSomethingChanged(t *testing.T) {
	pair := newConnectedPair(t)
	expectCounts := func(step string, keepAliveCount, staleCount int) {
		t.Helper()
		pair.Run(time.Second)
		if pair.receiver.keepAliveCount != keepAliveCount || pair.sender.staleCount != staleCount {
			t.Fatalf("%s: %d keep-alives and %d stale replies, expected %d and %d",
				step, pair.receiver.keepAliveCount, pair.sender.staleCount, keepAliveCount, staleCount)
		}
	}
	pair.outgoing.SendKeepAlive()
	expectCounts("unchanged", 1, 0)
	pair.sender.host.Address = makeAddress(1, 1)
	pair.outgoing.SendKeepAlive()
	expectCounts("new address", 1, 1)
	pair.receiver.restart()
	pair.outgoing.Send(pair.Now(), nil)
	expectCounts("restarted remote", 1, 2)
	pair.sender.HandleDatagram(pair.Now(), makeAddress(2, 2), pair.receiver.getLastSent())
	expectCounts("stale reply from a third address", 1, 2)
}

func TestStaleRepliesAreRateLimited(t *testing.T) {
	fleet := newTestFleet(t, 0)
	node := fleet.addNode()
	for index := range 20000 {
		node.HandleDatagram(time.Duration(index)*50*time.Microsecond, makeAddress(index, 1), appendHeader(nil, typeKeepAlive, uint32(index)))
	}
	if count := len(node.sent); count == 0 || count > 400 || len(node.sent[0]) != headerSize {
		t.Errorf("%d replies to 20,000 keep-alives in 1 s, expected 1 to 400 of %d bytes", count, headerSize)
	}
}

func TestClosedSessionSendsNothing(t *testing.T) {
	pair := newConnectedPair(t)
	sentCount := len(pair.sender.sent)
	pair.outgoing.Close()
	pair.outgoing.Close()
	pair.outgoing.Send(pair.Now(), []byte("late"))
	pair.outgoing.SendKeepAlive()
	if len(pair.sender.sent) != sentCount || len(pair.sender.sessions) != 0 {
		t.Errorf("%d datagrams after Close and %d sessions, expected none", len(pair.sender.sent)-sentCount, len(pair.sender.sessions))
	}
}

func TestSignalNeedsTheNetworkMAC(t *testing.T) {
	fleet := newTestFleet(t, 0)
	receiver := fleet.addNode()
	fleet.addNode().SendSignal(receiver.host.Address, []byte("member"))
	fleet.addNode(func(c *Config) { c.Network[0]++ }).SendSignal(receiver.host.Address, []byte("stranger"))
	fleet.Run(time.Second)
	if !slices.Equal(receiver.signals, []string{"member"}) {
		t.Errorf("signals %q, expected only the member's", receiver.signals)
	}
}

func TestEstablishedSessionIsSmall(t *testing.T) {
	const pairCount, maxSessionSize = 2000, 480
	fleet := newTestFleet(t, 0)
	fleet.useCountingDH = true
	initiator, responder := fleet.addNode(), fleet.addNode()
	measureHeap := func() uint64 {
		var statistics runtime.MemStats
		initiator.sent, responder.sent = nil, nil
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return statistics.HeapAlloc
	}
	before := measureHeap()
	for range pairCount {
		dialed, accepted := fleet.connect(initiator, responder)
		dialed.certificate, accepted.certificate = nil, nil // A simulator shares them.
	}
	size := (measureHeap() - before) / (2 * pairCount)
	runtime.KeepAlive(fleet)
	if t.Logf("%d bytes per session", size); size > maxSessionSize {
		t.Errorf("limit %d bytes", maxSessionSize)
	}
}

// FuzzHandleDatagram delivers a datagram to a node with a session in every state. It can repair the MAC,
// or encrypt the input, to reach the decoders behind those checks.
func FuzzHandleDatagram(f *testing.F) {
	seeds := newConnectedPair(f)
	seeds.outgoing.SendKeepAlive()
	for _, datagram := range slices.Concat(seeds.sender.sent, seeds.receiver.sent) {
		for mode := range byte(5) {
			f.Add(mode, datagram)
		}
	}
	f.Add(byte(3), seeds.sender.encodeIntroduction(1))
	f.Add(byte(2), []byte{typeCollision, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, mode byte, input []byte) {
		pair := newConnectedPair(t)
		node, from, datagram := pair.receiver, pair.sender.host.Address, bytes.Clone(input)
		node.dial(pair.sender)
		dial := node.dials[0]
		switch {
		case mode%5 == 1:
			datagram = node.networkMAC.appendMAC(datagram, nil)
		case mode%5 == 2 && len(input) > headerSize:
			datagram = node.networkMAC.appendMAC(append(appendHeader(nil, input[0], dial.index), input[headerSize:]...), dial.handshake.ephemeral[:])
		case mode%5 == 3:
			message, _, _, _ := pair.sender.newNoiseState(true).WriteMessage(make([]byte, 0), input)
			datagram = node.networkMAC.appendMAC(slices.Concat([]byte{typeInitiation, 1, 2, 3, 0, 0}, message, make([]byte, cookieSize)), nil)
		case mode%5 == 4 && len(input) > 0:
			pair.outgoing.sendEncrypted(pair.Now(), from, typeData|input[0]&0x0c, input[1:])
			datagram, from = pair.sender.getLastSent(), makeAddress(1, 1)
		}
		sentBytes, sentCount := node.host.SentBytes, len(node.sent)
		node.HandleDatagram(pair.Now(), from, datagram)
		// A cookie or collision reply, whose MAC only a host on the path can compute, repeats the initiation once.
		if mode%5 == 2 && len(node.sent) == sentCount+1 && IsInitiation(node.getLastSent()) {
			sentBytes = node.host.SentBytes
		}
		if replySize := node.host.SentBytes - sentBytes; mode%5 != 4 && replySize > len(datagram)+ipOverhead {
			t.Errorf("reply of %d bytes to a datagram of %d", replySize-ipOverhead, len(datagram))
		}
		pair.incoming.Send(pair.Now(), []byte("intact"))
		pair.Run(2 * time.Minute)
		pair.sender.expectPlaintexts("intact")
		if len(node.timers) != 0 || len(node.dials) != 0 || node.pendingCount != 0 || len(node.established) > 2 {
			t.Errorf("%d timers, %d dials, %d pending, %d established", len(node.timers), len(node.dials), node.pendingCount, len(node.established))
		}
	})
}
