package record

import (
	"fmt"
	"slices"
	"time"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"
)

// CheckIssueTime returns ErrIssuedInFuture if the issue time is more than MaxClockSkew after now.
// Signing tools call it, so that one wrong clock cannot move the fleet's retention window.
func (f *File) CheckIssueTime(now time.Time) error {
	if issuedAt := time.UnixMilli(f.IssuedAt()); issuedAt.After(now.Add(MaxClockSkew)) {
		return fmt.Errorf("%w: issued_at is %s, this clock shows %s, limit %s ahead; correct the wrong clock",
			ErrIssuedInFuture, issuedAt.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339), MaxClockSkew)
	}
	return nil
}

// CheckSigner reports whether key may sign file now: the record is of the chain's current generation,
// a rotation obeys the chain's rules, key belongs to a generation that signs the record, and the
// incoming generation has signed a rotation before a key that is only in the outgoing one does.
func (c *Chain) CheckSigner(file *File, key PublicKey) error {
	if _, err := c.findSigners(file.NetworkID(), file.Generation()); err != nil {
		return err
	}
	if err := c.checkCurrent(file.Generation()); err != nil {
		return err
	}
	rotation := file.rotation
	if rotation != nil {
		if err := c.checkSuccessor(rotation); err != nil {
			return err
		}
		if rotation.FindAdministrator(key) >= 0 {
			return nil
		}
	}
	if c.head.FindAdministrator(key) < 0 {
		return fmt.Errorf("%w: key %s is not in generation %d", ErrUnknownSigner, key.Fingerprint(), c.head.Number)
	}
	if rotation != nil {
		if incoming := file.countSignatures(rotation.Number, &rotation.Membership); !incoming.IsMet() {
			return fmt.Errorf("%w: generation %d has %d of %d signatures; sign with the new keys, then with the old ones",
				ErrSigningOrder, rotation.Number, len(incoming.Signed), incoming.Threshold)
		}
	}
	return nil
}

// Sign adds the signature of signer, if CheckSigner permits it. Signing twice leaves one signature.
func (f *File) Sign(chain *Chain, signer ssh.Signer) error {
	key, err := NewPublicKey(signer.PublicKey())
	if err != nil {
		return err
	}
	if err := chain.CheckSigner(f, key); err != nil {
		return err
	}
	signature, err := SignContent(f.Type(), f.NetworkID(), f.statement.content, signer)
	if err != nil {
		return err
	}
	return f.AddSignature(signature)
}

// ParseSignature parses the .sig file that ssh-keygen -Y sign writes for a record of recordType.
func ParseSignature(recordType Type, text []byte) (Signature, error) {
	blocks, err := decodeArmor(text, "SSH")
	if err != nil {
		return Signature{}, err
	}
	if len(blocks) > 1 {
		return Signature{}, fmt.Errorf("%w: the text holds %d signatures, expected 1", ErrArmor, len(blocks))
	}
	signature, err := sshsig.ParseSignature(blocks[0].data)
	if err != nil {
		return Signature{}, fmt.Errorf("%w: not an SSHSIG signature: %w", ErrInvalidSignature, err)
	}
	return convertSignature(recordType, signature)
}

// AddSignature adds signature if it is valid for its own key, and replaces any earlier one of that key.
// Whether the key is an administrator's is for Chain.CheckSigner to say.
func (f *File) AddSignature(signature Signature) error {
	if err := checkPoint(signature.Key.Point); err != nil {
		return err
	}
	if !f.IsValidSignature(signature) {
		return newSignatureError(signature.Key.Fingerprint())
	}
	if index := f.findSignature(signature.Key); index >= 0 {
		f.signatures[index] = signature
		return nil
	}
	if len(f.signatures) == maxFileSignatureCount {
		return fmt.Errorf("%w: more than %d signatures", ErrMalformed, maxFileSignatureCount)
	}
	f.signatures = append(f.signatures, signature)
	return nil
}

// IsValidSignature reports whether signature's own key made it for this record.
func (f *File) IsValidSignature(signature Signature) bool {
	return f.statement.buildSignedData().isSignedBy(&signature.Key, signature.Value, nil)
}

// Merge adds the signatures of other, which must hold the same record. On an error, f is unchanged.
func (f *File) Merge(other *File) error {
	if f.ID() != other.ID() {
		return fmt.Errorf("%w: %s %s and %s %s", ErrDifferentRecord, f.Type(), f.ID(), other.Type(), other.ID())
	}
	merged := f.WithSignatures(f.signatures...)
	for _, signature := range other.signatures {
		if err := merged.AddSignature(signature); err != nil {
			return err
		}
	}
	f.signatures = merged.signatures
	return nil
}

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
