package survey

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// receiptDomain separates the signature of a receipt from every other use of a device key.
	receiptDomain = "quorumcast survey receipt 1\x00"
	// EarlierPeriod is the span of issue times, before the surveyed order, that a receipt also covers.
	EarlierPeriod = 24 * time.Hour
	// maxReasonSize is the length to which the reason of a failure is cut.
	maxReasonSize = 120
	// maxReceiptSize leaves room for the fields of later versions.
	maxReceiptSize = 320
	stateMask      = 3
)

var errInvalidReceipt = errors.New("the receipt is not signed by this device for this order and survey")

// State is what a device states about the surveyed order. Of two receipts, the higher state prevails.
type State uint8

// The values are part of the wire format.
const (
	StateMissing State = iota
	StateStored
	StateApplied
	StateFailed
)

// Alarms is a set of conditions at a device.
type Alarms uint8

// The values are part of the wire format.
const (
	// AlarmFork means that the device has seen two branches of the chain.
	AlarmFork Alarms = 4 << iota
	// AlarmUnsealed means that the device holds an order that missed the seal of a rotation.
	AlarmUnsealed
	// AlarmDisk means that the device's latest write failed.
	AlarmDisk
)

// Earlier summarizes the orders on a device's disk that were issued in the EarlierPeriod before the surveyed one.
type Earlier struct {
	Count    uint32
	Checksum uint32
}

// Receipt is a device's signed statement for one survey.
type Receipt struct {
	State      State
	Alarms     Alarms
	Generation uint32
	// HeadPrefix is the start of the hash of the device's chain head.
	HeadPrefix [8]byte
	// Earlier is zero for StateMissing, and Reason is empty except for StateFailed.
	Earlier Earlier
	Reason  string
	// Encoded is the statement and its signature.
	Encoded []byte
}

// ContradictsChain reports whether the device's head is of a generation that chain has, with another hash.
func (r *Receipt) ContradictsChain(chain *record.Chain) bool {
	if r.Generation > chain.Generation() {
		return false
	}
	return r.Generation == 0 || [8]byte(chain.At(r.Generation).Hash[:]) != r.HeadPrefix
}

// Challenge is what a receipt's signature binds besides its own fields.
type Challenge struct {
	Network record.NetworkID
	Nonce   uint64
	OrderID record.OrderID
}

// buildMessage binds only a prefix of the ID for StateMissing, since that is all that such a device knows.
func (c Challenge) buildMessage(state State, statement []byte) []byte {
	if state == StateMissing {
		clear(c.OrderID[8:])
	}
	return slices.Concat([]byte(receiptDomain), c.Network[:], encodeNonce(c.Nonce), c.OrderID[:], statement)
}

// Sign returns the encoding of receipt, with the signature of key.
func (c Challenge) Sign(receipt Receipt, key ed25519.PrivateKey) []byte {
	statement := binary.AppendUvarint([]byte{byte(receipt.State) | byte(receipt.Alarms)}, uint64(receipt.Generation))
	statement = binary.AppendUvarint(append(statement, receipt.HeadPrefix[:]...), uint64(receipt.Earlier.Count))
	statement = binary.BigEndian.AppendUint32(statement, receipt.Earlier.Checksum)
	if receipt.State == StateFailed {
		reason := strings.ToValidUTF8(receipt.Reason[:min(len(receipt.Reason), maxReasonSize)], "")
		statement = wire.AppendLengthPrefixed(statement, []byte(reason))
	}
	return slices.Concat(statement, ed25519.Sign(key, c.buildMessage(receipt.State, statement)))
}

// Verify decodes a receipt of the device with key. The result retains encoded.
func (c Challenge) Verify(encoded []byte, key record.DeviceKey, verify record.SignatureVerifier) (*Receipt, error) {
	if len(encoded) <= ed25519.SignatureSize || len(encoded) > maxReceiptSize {
		return nil, errInvalidReceipt
	}
	statement, signature := splitSignature(encoded)
	reader := wire.NewReader(statement)
	receipt := &Receipt{State: getState(encoded), Alarms: Alarms(reader.Byte() &^ stateMask), Encoded: encoded}
	receipt.Generation = uint32(reader.Count(math.MaxInt32))
	copy(receipt.HeadPrefix[:], reader.Bytes(len(receipt.HeadPrefix)))
	receipt.Earlier = Earlier{Count: uint32(reader.Count(math.MaxInt32)), Checksum: reader.Uint32()}
	if receipt.State == StateFailed {
		receipt.Reason = string(reader.LengthPrefixed())
	}
	if reader.Err() != nil || !verify(key[:], c.buildMessage(receipt.State, statement), signature) {
		return nil, errInvalidReceipt
	}
	return receipt, nil
}

// getState returns the state that an unverified receipt claims.
func getState(encoded []byte) State {
	return State(wire.NewReader(encoded).Byte() & stateMask)
}

// signReceipt returns this device's receipt for the order whose ID starts with prefix.
func (s *Surveyor) signReceipt(nonce, prefix uint64) []byte {
	chain := s.config.OrderSet.Chain()
	head := chain.HeadHash()
	challenge := Challenge{Network: chain.NetworkID(), Nonce: nonce}
	binary.BigEndian.PutUint64(challenge.OrderID[:], prefix)
	receipt := Receipt{Generation: chain.Generation(), HeadPrefix: [8]byte(head[:])}
	if id, isFound := s.config.OrderSet.FindByPrefix(prefix); isFound && s.config.OrderSet.IsDurable(id) {
		challenge.OrderID, receipt.State, receipt.Earlier = id, StateStored, SummarizeEarlier(s.config.OrderSet, id)
		if s.config.FindResult != nil {
			receipt.State, receipt.Reason = s.config.FindResult(id)
		}
	}
	receipt.Alarms = s.config.GetAlarms()
	return challenge.Sign(receipt, s.config.DeviceKey)
}

// SummarizeEarlier returns what a receipt states about the orders before id, which orders must hold.
func SummarizeEarlier(orders *orderset.OrderSet, id record.OrderID) Earlier {
	entry, _ := orders.Index().Find(id)
	keys := orderset.Range{From: orderset.Key{IssuedAt: entry.IssuedAt - EarlierPeriod.Milliseconds()}, To: entry.Key()}
	summary := orders.Index().Summarize(keys)
	if orders.UnwrittenCount() > 0 {
		for earlier := range orders.Index().Descending(keys) {
			if !orders.IsDurable(earlier.ID) {
				summary.Remove(&earlier.ID)
			}
		}
	}
	return Earlier{Count: uint32(summary.Count), Checksum: summary.Checksum()}
}
