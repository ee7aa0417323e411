package session

import (
	"bytes"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

var (
	errLinkKeyMismatch    = errors.New("the certificate's link key is not the handshake's static key")
	errHandshakeDiscarded = errors.New("the handshake's ephemeral key may be that of a resumed snapshot")
)

// handshake is the part of a Session that is freed once each end has heard an encrypted packet from the other.
type handshake struct {
	deadline  time.Duration
	heapIndex int
	// message is the Noise message that this end retransmits.
	message []byte
	// ephemeral is the initiator's ephemeral key. The MAC of every reply covers it, so a host that did
	// not see the initiation cannot answer it.
	ephemeral  [keySize]byte
	lastSentAt time.Duration

	// Initiator only.
	noise                *noise.HandshakeState
	request              DialRequest
	cookie               [cookieSize]byte
	startedAt, expiresAt time.Duration
	interval             time.Duration // until the next retransmission
	promptRetryCount     int

	// Responder only.
	grant grant
}

// handshakeHeap orders the sessions that have a handshake by its deadline.
type handshakeHeap []*Session

func (h handshakeHeap) Len() int { return len(h) }

func (h handshakeHeap) Less(i, j int) bool { return h[i].handshake.deadline < h[j].handshake.deadline }

func (h handshakeHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].handshake.heapIndex, h[j].handshake.heapIndex = i, j
}

func (h *handshakeHeap) Push(element any) {
	s := element.(*Session)
	s.handshake.heapIndex = len(*h)
	*h = append(*h, s)
}

func (h *handshakeHeap) Pop() any {
	last := len(*h) - 1
	s := (*h)[last]
	*h = slices.Delete(*h, last, last+1)
	return s
}

func (t *Table) addSession(s *Session) {
	t.sessions[s.index] = s
	heap.Push(&t.timers, s)
}

func (t *Table) freeHandshake(s *Session) {
	if s.handshake != nil {
		heap.Remove(&t.timers, s.handshake.heapIndex)
		s.handshake = nil
	}
}

// DiscardHandshakes ends the handshakes that have yet to establish a session, without a packet. Each dial fails.
func (t *Table) DiscardHandshakes(now time.Duration) {
	for _, s := range slices.Clone(t.timers) {
		switch s.state {
		case stateDialing:
			t.failDial(now, s, errHandshakeDiscarded)
		case statePending:
			s.Close()
		}
	}
}

func (t *Table) newNoiseState(initiator bool) *noise.HandshakeState {
	state, err := noise.NewHandshakeState(noise.Config{
		CipherSuite:   t.config.CipherSuite,
		Random:        t.handshakeKeySource,
		Pattern:       noise.HandshakeIX,
		Initiator:     initiator,
		PresharedKey:  t.presharedKey[:],
		StaticKeypair: t.staticKey,
	})
	if err != nil {
		panic(err) // Only a pre-shared key of the wrong size fails.
	}
	return state
}

// encodeIntroduction returns the payload of a Noise message. The certificate travels without its link
// key, which the Noise message already carries.
func (t *Table) encodeIntroduction(purpose byte) []byte {
	hello := t.host.BuildHello(purpose)
	if len(hello) > MaxHelloSize {
		panic(fmt.Sprintf("session: hello size %d, limit %d", len(hello), MaxHelloSize))
	}
	beforeKey, afterKey, _ := bytes.Cut(t.config.Certificate.Encode(), t.config.Certificate.LinkKey[:])
	payload := append(make([]byte, 0, maxHandshakeSize), purpose)
	return wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(wire.AppendLengthPrefixed(payload, hello), beforeKey), afterKey)
}

// introduction is the decoded payload of a Noise message.
type introduction struct {
	purpose     byte
	hello       []byte
	certificate *record.Certificate
}

// decodeIntroduction ignores trailing bytes, which are padding or fields of a later version.
func (t *Table) decodeIntroduction(payload, staticKey []byte) (introduction, error) {
	reader := wire.NewReader(payload)
	purpose, hello := reader.Byte(), reader.Bytes(reader.Count(MaxHelloSize))
	beforeKey, afterKey := reader.LengthPrefixed(), reader.LengthPrefixed()
	if err := reader.Err(); err != nil {
		return introduction{}, err
	}
	certificate, err := t.config.DecodeCertificate(slices.Concat(beforeKey, staticKey, afterKey))
	if err != nil {
		return introduction{}, err
	}
	// The remote chooses where its static key is inserted, so the position must be checked.
	if !bytes.Equal(certificate.LinkKey[:], staticKey) {
		return introduction{}, errLinkKeyMismatch
	}
	return introduction{purpose: purpose, hello: bytes.Clone(hello), certificate: certificate}, nil
}

// appendMilliseconds appends duration in whole milliseconds, modulo 65,536.
func appendMilliseconds(encoded []byte, duration time.Duration) []byte {
	return binary.BigEndian.AppendUint16(encoded, uint16(duration.Milliseconds()))
}
