package cell

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// The formats of what a listener sends, and of the answers to its joins.

const (
	// typeRequest is the first byte of each request. No packet of a session starts with it.
	typeRequest       = 0x21
	requestHeaderSize = 9
	requestKeyContext = "cell request\x00"
	// typicalRequestSize is that of a join without missing orders.
	typicalRequestSize = requestHeaderSize + tagSize + 28

	// maxAnswerCount answers fit one packet, since maxAnswerField limits their varints to two bytes.
	maxAnswerCount = 32
	maxAnswerField = 1<<14 - 1
)

// IsRequest reports whether datagram has the type of a listener's request. It authenticates nothing.
func IsRequest(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == typeRequest }

// request carries a message of KindJoin or KindRepair without a link.
type request struct {
	// packetTag is that of join.
	packetTag uint64
	kind      wire.Kind
	body      []byte
}

// getCertificateTag differs between two certificates of one device, which may have other targets.
func getCertificateTag(certificate *record.Certificate) uint64 {
	return wire.NewReader(certificate.Signature).Uint64()
}

func isSameCertificate(a, b *record.Certificate) bool { return slices.Equal(a.Signature, b.Signature) }

// newRequestCipher returns the cipher for the requests between this device and remote, which no other station knows.
func newRequestCipher(endpoint *link.Endpoint, remote *record.Certificate, key cellKey) (*subtle.AESSIV, error) {
	shared, err := endpoint.Sessions().DeriveSharedKey(remote, append([]byte(requestKeyContext), key[:]...))
	return cellKey(shared).newCipher(), err
}

func (r *request) seal(certificateTag uint64, cipher *subtle.AESSIV) []byte {
	cleartext := binary.BigEndian.AppendUint64([]byte{typeRequest}, certificateTag)
	plaintext := append(append(binary.BigEndian.AppendUint64(nil, r.packetTag), byte(r.kind)), r.body...)
	ciphertext, _ := cipher.EncryptDeterministically(plaintext, cleartext) // It fails only for a length that overflows int.
	return append(cleartext, ciphertext...)
}

// readRequestSender returns the certificateTag of a packet, and whether that has the size of a request.
func readRequestSender(packet []byte) (certificateTag uint64, isValid bool) {
	if len(packet) <= requestHeaderSize+tagSize || len(packet) > maxPacketSize {
		return 0, false
	}
	return binary.BigEndian.Uint64(packet[1:]), true
}

// openRequest takes a packet that has passed readRequestSender.
func openRequest(cipher *subtle.AESSIV, packet []byte) (r request, isValid bool) {
	plaintext, err := cipher.DecryptDeterministically(packet[requestHeaderSize:], packet[:requestHeaderSize])
	reader := wire.NewReader(plaintext)
	r = request{reader.Uint64(), wire.Kind(reader.Byte()), reader.Rest()}
	return r, err == nil && reader.Err() == nil
}

// listenerJoin is the join of a listener.
type listenerJoin struct {
	// firstNumber is the first block that the sender collects for its answer. It is math.MaxUint32 if it only asks for a replay.
	firstNumber     uint32
	nonce           uint64
	completeUntil   int64
	missingPrefixes []uint64
}

// encode puts the nonce in place of the packetTag of a join, which the request has.
func (j *listenerJoin) encode() []byte {
	return append(binary.BigEndian.AppendUint32(nil, j.firstNumber), join{j.nonce, j.completeUntil, j.missingPrefixes}.encode()...)
}

func decodeListenerJoin(body []byte) (j listenerJoin, err error) {
	reader := wire.NewReader(body)
	j.firstNumber = reader.Uint32()
	decoded, err := decodeJoin(reader.Rest())
	j.nonce, j.completeUntil, j.missingPrefixes = decoded.packetTag, decoded.completeUntil, decoded.missingPrefixes
	return j, err
}

// answer replaces the welcome of a listener. Its nonce shows that the broadcast is no recording.
type answer struct {
	nonce uint64
	// distance leads from the frame's nextNumber back to the first block that the listener needs.
	distance  uint32
	dialDelay time.Duration
}

// answerList is the body of KindAnswers. Its head and wallTime replace those that a link would bring.
type answerList struct {
	head []byte
	// wallTime is the lower end of the base's known time in Unix milliseconds, or 0.
	wallTime int64
	answers  []answer
}

func (l *answerList) encode() []byte {
	encoded := binary.AppendUvarint(wire.AppendLengthPrefixed(nil, l.head), uint64(l.wallTime))
	for _, a := range l.answers {
		encoded = binary.AppendUvarint(binary.BigEndian.AppendUint64(encoded, a.nonce), uint64(a.distance))
		encoded = binary.AppendUvarint(encoded, uint64(min(a.dialDelay.Round(time.Second)/time.Second, maxAnswerField)))
	}
	return encoded
}

func decodeAnswerList(body []byte) (answerList, error) {
	reader := wire.NewReader(body)
	l := answerList{head: reader.LengthPrefixed(), wallTime: int64(min(reader.Uvarint(), math.MaxInt64))}
	for reader.Len() > 0 {
		l.answers = append(l.answers, answer{
			reader.Uint64(), uint32(reader.Count(maxAnswerField)), time.Duration(reader.Count(maxAnswerField)) * time.Second,
		})
	}
	return l, reader.Err()
}
