package record_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

const epoch = credentials.Epoch

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func expectError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error %v, expected %v", err, expected)
	}
}

func generatePayload(size int) []byte {
	payload := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	return payload
}

func verifyEnvelope(chain *record.Chain, encoded []byte, verify record.SignatureVerifier) (*record.VerifiedOrder, error) {
	envelope, err := record.DecodeEnvelope(chain.NetworkID(), encoded)
	if err != nil {
		return nil, err
	}
	return chain.VerifyEnvelope(envelope, verify)
}

func countChecks(checkCount *int) record.SignatureVerifier {
	return func(key ed25519.PublicKey, message, signature []byte) bool {
		*checkCount++
		return ed25519.Verify(key, message, signature)
	}
}

// encodeRotation signs any content with the first three administrators of both generations.
func encodeRotation(outgoing, incoming *credentials.Network, content []byte) []byte {
	return record.EncodeSigned(content,
		incoming.SignContent(record.TypeRotation, content, 0, 1, 2), outgoing.SignContent(record.TypeRotation, content, 0, 1, 2))
}

// copyRotation returns the rotation that started network's generation, in a form that a test may modify.
func copyRotation(network *credentials.Network) *record.Rotation {
	rotation := *network.Chain.Head().Rotation
	rotation.Administrators, rotation.EnrollmentKeys = slices.Clone(rotation.Administrators), slices.Clone(rotation.EnrollmentKeys)
	return &rotation
}

// nonceSigner makes valid Ed25519 signatures with a chosen nonce, as a dishonest administrator can.
type nonceSigner struct {
	credentials.Key
	nonce byte
}

func (s nonceSigner) PublicKey() ssh.PublicKey { return s.Signer.PublicKey() }

func (s nonceSigner) Sign(_ io.Reader, message []byte) (*ssh.Signature, error) {
	hashToScalar := func(parts ...[]byte) *edwards25519.Scalar {
		digest := sha512.Sum512(slices.Concat(parts...))
		return must(edwards25519.NewScalar().SetUniformBytes(digest[:]))
	}
	expanded := sha512.Sum512(s.Private.Seed())
	secret, nonce := must(edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])), hashToScalar([]byte{s.nonce}, message)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(commitment, s.Public.Point[:], message), secret, nonce)
	return &ssh.Signature{Format: ssh.KeyAlgoED25519, Blob: slices.Concat(commitment, response.Bytes())}, nil
}

// softwareSecurityKey signs as a FIDO token does.
type softwareSecurityKey struct {
	credentials.Key
	flags byte
}

func (k softwareSecurityKey) getKey() record.PublicKey {
	return record.PublicKey{Algorithm: record.AlgorithmSecurityKey, Point: k.Public.Point, Application: "ssh:"}
}

func (k softwareSecurityKey) PublicKey() ssh.PublicKey { return k.getKey().SSH() }

func (k softwareSecurityKey) Sign(_ io.Reader, message []byte) (*ssh.Signature, error) {
	application, digest, suffix := sha256.Sum256([]byte("ssh:")), sha256.Sum256(message), []byte{k.flags, 0, 0, 0, 42}
	blob := ed25519.Sign(k.Private, slices.Concat(application[:], suffix, digest[:]))
	return &ssh.Signature{Format: ssh.KeyAlgoSKED25519, Blob: blob, Rest: suffix}, nil
}

// newSecurityKeyChain returns a 1-of-1 chain whose administrator has a security key.
func newSecurityKeyChain() (*record.Chain, softwareSecurityKey) {
	network := credentials.New(1)
	token := softwareSecurityKey{network.NewKey("token", ""), 0x01}
	return must(record.NewChain("tokens", record.Membership{
		Threshold: 1, Administrators: []record.Administrator{{Name: "token", Key: token.getKey()}},
		EnrollmentKeys: network.Chain.Head().EnrollmentKeys,
	})), token
}
