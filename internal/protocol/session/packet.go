package session

import (
	"crypto/subtle"
	"encoding/binary"
	"hash"
	"math/rand/v2"
	"net/netip"
	"time"

	"golang.org/x/crypto/blake2s"

	"marrowbasin.example/quorumcast/record"
)

// The first byte of a datagram. docs/protocol.md has the layouts.
const (
	typeInitiation = 0x01
	typeResponse   = 0x02
	typeCookie     = 0x03
	typeRefusal    = 0x04
	typeCollision  = 0x05
	typeSignal     = 0x06
	typeKeepAlive  = 0x07
	typeStale      = 0x08
	typeBusy       = 0x09

	// Encrypted packets carry their key epoch in the bits of epochMask.
	typeData            = 0x10
	typeConfirmation    = 0x14
	typeChallenge       = 0x18
	typeChallengeAnswer = 0x1c
	epochMask           = 0x03

	// From minCleartextType on, the first byte is the kind of an unauthenticated message.
	minCleartextType = 0x20
)

const (
	// DataOverhead is the number of bytes that Session.Send adds to a plaintext.
	DataOverhead = dataHeaderSize + tagSize
	// MaxHelloSize limits the result of Host.BuildHello.
	MaxHelloSize = 40
	// MaxSignalSize limits the payload of Table.SendSignal.
	MaxSignalSize = maxHandshakeSize - 1 - macSize
	// MaxCleartextSize limits the body of Session.SendCleartext.
	MaxCleartextSize = 64

	headerSize          = 4 // type and 24-bit session index
	dataHeaderSize      = headerSize + 2
	handshakeHeaderSize = headerSize + 2
	keySize             = 32
	tagSize             = 16
	macSize             = 8
	cookieSize          = 8
	noiseOverhead       = keySize + keySize + tagSize + tagSize // ephemeral key, encrypted static key, payload tag
	maxHandshakeSize    = 528                                   // MTU 576 less IPv6 and UDP headers
	ipOverhead          = 28                                    // IPv4 and UDP headers, for uplink budgets
	indexMask           = 1<<24 - 1

	// A cookie is valid in the period in which it was issued and in the next.
	cookiePeriod = time.Minute
)

func appendHeader(datagram []byte, packetType byte, index uint32) []byte {
	return binary.BigEndian.AppendUint32(datagram, uint32(packetType)<<24|index)
}

func readIndex(datagram []byte) uint32 { return binary.BigEndian.Uint32(datagram) & indexMask }

// IsInitiation reports whether datagram has the type of a handshake initiation. It authenticates nothing.
func IsInitiation(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == typeInitiation }

// IsSignal reports whether datagram is a signal whose payload starts with signalType. It authenticates nothing.
func IsSignal(datagram []byte, signalType byte) bool {
	return len(datagram) > 1 && datagram[0] == typeSignal && datagram[1] == signalType
}

// deriveNetworkKey returns a key that everyone who knows the genesis record can compute.
func deriveNetworkKey(network record.NetworkID, label string) [32]byte {
	return blake2s.Sum256(append([]byte(label), network[:]...))
}

// authenticator computes keyed BLAKE2s-128, truncated to macSize bytes, without allocating.
type authenticator struct {
	hash    hash.Hash
	scratch [32]byte
}

func newAuthenticator(key [32]byte) authenticator {
	keyed, err := blake2s.New128(key[:])
	if err != nil {
		panic(err) // Only an empty or oversized key fails.
	}
	return authenticator{hash: keyed}
}

// computeMAC returns the MAC of binding followed by message. The result is valid until the next call.
func (a *authenticator) computeMAC(binding, message []byte) []byte {
	a.hash.Reset()
	a.hash.Write(binding)
	a.hash.Write(message)
	return a.hash.Sum(a.scratch[:0])[:macSize]
}

func (a *authenticator) appendMAC(datagram, binding []byte) []byte {
	return append(datagram, a.computeMAC(binding, datagram)...)
}

// verifyMAC checks the last macSize bytes of datagram, and returns the bytes before them.
func (a *authenticator) verifyMAC(datagram, binding []byte) (message []byte, valid bool) {
	if len(datagram) <= macSize {
		return nil, false
	}
	message = datagram[:len(datagram)-macSize]
	return message, subtle.ConstantTimeCompare(a.computeMAC(binding, message), datagram[len(message):]) == 1
}

// computeCookie returns the value whose echo proves that the sender receives at address.
func (a *authenticator) computeCookie(now time.Duration, address netip.AddrPort) [cookieSize]byte {
	host := address.Addr().As16()
	input := append(a.scratch[:0], host[:]...)
	input = binary.BigEndian.AppendUint16(input, address.Port())
	input = binary.BigEndian.AppendUint64(input, uint64((now+1<<62)/cookiePeriod)) // The offset keeps negative times in order.
	return [cookieSize]byte(a.computeMAC(nil, input))
}

func (a *authenticator) verifyCookie(now time.Duration, address netip.AddrPort, cookie []byte) bool {
	for _, issuedAt := range [...]time.Duration{now, now - cookiePeriod} {
		if expected := a.computeCookie(issuedAt, address); subtle.ConstantTimeCompare(expected[:], cookie) == 1 {
			return true
		}
	}
	return false
}

// randomReader adapts the injected generator to io.Reader.
type randomReader struct{ random *rand.Rand }

func (r randomReader) Read(buffer []byte) (int, error) {
	r.fillBuffer(buffer)
	return len(buffer), nil
}

func (r randomReader) fillBuffer(buffer []byte) {
	var word [8]byte
	for len(buffer) > 0 {
		binary.LittleEndian.PutUint64(word[:], r.random.Uint64())
		buffer = buffer[copy(buffer, word[:]):]
	}
}
