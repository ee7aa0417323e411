package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/ssh"
)

// Algorithm tags a public key and its signatures.
type Algorithm uint8

// The signature algorithms. Both use SHA-512 as the SSHSIG message hash, which is ssh-keygen's default.
const (
	AlgorithmEd25519     Algorithm = iota // ssh-ed25519
	AlgorithmSecurityKey                  // sk-ssh-ed25519@openssh.com
)

// PublicKey is the key of an administrator or an enrollment key. Values are comparable.
type PublicKey struct {
	Algorithm   Algorithm
	Point       [32]byte
	Application string // the FIDO application of a security key, usually "ssh:"
}

// securityKeyBlob is the OpenSSH wire format of an sk-ssh-ed25519 public key.
type securityKeyBlob struct {
	Algorithm   string
	Point       []byte
	Application string
}

// NewPublicKey converts an OpenSSH key. It refuses other algorithms and points of small order.
func NewPublicKey(key ssh.PublicKey) (PublicKey, error) {
	converted, err := convertPublicKey(key)
	if err != nil {
		return PublicKey{}, err
	}
	return converted, checkPoint(converted.Point)
}

func convertPublicKey(key ssh.PublicKey) (PublicKey, error) {
	encoded := key.Marshal()
	switch key.Type() {
	case ssh.KeyAlgoED25519:
		var blob struct {
			Algorithm string
			Point     []byte
		}
		if ssh.Unmarshal(encoded, &blob) == nil && len(blob.Point) == ed25519.PublicKeySize {
			return PublicKey{Point: [32]byte(blob.Point)}, nil
		}
	case ssh.KeyAlgoSKED25519:
		var blob securityKeyBlob
		if ssh.Unmarshal(encoded, &blob) == nil && len(blob.Point) == ed25519.PublicKeySize {
			return PublicKey{AlgorithmSecurityKey, [32]byte(blob.Point), blob.Application}, nil
		}
	}
	return PublicKey{}, fmt.Errorf("%w: type %q, expected %s or %s", ErrInvalidKey, key.Type(), ssh.KeyAlgoED25519, ssh.KeyAlgoSKED25519)
}

// ParsePublicKey parses the text of an OpenSSH .pub file.
func ParsePublicKey(text []byte) (PublicKey, error) {
	key, _, _, _, err := ssh.ParseAuthorizedKey(decodeText(text))
	if err != nil {
		return PublicKey{}, fmt.Errorf("%w: expected a line that starts with %s, as in a .pub file: %w", ErrInvalidKey, ssh.KeyAlgoED25519, err)
	}
	return NewPublicKey(key)
}

// checkPoint refuses a key for which anyone could sign, and a second encoding of the same point.
func checkPoint(encoded [32]byte) error {
	point, err := new(edwards25519.Point).SetBytes(encoded[:])
	if err != nil || !bytes.Equal(point.Bytes(), encoded[:]) {
		return fmt.Errorf("%w: %x is not a canonical Ed25519 point", ErrInvalidKey, encoded)
	}
	if point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fmt.Errorf("%w: %x has small order", ErrInvalidKey, encoded)
	}
	return nil
}

// SSH returns the key in the form of the ssh package.
func (k PublicKey) SSH() ssh.PublicKey {
	key, err := ssh.NewPublicKey(ed25519.PublicKey(k.Point[:]))
	if k.Algorithm == AlgorithmSecurityKey {
		key, err = ssh.ParsePublicKey(ssh.Marshal(securityKeyBlob{ssh.KeyAlgoSKED25519, k.Point[:], k.Application}))
	}
	if err != nil {
		panic(fmt.Sprintf("record: ssh refused the 32-byte key %x: %v", k.Point, err))
	}
	return key
}

// String returns the key as in a .pub file, without a comment.
func (k PublicKey) String() string {
	return strings.TrimSpace(string(ssh.MarshalAuthorizedKey(k.SSH())))
}

// Fingerprint returns the fingerprint that ssh-keygen -l prints.
func (k PublicKey) Fingerprint() string { return ssh.FingerprintSHA256(k.SSH()) }

// IssuerID is the short name by which a certificate refers to its enrollment key. It is unique within a chain.
type IssuerID [8]byte

// IssuerID returns the first 8 bytes of the SHA-256 of the key's point.
func (k PublicKey) IssuerID() IssuerID {
	digest := sha256.Sum256(k.Point[:])
	return IssuerID(digest[:])
}

func (k PublicKey) appendTo(encoded []byte) []byte {
	encoded = append(append(encoded, byte(k.Algorithm)), k.Point[:]...)
	if k.Algorithm == AlgorithmSecurityKey {
		encoded = appendField(encoded, k.Application)
	}
	return encoded
}

func (d *decoder) readPublicKey() (key PublicKey) {
	key.Algorithm = Algorithm(d.readByte("key algorithm"))
	if key.Algorithm > AlgorithmSecurityKey {
		d.fail(ErrUnsupported, "key algorithm %d", key.Algorithm)
	}
	d.readInto("public key", key.Point[:])
	if key.Algorithm == AlgorithmSecurityKey {
		key.Application = d.readName("security key application")
	}
	if d.err == nil {
		d.setError(checkPoint(key.Point))
	}
	return key
}
