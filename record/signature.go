package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/hiddeco/sshsig"
	"golang.org/x/crypto/ssh"
)

// SignatureVerifier checks one Ed25519 signature. A nil value means ed25519.Verify.
// Callers inject one to count, memoize or charge for the work; it is called once for each signature.
type SignatureVerifier func(key ed25519.PublicKey, message, signature []byte) bool

const (
	// securityKeySuffixSize is the size of the flags byte and the counter that follow a security key's signature.
	securityKeySuffixSize = 5
	userPresenceFlag      = 0x01
	signerIndexBits       = 5
)

// Signature is a signature with its public key, as a File holds it.
type Signature struct {
	Key PublicKey
	// Value is the Ed25519 signature; for a security key, its flags and counter follow.
	Value []byte
}

// IndexedSignature is a signature in the wire form, which names the signer by its index in the generation.
type IndexedSignature struct {
	SignerIndex int
	Value       []byte
}

func getSignatureSize(algorithm Algorithm) int {
	if algorithm == AlgorithmSecurityKey {
		return ed25519.SignatureSize + securityKeySuffixSize
	}
	return ed25519.SignatureSize
}

// SignContent signs encoded content without examining it. Tools call File.Sign, which checks the record first.
func SignContent(recordType Type, network NetworkID, content []byte, signer ssh.Signer) (Signature, error) {
	message := statement{recordType, network, content}.appendTo(nil)
	signature, err := sshsig.Sign(bytes.NewReader(message), signer, sshsig.HashSHA512, recordType.Namespace())
	if err != nil {
		return Signature{}, fmt.Errorf("sign %s: %w", recordType, err)
	}
	return convertSignature(recordType, signature)
}

func convertSignature(recordType Type, signature *sshsig.Signature) (Signature, error) {
	key, err := convertPublicKey(signature.PublicKey)
	value := slices.Concat(signature.Signature.Blob, signature.Signature.Rest)
	switch {
	case err != nil:
	case signature.Namespace != recordType.Namespace():
		err = fmt.Errorf("%w: namespace %q, expected %q", ErrInvalidSignature, signature.Namespace, recordType.Namespace())
	case signature.HashAlgorithm != sshsig.HashSHA512:
		err = fmt.Errorf("%w: hash algorithm %q, expected %q", ErrInvalidSignature, signature.HashAlgorithm, sshsig.HashSHA512)
	case signature.Signature.Format != signature.PublicKey.Type() || len(value) != getSignatureSize(key.Algorithm):
		err = fmt.Errorf("%w: format %q with %d bytes for a key of type %q", ErrInvalidSignature, signature.Signature.Format, len(value), signature.PublicKey.Type())
	case key.Algorithm == AlgorithmSecurityKey && value[ed25519.SignatureSize]&userPresenceFlag == 0:
		err = fmt.Errorf("%w: the security key signed without confirming user presence", ErrInvalidSignature)
	}
	return Signature{key, value}, err
}

// Armor returns the signature as a .sig file for ssh-keygen -Y verify.
func (s Signature) Armor(recordType Type) []byte {
	key := s.Key.SSH()
	return sshsig.Armor(&sshsig.Signature{
		Version: 1, PublicKey: key, Namespace: recordType.Namespace(), HashAlgorithm: sshsig.HashSHA512,
		Signature: &ssh.Signature{Format: key.Type(), Blob: s.Value[:ed25519.SignatureSize], Rest: s.Value[ed25519.SignatureSize:]},
	})
}

// signedData is the byte string that SSHSIG passes to the signature algorithm (OpenSSH's PROTOCOL.sshsig).
// It is built here, not by the sshsig library, so that the Ed25519 check can be injected.
type signedData []byte

func (s statement) buildSignedData() signedData {
	digest := sha512.Sum512(s.appendTo(make([]byte, 0, statementBufferSize)))
	data := append(make([]byte, 0, 128), "SSHSIG"...)
	for _, field := range [...]string{s.recordType.Namespace(), "", string(sshsig.HashSHA512), string(digest[:])} {
		data = append(binary.BigEndian.AppendUint32(data, uint32(len(field))), field...)
	}
	return data
}

func (data signedData) isSignedBy(key *PublicKey, value []byte, verify SignatureVerifier) bool {
	if len(value) != getSignatureSize(key.Algorithm) {
		return false
	}
	message, suffix := []byte(data), value[ed25519.SignatureSize:]
	if key.Algorithm == AlgorithmSecurityKey { // OpenSSH's PROTOCOL.u2f
		if suffix[0]&userPresenceFlag == 0 {
			return false
		}
		application, digest := sha256.Sum256([]byte(key.Application)), sha256.Sum256(data)
		message = slices.Concat(application[:], suffix, digest[:])
	}
	if verify == nil {
		verify = ed25519.Verify
	}
	return verify(key.Point[:], message, value[:ed25519.SignatureSize])
}

// EncodeSigned returns the wire form of a record without examining it. A rotation has two signature
// lists, the incoming generation's first; other records have one.
func EncodeSigned(content []byte, signatureLists ...[]IndexedSignature) []byte {
	encoded := appendField(nil, content)
	for _, signatures := range signatureLists {
		encoded = appendVarint(encoded, len(signatures))
		for _, signature := range signatures {
			encoded = signature.appendTo(encoded)
		}
	}
	return encoded
}

func (s IndexedSignature) appendTo(encoded []byte) []byte {
	algorithm := encodeFlag(len(s.Value) > ed25519.SignatureSize, byte(AlgorithmSecurityKey))
	return append(append(encoded, algorithm<<signerIndexBits|byte(s.SignerIndex)), s.Value...)
}

func (d *decoder) readIndexedSignature() IndexedSignature {
	tag := d.readByte("signature tag")
	algorithm := Algorithm(tag >> signerIndexBits)
	if algorithm > AlgorithmSecurityKey {
		d.fail(ErrUnsupported, "signature algorithm %d", algorithm)
	}
	return IndexedSignature{int(tag & (1<<signerIndexBits - 1)), d.readBytes("signature", getSignatureSize(algorithm))}
}

func (d *decoder) readIndexedSignatures() []IndexedSignature {
	return readList(d, "signature count", MaxAdministratorCount, d.readIndexedSignature)
}

// verifySignatures checks a wire-form list: its structure first, then each signature until one fails.
func (m *Membership) verifySignatures(signed statement, signatures []IndexedSignature, verify SignatureVerifier) error {
	for i, signature := range signatures {
		switch {
		case signature.SignerIndex >= len(m.Administrators):
			return fmt.Errorf("%w: signer index %d, administrator count %d", ErrUnknownSigner, signature.SignerIndex, len(m.Administrators))
		case slices.ContainsFunc(signatures[:i], func(earlier IndexedSignature) bool { return earlier.SignerIndex == signature.SignerIndex }):
			return fmt.Errorf("%w: %q", ErrRepeatedSigner, m.Administrators[signature.SignerIndex].Name)
		case i > 0 && signature.SignerIndex < signatures[i-1].SignerIndex:
			return fmt.Errorf("%w: signer indexes are not ascending", ErrMalformed)
		}
	}
	if len(signatures) < m.Threshold {
		return m.newThresholdError(len(signatures))
	}
	if len(signatures) > m.Threshold {
		return fmt.Errorf("%w: signature count %d, expected exactly %d", ErrMalformed, len(signatures), m.Threshold)
	}
	data := signed.buildSignedData()
	for _, signature := range signatures {
		if administrator := &m.Administrators[signature.SignerIndex]; !data.isSignedBy(&administrator.Key, signature.Value, verify) {
			return newSignatureError(administrator.Name)
		}
	}
	return nil
}

func (m *Membership) newThresholdError(signatureCount int) error {
	return fmt.Errorf("%w: signature count %d, threshold %d", ErrBelowThreshold, signatureCount, m.Threshold)
}

func newSignatureError(signer string) error {
	return fmt.Errorf("%w by %q: the record was modified after signing, or the signature is forged", ErrInvalidSignature, signer)
}
