package record

import (
	"fmt"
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
// an order's payload expands, a rotation obeys the chain's rules, key belongs to a generation that signs the record, and the
// incoming generation has signed a rotation before a key that is only in the outgoing one does.
func (c *Chain) CheckSigner(file *File, key PublicKey) error {
	if _, err := c.findSigners(file.NetworkID(), file.Generation()); err != nil {
		return err
	}
	if err := c.checkCurrent(file.Generation()); err != nil {
		return err
	}
	if err := file.CheckPayload(); err != nil {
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
