package session

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/virtualnet"
	"marrowbasin.example/quorumcast/record"
)

func TestHandshakeAuthenticatesBothEndsInOneRoundTrip(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	initiator.dial(responder)
	if !fleet.RunUntil(100*time.Millisecond, func() bool { return len(initiator.established) == 1 }) {
		t.Fatal("the initiator has no session after one round trip of 100 ms")
	}
	fleet.Run(time.Second)
	for _, ends := range [][2]*testNode{{initiator, responder}, {responder, initiator}} {
		local, remote, s := ends[0], ends[1], ends[0].established[0]
		if !bytes.Equal(s.Certificate().Encode(), remote.config.Certificate.Encode()) || !bytes.Equal(s.RemoteHello(), remote.BuildHello(7)) {
			t.Errorf("certificate %+v and hello %x are not the remote's", s.Certificate(), s.RemoteHello())
		}
		if s.Purpose() != 7 || s.IsInitiator() != (local == initiator) || s.Address() != remote.host.Address {
			t.Errorf("purpose %d, initiator %t, address %s", s.Purpose(), s.IsInitiator(), s.Address())
		}
		if s.HandshakeRoundTrip() != 100*time.Millisecond || local.NextDeadline() != wire.Never || s.handshake != nil {
			t.Errorf("round trip %s, deadline %s; expected 100ms and no handshake state", s.HandshakeRoundTrip(), local.NextDeadline())
		}
	}
	t.Logf("initiation %d bytes, response %d bytes", len(initiator.sent[0]), len(responder.sent[0]))
}

func TestHandshakeInteroperatesWithTheLibraryKeyAgreement(t *testing.T) {
	fleet := newTestFleet(t, 0)
	stock := fleet.addNode(func(c *Config) {
		c.CipherSuite = noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashBLAKE2s)
	})
	cached := fleet.addNode()
	fleet.connect(stock, cached)
	fleet.connect(cached, stock)
}

func TestHandshakeFinishesUnderLoss(t *testing.T) {
	cases := []struct {
		link             record.LinkClass
		roundTrip, limit time.Duration
		lossRate         float64
	}{
		{wiredLink, 10 * time.Millisecond, 3 * time.Second, 0.2},
		{wiredLink, 200 * time.Millisecond, 5 * time.Second, 0.2},
		{wiredLink, 200 * time.Millisecond, 20 * time.Second, 0.4},
		{radioLink, 6 * time.Second, 30 * time.Second, 0.2},
		{radioLink, 6 * time.Second, time.Minute, 0.4},
	}
	for _, c := range cases {
		t.Run(fmt.Sprintf("%g kbit, %s, loss %g", c.link.UplinkKbit, c.roundTrip, c.lossRate), func(t *testing.T) {
			const dialCount = 200
			fleet := newTestFleet(t, c.lossRate)
			fleet.useCountingDH = true
			var durations []time.Duration
			byteCount := 0
			for range dialCount {
				initiator, responder := fleet.addNode(func(config *Config) { config.Link = c.link }), fleet.addNode()
				initiator.host.Delay, responder.host.Delay = c.roundTrip/2, 0
				start := fleet.Now()
				initiator.dial(responder)
				fleet.RunUntil(time.Minute, func() bool { return len(initiator.established) == 1 })
				durations = append(durations, fleet.Now()-start)
				byteCount += initiator.host.SentBytes + responder.host.SentBytes
				if len(initiator.established) == 1 && initiator.established[0].HandshakeRoundTrip()-c.roundTrip > time.Millisecond {
					t.Fatalf("measured round trip %s, expected %s", initiator.established[0].HandshakeRoundTrip(), c.roundTrip)
				}
				if initiator.operationCount > 5 || responder.operationCount > 10 {
					t.Fatalf("%d and %d public-key operations; retransmissions must cost none", initiator.operationCount, responder.operationCount)
				}
			}
			slices.Sort(durations)
			median, slow := durations[dialCount/2], durations[dialCount*98/100]
			t.Logf("median %s, 98th percentile %s, mean %d bytes", median, slow, byteCount/dialCount)
			if slow >= c.limit {
				t.Errorf("98th percentile %s, limit %s", slow, c.limit)
			}
		})
	}
}

func TestDataCompletesTheHandshakeWhenTheConfirmationIsLost(t *testing.T) {
	fleet := newTestFleet(t, 0)
	fleet.Filter = func(_, _ *virtualnet.Host, datagram []byte) bool { return datagram[0] != typeConfirmation }
	initiator, responder := fleet.addNode(), fleet.addNode()
	initiator.dial(responder)
	fleet.Run(100 * time.Millisecond)
	initiator.established[0].Send(fleet.Now(), []byte("first"))
	fleet.Run(50 * time.Millisecond)
	responder.expectPlaintexts("first")
	if roundTrip := responder.established[0].HandshakeRoundTrip(); roundTrip != 100*time.Millisecond {
		t.Errorf("round trip %s, expected 100ms", roundTrip)
	}
}

func TestUnansweredConfirmationIsReportedAsStale(t *testing.T) {
	fleet := newTestFleet(t, 0)
	fleet.Filter = func(_, _ *virtualnet.Host, datagram []byte) bool { return datagram[0] != typeConfirmation }
	initiator, responder := fleet.addNode(), fleet.addNode()
	initiator.dial(responder)
	fleet.Run(time.Minute)
	if initiator.staleCount == 0 || len(initiator.timers) != 0 || len(responder.sessions) != 0 || responder.pendingCount != 0 {
		t.Errorf("stale count %d, initiator timers %d, responder sessions %d", initiator.staleCount, len(initiator.timers), len(responder.sessions))
	}
}

func TestDialFailsWithItsCause(t *testing.T) {
	t.Run("another network", func(t *testing.T) {
		fleet := newTestFleet(t, 0)
		initiator, responder := fleet.addNode(func(c *Config) { c.Network[0]++ }), fleet.addNode()
		initiator.dial(responder)
		fleet.Run(2 * time.Minute)
		initiator.expectDialError(ErrDialTimeout)
		if len(responder.sent) != 0 || responder.operationCount != 0 {
			t.Errorf("the responder sent %d datagrams and spent %d operations, expected none", len(responder.sent), responder.operationCount)
		}
	})
	t.Run("unknown issuer", func(t *testing.T) {
		fleet := newTestFleet(t, 0)
		initiator := fleet.addNode(func(c *Config) { c.Certificate, c.DeviceKey = enrollDevice(credentials.New(2), 1, "station") })
		initiator.dial(fleet.addNode())
		fleet.Run(time.Second)
		initiator.expectDialError(ErrRefused)
	})
	t.Run("refused responder", func(t *testing.T) {
		fleet := newTestFleet(t, 0)
		initiator, responder := fleet.addNode(), fleet.addNode()
		initiator.refusedSerials = []uint32{responder.config.Certificate.Serial}
		initiator.dial(responder)
		fleet.Run(time.Second)
		initiator.expectDialError(errTestRefusal)
	})
	t.Run("own address", func(t *testing.T) {
		fleet := newTestFleet(t, 0)
		node := fleet.addNode()
		node.dial(node)
		fleet.Run(time.Second)
		node.expectDialError(ErrSelfDial)
	})
	t.Run("too many dials", func(t *testing.T) {
		fleet := newTestFleet(t, 0)
		fleet.useCountingDH = true
		node := fleet.addNode()
		for index := range maxDialCount + 1 {
			if err := node.Dial(0, DialRequest{Address: makeAddress(index, 1)}); errors.Is(err, ErrTooManyDials) != (index == maxDialCount) {
				t.Fatalf("dial %d: error %v", index, err)
			}
		}
	})
}

// A certificate is public, so presenting one without its private key must establish nothing, in either role.
func TestCopiedCertificateEstablishesNoSession(t *testing.T) {
	for _, claimsLinkKey := range []bool{false, true} {
		fleet := newTestFleet(t, 0)
		owner, honest := fleet.addNode(), fleet.addNode()
		impostor := fleet.addNode(func(c *Config) { c.Certificate = owner.config.Certificate })
		if !claimsLinkKey {
			_, ownKey := record.DeriveLinkKey(impostor.config.DeviceKey)
			impostor.staticKey.Public = ownKey[:]
		}
		impostor.dial(honest)
		honest.dial(impostor)
		fleet.Run(2 * time.Minute)
		if len(honest.established) != 0 || len(honest.sessions) != 0 {
			t.Errorf("claimsLinkKey %t: %d sessions established and %d kept, expected none", claimsLinkKey, len(honest.established), len(honest.sessions))
		}
	}
}

func TestReplayedHandshakeEstablishesNoSession(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	dialed, _ := fleet.connect(initiator, responder)
	dialed.Send(fleet.Now(), []byte("once"))
	fleet.Run(time.Second)
	initiator.host.Offline = true
	responder.restart()
	for _, datagram := range initiator.sent {
		responder.HandleDatagram(fleet.Now(), initiator.host.Address, bytes.Clone(datagram))
	}
	responder.expectPlaintexts("once")
	if len(responder.established) != 1 {
		t.Errorf("%d sessions, expected only the original", len(responder.established))
	}
}

func TestIndexCollisionLeavesTheExistingSessionIntact(t *testing.T) {
	fleet := newTestFleet(t, 0)
	useSameSeed := func(c *Config) { c.Random = rand.New(rand.NewPCG(99, 0)) }
	first, second, responder := fleet.addNode(useSameSeed), fleet.addNode(useSameSeed), fleet.addNode()
	firstSession, _ := fleet.connect(first, responder)
	secondSession, _ := fleet.connect(second, responder)
	if readIndex(second.sent[0]) != firstSession.index {
		t.Fatal("the test produced no collision")
	}
	firstSession.Send(fleet.Now(), []byte("first"))
	secondSession.Send(fleet.Now(), []byte("second"))
	fleet.Run(time.Second)
	responder.expectPlaintexts("first", "second")
}

func TestReplyFromAHostThatDidNotSeeTheInitiationIsIgnored(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	initiator.dial(responder)
	refusal := responder.networkMAC.appendMAC(appendHeader(nil, typeRefusal, readIndex(initiator.sent[0])), make([]byte, keySize))
	initiator.HandleDatagram(0, responder.host.Address, refusal)
	fleet.Run(time.Second)
	if len(initiator.established) != 1 {
		t.Errorf("dial errors %v, expected a session", initiator.dialErrors)
	}
}

func TestRetryDialRetransmitsAtOnceButNotWithoutLimit(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	initiator.dial(responder)
	for range 100 {
		initiator.RetryDial(0, responder.host.Address)
	}
	if len(initiator.sent) != 1+maxPromptRetryCount {
		t.Errorf("%d initiations, expected %d", len(initiator.sent), 1+maxPromptRetryCount)
	}
}

func TestLargerResponseNeedsAProvenAddress(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator := fleet.addNode()
	responder := fleet.addNode(func(c *Config) {
		c.Certificate, c.DeviceKey = enrollDevice(fleet.authority, 2, strings.Repeat("n", 60))
	})
	fleet.connect(initiator, responder)
	if first := responder.sent[0]; first[0] != typeCookie || len(responder.sent[1]) <= len(initiator.sent[0]) {
		t.Errorf("first reply type %#x, response %d bytes, initiation %d bytes; expected a cookie before the larger response",
			first[0], len(responder.sent[1]), len(initiator.sent[0]))
	}
}

func TestLargestHandshakePacketFitsTheSmallestMTU(t *testing.T) {
	const lengthFieldsSize = 1 + 2 + 2
	introductionSize := 1 + lengthFieldsSize + MaxHelloSize + record.MaxCertificateSize - keySize
	if size := handshakeHeaderSize + noiseOverhead + introductionSize + initiationPadding + cookieSize + macSize; size > maxHandshakeSize {
		t.Errorf("largest initiation %d bytes, limit %d", size, maxHandshakeSize)
	}
}

func BenchmarkHandshakeOfBothEnds(b *testing.B) {
	fleet := newTestFleet(b, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	for b.Loop() {
		dialed, accepted := fleet.connect(initiator, responder)
		dialed.Close()
		accepted.Close()
	}
}

func TestFastRetransmissionEndsAfterItsDuration(t *testing.T) {
	fleet := newTestFleet(t, 1)
	initiator := fleet.addNode()
	request := DialRequest{Address: fleet.addNode().host.Address, ExpectedRoundTrip: 100 * time.Millisecond, FastRetransmitDuration: time.Second}
	if err := initiator.Dial(fleet.Now(), request); err != nil {
		t.Fatal(err)
	}
	fleet.Run(time.Second)
	fastCount := len(initiator.sent)
	fleet.Run(2 * time.Second)
	if laterCount := len(initiator.sent) - fastCount; fastCount < 12 || laterCount > 8 {
		t.Errorf("%d initiations in the first second and %d in the next two, expected at least 12 and at most 8", fastCount, laterCount)
	}
}

func TestBusyResponderEndsTheDialWithOneShortReply(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	responder.config.IsBusy = func() bool { return true }
	if err := initiator.Dial(fleet.Now(), DialRequest{Address: responder.host.Address}); err != nil {
		t.Fatal(err)
	}
	fleet.Run(time.Minute)
	if len(initiator.dialErrors) != 1 || !errors.Is(initiator.dialErrors[0], ErrBusy) || len(initiator.sent) != 1 || len(responder.sent) != 1 {
		t.Errorf("errors %v after %d initiations and %d replies, expected ErrBusy after one of each", initiator.dialErrors, len(initiator.sent), len(responder.sent))
	}
}

func TestCanceledDialOpensNoSession(t *testing.T) {
	fleet := newTestFleet(t, 0)
	initiator, responder := fleet.addNode(), fleet.addNode()
	for token := range uint64(2) {
		if err := initiator.Dial(fleet.Now(), DialRequest{Address: responder.host.Address, Token: token}); err != nil {
			t.Fatal(err)
		}
	}
	initiator.CancelDial(0)
	fleet.Run(time.Minute)
	if len(initiator.established) != 1 || len(responder.established) != 1 || initiator.established[0].Token() != 1 {
		t.Errorf("%d and %d sessions, expected only that of token 1", len(initiator.established), len(responder.established))
	}
}
