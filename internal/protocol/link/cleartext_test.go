package link

import (
	"net/netip"
	"testing"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
)

// connectIdlePair returns a link without pending measurements, whose ends accept testKind as cleartext.
func connectIdlePair(t *testing.T) (network *virtualnet.Network, l *Link, sender, receiver *testNode) {
	network = virtualnet.New(1, 0)
	sender, receiver = newTestNode(network, 1, cellular), newTestNode(network, 2, radio)
	sender.config.CleartextKinds, receiver.config.CleartextKinds = []wire.Kind{testKind}, []wire.Kind{testKind}
	l = connect(t, network, sender, receiver)
	network.Run(10 * time.Minute)
	sender.host.SentBytes, receiver.host.SentBytes = 0, 0
	return network, l, sender, receiver
}

func TestCleartextMessageHasOnlyAHeader(t *testing.T) {
	network, l, sender, receiver := connectIdlePair(t)
	l.Send(Message{Kind: testKind, Body: []byte("tick"), Unacknowledged: true})
	network.Run(2 * time.Second)
	if expected := headerSizeIPv4 + 4 + len("tick"); sender.host.SentBytes != expected || len(receiver.messages) != 1 ||
		string(receiver.messages[0]) != "tick" {
		t.Errorf("%d bytes carried %q, expected %d bytes and one message", sender.host.SentBytes, receiver.messages, expected)
	}
}

// rejectingHandler treats every message as waste and as proof of misbehavior.
type rejectingHandler struct{ Handler }

func (rejectingHandler) HandleMessage(_ time.Duration, l *Link, _ wire.Kind, _ []byte) error {
	l.ChargeWaste(MaxMessageSize)
	return wire.ErrMisbehavior
}

func TestForgedCleartextIsLimitedToListedKindsAndCannotCloseTheLink(t *testing.T) {
	network, l, sender, receiver := connectIdlePair(t)
	l.session.SendCleartext(testKind+1, []byte("unlisted"))
	if network.Run(2 * time.Second); len(receiver.messages) != 0 {
		t.Errorf("messages %q were delivered, expected none", receiver.messages)
	}
	inbound := receiver.FindLink(sender.getSerial())
	heardAt := inbound.LastHeard()
	sessionHost{rejectingHandler{receiver}, receiver.Endpoint}.HandleCleartext(network.Now(), inbound.session, testKind, nil)
	if !inbound.IsOpen() || inbound.LastHeard() != heardAt {
		t.Errorf("open %t, last heard at %v; expected true and %v", inbound.IsOpen(), inbound.LastHeard(), heardAt)
	}
}

func TestNewNATPortCostsNoAddressValidation(t *testing.T) {
	network, l, sender, receiver := connectIdlePair(t)
	inbound, oldAddress := receiver.FindLink(sender.getSerial()), sender.host.Address
	sender.host.Address = netip.AddrPortFrom(oldAddress.Addr(), 9)
	l.Send(Message{Kind: testKind, Unacknowledged: true})
	if network.Run(2 * time.Second); inbound.Address() != oldAddress {
		t.Errorf("a cleartext message moved the link to %v", inbound.Address())
	}
	l.Send(Message{Kind: testKind + 1, Unacknowledged: true})
	if network.Run(2 * time.Second); inbound.Address() != sender.host.Address || receiver.host.SentBytes != 0 {
		t.Errorf("address %v after %d bytes of replies, expected %v and 0",
			inbound.Address(), receiver.host.SentBytes, sender.host.Address)
	}
}
