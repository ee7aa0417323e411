package record

import "fmt"

// Envelope is the wire form of an order: its header and signatures, without an out-of-line body.
// Its signatures have not been checked.
type Envelope struct {
	header     Header
	id         OrderID
	statement  statement
	signatures []IndexedSignature
	encoded    []byte
}

// DecodeEnvelope decodes an envelope of network and computes its ID. It retains encoded.
func DecodeEnvelope(network NetworkID, encoded []byte) (*Envelope, error) {
	d := decoder{remaining: encoded}
	envelope := &Envelope{encoded: encoded, statement: statement{TypeOrder, network, d.readField("header", MaxSignedSize)}}
	if d.err == nil {
		d.setError(envelope.header.decode(envelope.statement.content))
	}
	envelope.signatures = d.readIndexedSignatures()
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("decode order: %w", err)
	}
	envelope.id = OrderID(envelope.statement.computeID())
	return envelope, nil
}

// ID returns the order ID, which does not depend on the signatures.
func (e *Envelope) ID() OrderID { return e.id }

// Header returns the decoded header.
func (e *Envelope) Header() *Header { return &e.header }

// Signatures returns the signatures in wire order.
func (e *Envelope) Signatures() []IndexedSignature { return e.signatures }

// Encode returns the bytes from which the envelope was decoded.
func (e *Envelope) Encode() []byte { return e.encoded }

// VerifiedOrder is an order whose signatures met its generation's threshold.
// Only a Chain returns a non-zero value.
type VerifiedOrder struct {
	envelope *Envelope
	signers  *Generation
}

// ID returns the order ID.
func (o *VerifiedOrder) ID() OrderID { return o.envelope.id }

// Header returns the signed header.
func (o *VerifiedOrder) Header() *Header { return &o.envelope.header }

// Encode returns the encoded envelope.
func (o *VerifiedOrder) Encode() []byte { return o.envelope.encoded }

// Envelope returns the envelope that was verified.
func (o *VerifiedOrder) Envelope() *Envelope { return o.envelope }

// VerifyPayload returns ErrPayloadMismatch unless payload is the whole payload that was signed.
func (o *VerifiedOrder) VerifyPayload(payload []byte) error { return o.Header().verifyPayload(payload) }

// VerifyEnvelope checks that the envelope has exactly the threshold of valid signatures from the
// generation that its header names. If that generation is superseded, the caller must also check its seal.
func (c *Chain) VerifyEnvelope(envelope *Envelope, verify SignatureVerifier) (*VerifiedOrder, error) {
	generation, err := c.findSigners(envelope.statement.network, envelope.header.Generation)
	if err == nil {
		err = generation.verifySignatures(envelope.statement, envelope.signatures, verify)
	}
	if err != nil {
		return nil, fmt.Errorf("verify order %s: %w", envelope.id, err)
	}
	return &VerifiedOrder{envelope, generation}, nil
}

// ContainsSigners reports whether the generation that signed order is in c. It is not if the order was
// verified on another branch.
func (c *Chain) ContainsSigners(order *VerifiedOrder) bool {
	return c.Contains(order.signers.Number, order.signers.Hash)
}

// ListSigners returns the administrators that the envelope's signatures name, without verifying them.
func (c *Chain) ListSigners(envelope *Envelope) (signers []Administrator) {
	generation := c.At(envelope.header.Generation)
	for _, signature := range envelope.signatures {
		if generation != nil && signature.SignerIndex < len(generation.Administrators) {
			signers = append(signers, generation.Administrators[signature.SignerIndex])
		}
	}
	return signers
}
