package session

import (
	"encoding/binary"
	"math"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// A sender replaces its key after either limit, so a stolen key does not decrypt earlier epochs.
	rekeyInterval    = 10 * time.Minute
	rekeyPacketCount = 1 << 20
	// maxEpochAdvance is the number of key replacements that a receiver follows in one step.
	maxEpochAdvance = 2

	confirmationSize = 3 // round trip and reply flag
	challengeSize    = DataOverhead + cookieSize
	// maxChallengeCredit limits the received bytes that a session saves up for address challenges.
	maxChallengeCredit = 4 * challengeSize
	// maxReboundCopyCount limits the packets that an unproven port of the proven host gets for each packet from it.
	maxReboundCopyCount = 6
)

type sessionState uint8

const (
	stateDialing sessionState = iota // the initiator awaits a response
	statePending                     // the responder awaits the first encrypted packet
	stateEstablished
	stateClosed
)

// Session is an encrypted channel to one enrolled device. It lasts until Close: it has no idle timeout.
type Session struct {
	// Owner is for the Host.
	Owner any

	table       *Table
	handshake   *handshake
	certificate *record.Certificate
	remoteHello []byte
	address     netip.AddrPort
	token       uint64
	roundTrip   time.Duration

	sendCipher, receiveCipher noise.Cipher
	nextPacketNumber          uint64
	rekeyAt                   time.Duration
	receivedAtRekey           uint64 // window.next at the last rekey
	window                    replayWindow

	index                   uint32
	state                   sessionState
	purpose                 byte
	sendEpoch, receiveEpoch byte
	challengeCredit         uint8
	initiator               bool
	isSuspended             bool // see SetSuspended
	isMoving                bool // the newest packet came from another address, which is not yet proven
	// reboundPort is the unproven port from which the remote's host last sent. It gets copies of the next reboundCopyCount packets.
	reboundPort      uint16
	reboundCopyCount uint8
}

// Certificate returns the remote's authorized certificate, which must not be modified.
func (s *Session) Certificate() *record.Certificate { return s.certificate }

// Address returns the remote's most recently proven address, to which all data goes.
func (s *Session) Address() netip.AddrPort { return s.address }

// IsInitiator reports whether this end dialed.
func (s *Session) IsInitiator() bool { return s.initiator }

// Purpose returns the initiator's DialRequest.Purpose.
func (s *Session) Purpose() byte { return s.purpose }

// Token returns DialRequest.Token at the initiator, and 0 at the responder.
func (s *Session) Token() uint64 { return s.token }

// DialedAt returns the time of Table.Dial. It is valid only at the initiator, during Host.HandleEstablished.
func (s *Session) DialedAt() time.Duration { return s.handshake.startedAt }

// RemoteHello returns the result of the remote's Host.BuildHello.
func (s *Session) RemoteHello() []byte { return s.remoteHello }

// HandshakeRoundTrip returns the round trip that the handshake measured, from 1 ms to 15 s.
func (s *Session) HandshakeRoundTrip() time.Duration { return s.roundTrip }

// Send encrypts plaintext into one datagram, and returns its packet number. After Close it sends nothing.
func (s *Session) Send(now time.Duration, plaintext []byte) (packetNumber uint64) {
	if packetNumber = s.sendEncrypted(now, s.address, typeData, plaintext); !s.isSuspended {
		s.copyToReboundPort()
	}
	return packetNumber
}

// SetSuspended sets whether the session omits every packet that needs a nonce. It still receives packets.
func (s *Session) SetSuspended(isSuspended bool) { s.isSuspended = isSuspended }

// IsSuspended returns the latest argument of SetSuspended.
func (s *Session) IsSuspended() bool { return s.isSuspended }

// copyToReboundPort repeats the last datagram.
func (s *Session) copyToReboundPort() {
	if s.reboundCopyCount > 0 && s.state == stateEstablished {
		s.reboundCopyCount--
		s.table.sendDatagram(netip.AddrPortFrom(s.address.Addr(), s.reboundPort), s.table.buffer)
	}
}

// noteSourcePort follows a NAT that has given the remote a new port, until an authenticated packet moves the session there.
func (s *Session) noteSourcePort(from netip.AddrPort) {
	if s.reboundCopyCount = 0; from != s.address && from.Addr() == s.address.Addr() {
		s.reboundPort, s.reboundCopyCount = from.Port(), maxReboundCopyCount
	}
}

// NextPacketNumber returns the number of the next packet. Every packet sent so far has a lower one.
func (s *Session) NextPacketNumber() uint64 { return s.nextPacketNumber }

// SendKeepAlive sends headerSize unauthenticated bytes, which refresh NAT mappings.
func (s *Session) SendKeepAlive() { s.sendHint(typeKeepAlive, nil) }

// SendCleartext sends an unauthenticated message. kind must be at least minCleartextType.
func (s *Session) SendCleartext(kind wire.Kind, body []byte) { s.sendHint(byte(kind), body) }

func (s *Session) sendHint(packetType byte, body []byte) {
	if s.state == stateEstablished {
		s.table.sendDatagram(s.address, append(appendHeader(s.table.buffer[:0], packetType, s.index), body...))
		s.copyToReboundPort()
	}
}

// Close forgets the session without telling the remote. It is idempotent and causes no callback.
func (s *Session) Close() {
	t := s.table
	switch s.state {
	case stateClosed:
		return
	case stateDialing:
		t.removeDial(s)
	case statePending:
		t.pendingCount--
	}
	t.freeHandshake(s)
	delete(t.sessions, s.index)
	s.state, s.sendCipher, s.receiveCipher = stateClosed, nil, nil
}

func (s *Session) installKeys(now time.Duration, send, receive *noise.CipherState) {
	s.sendCipher, s.receiveCipher, s.rekeyAt = send.Cipher(), receive.Cipher(), now+rekeyInterval
	s.table.keyAgreement.clearEphemeral()
}

// deriveNextCipher is the REKEY function of the Noise specification.
func (t *Table) deriveNextCipher(cipher noise.Cipher) noise.Cipher {
	return t.config.CipherSuite.Cipher([keySize]byte(cipher.Encrypt(nil, math.MaxUint64, nil, make([]byte, keySize))))
}

func (s *Session) sendEncrypted(now time.Duration, to netip.AddrPort, packetType byte, plaintext []byte) uint64 {
	t, packetNumber := s.table, s.nextPacketNumber
	s.nextPacketNumber++
	if s.state != stateEstablished || s.isSuspended {
		return packetNumber
	}
	if now >= s.rekeyAt || s.nextPacketNumber%rekeyPacketCount == 0 {
		// Rekeying pauses while the remote is silent, so that lost packets cannot leave it too many epochs behind.
		if s.window.next != s.receivedAtRekey {
			s.sendCipher, s.sendEpoch = t.deriveNextCipher(s.sendCipher), (s.sendEpoch+1)&epochMask
			s.rekeyAt, s.receivedAtRekey = now+rekeyInterval, s.window.next
		}
	}
	header := binary.BigEndian.AppendUint16(appendHeader(t.buffer[:0], packetType|s.sendEpoch, s.index), uint16(packetNumber))
	t.sendDatagram(to, s.sendCipher.Encrypt(header, packetNumber, header, plaintext))
	return packetNumber
}

func (s *Session) sendConfirmation(now time.Duration, needsReply bool) {
	body := append(appendMilliseconds(make([]byte, 0, confirmationSize), s.roundTrip), 0)
	if needsReply {
		body[confirmationSize-1] = 1
	}
	s.sendEncrypted(now, s.address, typeConfirmation, body)
}

// decryptPacket decrypts datagram in place. The session changes only if the packet is authentic.
func (s *Session) decryptPacket(packetNumber uint64, datagram []byte) (plaintext []byte, valid bool) {
	epoch := datagram[0] & epochMask
	advance := (epoch - s.receiveEpoch) & epochMask
	if advance > maxEpochAdvance {
		return nil, false
	}
	cipher := s.receiveCipher
	for range advance {
		cipher = s.table.deriveNextCipher(cipher)
	}
	ciphertext := datagram[dataHeaderSize:]
	plaintext, err := cipher.Decrypt(ciphertext[:0], packetNumber, datagram[:dataHeaderSize], ciphertext)
	if err != nil {
		return nil, false
	}
	s.receiveCipher, s.receiveEpoch = cipher, epoch
	s.window.markReceived(packetNumber)
	return plaintext, true
}

func (t *Table) handleEncrypted(now time.Duration, from netip.AddrPort, datagram []byte) {
	if len(datagram) < DataOverhead || datagram[0]&0xf0 != typeData {
		t.countDrop(now, &t.counters.Invalid)
		return
	}
	s := t.sessions[readIndex(datagram)]
	if s == nil || s.state == stateDialing {
		t.countDrop(now, &t.counters.UnknownSession)
		t.sendStale(now, from, readIndex(datagram))
		return
	}
	packetNumber := s.window.expandNumber(binary.BigEndian.Uint16(datagram[headerSize:]))
	if !s.window.isFresh(packetNumber) {
		t.countDrop(now, &t.counters.Replayed)
		return
	}
	plaintext, valid := s.decryptPacket(packetNumber, datagram)
	if !valid {
		t.countDrop(now, &t.counters.Invalid)
		if from != s.address { // The index may have been reused since a restart.
			t.sendStale(now, from, s.index)
		}
		return
	}
	packetType := datagram[0] &^ epochMask
	isConfirmation := packetType == typeConfirmation && len(plaintext) >= confirmationSize
	if s.state == statePending {
		var reportedRoundTrip time.Duration
		if isConfirmation {
			reportedRoundTrip = time.Duration(binary.BigEndian.Uint16(plaintext)) * time.Millisecond
		}
		if t.acceptPending(now, s, reportedRoundTrip); s.state == stateClosed {
			return
		}
	}
	t.freeHandshake(s)
	s.challengeCredit = uint8(min(int(s.challengeCredit)+len(datagram), maxChallengeCredit))
	s.followAddress(now, from, packetNumber, packetType, plaintext)
	switch {
	case packetType == typeData:
		t.host.HandlePlaintext(now, s, packetNumber, plaintext)
	case packetType == typeChallenge && len(plaintext) == cookieSize:
		s.sendEncrypted(now, s.address, typeChallengeAnswer, plaintext)
	case isConfirmation && plaintext[confirmationSize-1] == 1:
		s.sendConfirmation(now, false)
	}
}

// followAddress moves the session to from at once if only the port has changed, and otherwise once that address has echoed its cookie. Until then, it gets
// only challenges, and never more bytes than the session received. The remote's own retransmissions
// repeat the exchange if a packet is lost, because its acknowledgments still go to the old address.
func (s *Session) followAddress(now time.Duration, from netip.AddrPort, packetNumber uint64, packetType byte, plaintext []byte) {
	t := s.table
	if packetNumber+1 != s.window.next {
		return // A reordered packet says nothing about the current address.
	}
	if from.Addr() == s.address.Addr() || packetType == typeChallengeAnswer && t.cookieMAC.verifyCookie(now, from, plaintext) {
		s.address = from
	}
	s.isMoving = from != s.address
	s.noteSourcePort(from)
	// Only data and confirmations cause a challenge: otherwise two ends could exchange challenges and answers forever.
	if s.isMoving && packetType <= typeConfirmation && s.challengeCredit >= challengeSize {
		s.challengeCredit -= challengeSize
		cookie := t.cookieMAC.computeCookie(now, from)
		s.sendEncrypted(now, from, typeChallenge, cookie[:])
	}
}
