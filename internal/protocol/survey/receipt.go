package survey

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// receiptDomain separates the signature of a receipt from every other use of a device key.
	receiptDomain = "quorumcast survey receipt 2\x00"
	// EarlierPeriod is the span of issue times, before the newest surveyed order, that a receipt also covers.
	EarlierPeriod = 24 * time.Hour
	// maxVersionSize is the length to which the program's version is cut.
	maxVersionSize = 48
	// baseReceiptSize holds everything but the runs of the results, with room for the fields of later versions.
	baseReceiptSize = 448
)

// ErrInvalidReceipt is the error of every failed verification.
var ErrInvalidReceipt = errors.New("the receipt is not signed by this device for this order and survey")

func computeMaxReceiptSize(orderCount int) int { return baseReceiptSize + maxRunSize*orderCount }

// Alarms is a set of conditions at a device.
type Alarms uint32

// The values are part of the wire format, which has room for more.
const (
	// AlarmFork means that the device has seen two branches of the chain.
	AlarmFork Alarms = 1 << iota
	// AlarmUnsealed means that the device holds an order that missed the seal of a rotation.
	AlarmUnsealed
	// AlarmDisk means that the device's latest write failed.
	AlarmDisk
	// AlarmRecovering means that the device has lost its log, and has not finished its recovery.
	AlarmRecovering
	// AlarmSuccessorOverdue means that a surveyed order has a successor whose body should have arrived by now.
	AlarmSuccessorOverdue
	// AlarmCloned means that another device uses the same key.
	AlarmCloned
	// AlarmNotCurrent means that the device has no recent checkpoint of a witness, so it may lack newer orders.
	AlarmNotCurrent
)

// Features is a set of capabilities of a device's program. Its version does not reveal them, since any build can name itself.
type Features uint32

const (
	// FeatureRanks means that the device compares orders by record.Rank instead of by issue time, and accepts tombstones.
	FeatureRanks Features = 1 << iota
	// featureHeads means that Receipt.Heads follows.
	featureHeads
	// featureFaults means that the result of Receipt.encodeFaults follows. Only the encoding has it.
	featureFaults
	// FeatureEffects means that the device tells StateUncertain from StateSkipped.
	FeatureEffects
)

// Earlier summarizes the orders on a device's disk that were issued in the EarlierPeriod before the newest surveyed one.
type Earlier struct {
	Count    uint32
	Checksum uint32
}

// revision orders the receipts of one process of a device. States do not: a failed order can be applied later.
type revision struct {
	process uint16 // random
	number  uint32
}

func readRevision(reader *wire.Reader) revision {
	return revision{reader.Uint16(), uint32(reader.Uvarint())}
}

// getRevision returns the revision that an unverified receipt claims.
func getRevision(encoded []byte) revision { return readRevision(wire.NewReader(encoded)) }

// supersedes is also true across a restart, where the order is unknown. Both receipts are then of the same survey.
func (r revision) supersedes(other revision) bool {
	return r.process != other.process || r.number > other.number
}

// IsSignedAfter reports whether one process of a device has signed both receipts, and the first one later.
func IsSignedAfter(first, second []byte) bool {
	a, b := getRevision(first), getRevision(second)
	return a.process == b.process && a.number > b.number
}

// Receipt is a device's signed statement for one survey.
type Receipt struct {
	revision   revision
	Results    Results
	Alarms     Alarms
	Generation uint32
	// HeadPrefix is the start of the hash of the device's chain head.
	HeadPrefix [8]byte
	// Earlier is zero if an order is missing.
	Earlier Earlier
	// Version is that of the device's program.
	Version  string
	Features Features
	// Heads is nil except in a state survey, and there too if the device's release lacks them.
	Heads *Heads
	// unsettledID is one of the unsettled heads, or zero. Only the signer has it.
	unsettledID record.OrderID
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

func (r *Receipt) encodeStatement() []byte {
	statement := binary.AppendUvarint(binary.BigEndian.AppendUint16(nil, r.revision.process), uint64(r.revision.number))
	statement = binary.AppendUvarint(binary.AppendUvarint(statement, uint64(r.Alarms)), uint64(r.Generation))
	statement = binary.AppendUvarint(append(statement, r.HeadPrefix[:]...), uint64(r.Earlier.Count))
	statement = binary.BigEndian.AppendUint32(statement, r.Earlier.Checksum)
	statement = r.Results.append(wire.AppendLengthPrefixed(statement, []byte(truncateText(r.Version, maxVersionSize))))
	features, faults := r.Features, r.encodeFaults()
	if faults != nil {
		features |= featureFaults
	}
	if statement = binary.AppendUvarint(statement, uint64(features)); r.Heads != nil {
		statement = r.Heads.append(statement)
	}
	return append(statement, faults...)
}

// fitsLimit reports whether a receipt for one order is short enough with any revision.
func (r *Receipt) fitsLimit() bool {
	return len(r.encodeStatement())+binary.MaxVarintLen32+ed25519.SignatureSize <= computeMaxReceiptSize(1)
}

// DecodeReceipt retains encoded, and checks no signature.
func DecodeReceipt(encoded []byte, orderCount int) (*Receipt, error) {
	if len(encoded) <= ed25519.SignatureSize || len(encoded) > computeMaxReceiptSize(orderCount) {
		return nil, ErrInvalidReceipt
	}
	statement, _ := splitSignature(encoded)
	reader := wire.NewReader(statement)
	receipt := &Receipt{revision: readRevision(reader), Alarms: Alarms(reader.Uvarint()), Generation: uint32(reader.Count(math.MaxInt32)), Encoded: encoded}
	copy(receipt.HeadPrefix[:], reader.Bytes(len(receipt.HeadPrefix)))
	receipt.Earlier = Earlier{Count: uint32(reader.Count(math.MaxInt32)), Checksum: reader.Uint32()}
	receipt.Version = string(reader.Bytes(reader.Count(maxVersionSize)))
	if receipt.Results = readResults(reader, orderCount); reader.Len() > 0 {
		receipt.Features = Features(reader.Uvarint())
	}
	receipt.Results.interpretSkips(receipt.Features)
	if receipt.Features&featureHeads != 0 {
		receipt.Heads = readHeads(reader)
		receipt.Heads.Results.interpretSkips(receipt.Features)
	}
	if receipt.Features&featureFaults != 0 {
		receipt.Features &^= featureFaults
		receipt.readFaults(reader)
	}
	return receipt, reader.Err()
}

// Challenge is what a receipt's signature binds besides its own fields.
type Challenge struct {
	Network record.NetworkID
	Nonce   uint64
	Orders  Selection
}

// buildMessage binds only the prefixes of the IDs if an order is missing, since that is all that such a device knows.
func (c *Challenge) buildMessage(results Results, statement []byte) []byte {
	digest := c.Orders.idDigest
	if results.Contains(StateMissing) {
		digest = c.Orders.prefixDigest
	}
	return slices.Concat([]byte(receiptDomain), c.Network[:], encodeNonce(c.Nonce), digest[:], statement)
}

// Sign returns the encoding of receipt, with the signature of key.
func (c *Challenge) Sign(receipt *Receipt, key ed25519.PrivateKey) []byte {
	statement := receipt.encodeStatement()
	return slices.Concat(statement, ed25519.Sign(key, c.buildMessage(receipt.Results, statement)))
}

// Verify decodes a receipt of the device with key. The result retains encoded.
func (c *Challenge) Verify(encoded []byte, key record.DeviceKey, verify record.SignatureVerifier) (*Receipt, error) {
	receipt, err := DecodeReceipt(encoded, len(c.Orders.prefixes))
	if err != nil {
		return nil, ErrInvalidReceipt
	}
	if statement, signature := splitSignature(encoded); !verify(key[:], c.buildMessage(receipt.Results, statement), signature) {
		return nil, ErrInvalidReceipt
	}
	return receipt, nil
}
