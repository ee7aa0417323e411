package record

import (
	"fmt"
	"slices"
)

// Quorum reports who in one generation has signed a file.
type Quorum struct {
	Generation uint32
	Threshold  int
	// Signed have a valid signature in the file, and Missing do not.
	Signed, Missing []Administrator
}

// IsMet reports whether enough administrators have signed.
func (q Quorum) IsMet() bool { return len(q.Signed) >= q.Threshold }

// ListQuorums returns one Quorum for each generation that must sign file: for a rotation, the incoming one first.
func (c *Chain) ListQuorums(file *File) ([]Quorum, error) {
	generation, err := c.findSigners(file.NetworkID(), file.Generation())
	if err != nil {
		return nil, err
	}
	var quorums []Quorum
	if rotation := file.rotation; rotation != nil {
		quorums = append(quorums, file.countSignatures(rotation.Number, &rotation.Membership))
	}
	return append(quorums, file.countSignatures(generation.Number, &generation.Membership)), nil
}

func (f *File) countSignatures(number uint32, membership *Membership) Quorum {
	quorum := Quorum{Generation: number, Threshold: membership.Threshold}
	for _, administrator := range membership.Administrators {
		if index := f.findSignature(administrator.Key); index >= 0 && f.IsValidSignature(f.signatures[index]) {
			quorum.Signed = append(quorum.Signed, administrator)
		} else {
			quorum.Missing = append(quorum.Missing, administrator)
		}
	}
	return quorum
}

// selectSignatures returns the first Threshold valid signatures, by signer index. If there are too
// few, the error names the most specific cause.
func (f *File) selectSignatures(membership *Membership, verify SignatureVerifier) (selected []IndexedSignature, err error) {
	data := f.statement.buildSignedData()
	for signerIndex := range membership.Administrators {
		administrator := &membership.Administrators[signerIndex]
		index := f.findSignature(administrator.Key)
		if index < 0 {
			continue
		}
		if !data.isSignedBy(&administrator.Key, f.signatures[index].Value, verify) {
			err = newSignatureError(administrator.Name)
			continue
		}
		if selected = append(selected, IndexedSignature{signerIndex, f.signatures[index].Value}); len(selected) == membership.Threshold {
			return selected, nil
		}
	}
	if err != nil {
		return nil, err
	}
	err = membership.newThresholdError(len(selected))
	foreign := slices.IndexFunc(f.signatures, func(signature Signature) bool { return membership.FindAdministrator(signature.Key) < 0 })
	if foreign >= 0 && f.rotation == nil {
		err = fmt.Errorf("%w; %w: key %s", err, ErrUnknownSigner, f.signatures[foreign].Key.Fingerprint())
	}
	return nil, err
}

// VerifyFile checks the file against the generation that it names, and returns its wire form: the input
// of DecodeEnvelope, Extend or DecodeAmendment. It does not check that the generation is still current.
func (c *Chain) VerifyFile(file *File, verify SignatureVerifier) ([]byte, error) {
	encoded, err := c.encodeWireForm(file, verify)
	if err != nil {
		return nil, fmt.Errorf("verify %s %s: %w", file.Type(), file.ID(), err)
	}
	return encoded, nil
}

func (c *Chain) encodeWireForm(file *File, verify SignatureVerifier) ([]byte, error) {
	generation, err := c.findSigners(file.NetworkID(), file.Generation())
	if err != nil {
		return nil, err
	}
	if file.rotation != nil {
		return c.encodeRotation(file, generation, verify)
	}
	signatures, err := file.selectSignatures(&generation.Membership, verify)
	if err != nil {
		return nil, err
	}
	encoded := EncodeSigned(file.statement.content, signatures)
	if file.amendment != nil {
		encoded = append([]byte{byte(file.Type())}, encoded...)
	}
	return encoded, nil
}

func (c *Chain) encodeRotation(file *File, parent *Generation, verify SignatureVerifier) ([]byte, error) {
	if parent != c.head {
		c = c.Truncate(parent.Number)
	}
	if err := c.checkSuccessor(file.rotation); err != nil {
		return nil, err
	}
	incoming, err := file.selectSignatures(&file.rotation.Membership, verify)
	if err != nil {
		return nil, fmt.Errorf("incoming generation: %w", err)
	}
	outgoing, err := file.selectSignatures(&parent.Membership, verify)
	if err != nil {
		return nil, fmt.Errorf("outgoing generation: %w", err)
	}
	return EncodeSigned(file.statement.content, incoming, outgoing), nil
}

// VerifyOrderFile is VerifyFile for an order, with the result that VerifyEnvelope would give.
func (c *Chain) VerifyOrderFile(file *File, verify SignatureVerifier) (*VerifiedOrder, error) {
	if file.header == nil {
		return nil, fmt.Errorf("%w: the record is a %s, expected an order", ErrMalformed, file.Type())
	}
	encoded, err := c.VerifyFile(file, verify)
	if err != nil {
		return nil, err
	}
	envelope, err := DecodeEnvelope(c.network, encoded)
	if err != nil {
		return nil, err
	}
	return &VerifiedOrder{envelope, c.At(envelope.header.Generation)}, nil
}
