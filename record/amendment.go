package record

import "fmt"

// Amendment is the signed content of a revocation or a seal supplement. It is in force during its own
// generation, and the next rotation carries its list over.
type Amendment struct {
	Generation uint32
	IssuedAt   int64 // Unix time in milliseconds
	Reason     string
	// RevokedDevices is set in a revocation: devices whose certificates are no longer accepted.
	RevokedDevices []DeviceKey
	// AdoptedOrders is set in a supplement: orders of earlier generations that missed their seal.
	AdoptedOrders []OrderID
	Extensions    []Extension
}

// NewRevocationFile returns an unsigned revocation of the chain's current generation.
func NewRevocationFile(chain *Chain, issuedAt int64, reason string, devices []DeviceKey) (*File, error) {
	return newAmendmentFile(TypeRevocation, chain, issuedAt, reason, appendValues(nil, devices))
}

// NewSupplementFile returns an unsigned seal supplement of the chain's current generation.
func NewSupplementFile(chain *Chain, issuedAt int64, reason string, orders []OrderID) (*File, error) {
	return newAmendmentFile(TypeSupplement, chain, issuedAt, reason, appendValues(nil, orders))
}

func newAmendmentFile(recordType Type, chain *Chain, issuedAt int64, reason string, encodedList []byte) (*File, error) {
	content := appendVarint(appendVarint([]byte{formatVersion}, chain.head.Number), issuedAt)
	content = appendExtensions(append(appendField(content, reason), encodedList...), nil)
	file, err := newFile(statement{recordType, chain.network, content}, nil)
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", recordType, err)
	}
	return file, nil
}

func decodeAmendment(recordType Type, content []byte) (*Amendment, error) {
	d := newContentDecoder(content)
	a := &Amendment{Generation: d.readGeneration(), IssuedAt: d.readTimestamp("issued_at"), Reason: d.readText("reason", MaxReasonSize)}
	switch recordType {
	case TypeRevocation:
		a.RevokedDevices = readValues[DeviceKey](&d, "device count")
	case TypeSupplement:
		a.AdoptedOrders = readValues[OrderID](&d, "order count")
	default:
		d.fail(ErrUnsupported, "amendment of %s", recordType)
	}
	if len(a.RevokedDevices)+len(a.AdoptedOrders) == 0 {
		d.fail(ErrMalformed, "the %s lists nothing", recordType)
	}
	a.Extensions = d.readExtensions()
	return a, d.finish()
}

// SignedAmendment is the wire form of a revocation or supplement. Its signatures have not been checked.
type SignedAmendment struct {
	*Amendment
	statement  statement
	signatures []IndexedSignature
	encoded    []byte
}

// DecodeAmendment decodes the wire form of an amendment of network, which starts with its Type. It retains encoded.
func DecodeAmendment(network NetworkID, encoded []byte) (*SignedAmendment, error) {
	d := newSignedDecoder(encoded)
	signed := &SignedAmendment{encoded: encoded, statement: statement{Type(d.readByte("type")), network, d.readField("content", MaxSignedSize)}}
	if d.err == nil {
		var err error
		signed.Amendment, err = decodeAmendment(signed.statement.recordType, signed.statement.content)
		d.setError(err)
	}
	signed.signatures = d.readIndexedSignatures()
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("decode amendment: %w", err)
	}
	return signed, nil
}

// ID returns the record's ID, which does not depend on the signatures.
func (a *SignedAmendment) ID() Hash { return a.statement.computeID() }

// Encode returns the bytes from which the amendment was decoded.
func (a *SignedAmendment) Encode() []byte { return a.encoded }

// VerifyAmendment checks that the current generation signed amendment. An amendment of an earlier
// generation gets ErrSuperseded, because removed keys could have signed it.
func (c *Chain) VerifyAmendment(amendment *SignedAmendment, verify SignatureVerifier) error {
	generation, err := c.findSigners(amendment.statement.network, amendment.Generation)
	if err == nil {
		err = c.checkCurrent(amendment.Generation)
	}
	if err == nil {
		err = generation.verifySignatures(amendment.statement, amendment.signatures, verify)
	}
	if err != nil {
		return fmt.Errorf("verify %s %s: %w", amendment.statement.recordType, amendment.ID(), err)
	}
	return nil
}
