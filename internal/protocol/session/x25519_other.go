//go:build !amd64

package session

import (
	"crypto/ecdh"
	"crypto/subtle"
	"io"

	"github.com/flynn/noise"
)

// x25519 computes the same function as noise.DH25519, which imports the private key anew for every
// key agreement. Each import multiplies the base point, so keeping imported keys nearly halves the cost.
type x25519 struct {
	staticPrivate     []byte
	static, ephemeral importedKey
}

type importedKey struct {
	private []byte
	key     *ecdh.PrivateKey
}

func newX25519(staticPrivate []byte) *x25519 { return &x25519{staticPrivate: staticPrivate} }

func (*x25519) DHLen() int { return keySize }

func (*x25519) DHName() string { return "25519" }

func (x *x25519) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	private := make([]byte, keySize)
	if _, err := io.ReadFull(random, private); err != nil {
		return noise.DHKey{}, err
	}
	key, err := x.importKey(private)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private, Public: key.PublicKey().Bytes()}, nil
}

func (x *x25519) DH(private, public []byte) ([]byte, error) {
	key, err := x.importKey(private)
	if err != nil {
		return nil, err
	}
	remote, err := ecdh.X25519().NewPublicKey(public)
	if err != nil {
		return nil, err
	}
	return key.ECDH(remote)
}

func (x *x25519) importKey(private []byte) (*ecdh.PrivateKey, error) {
	cached := &x.ephemeral
	if subtle.ConstantTimeCompare(private, x.staticPrivate) == 1 {
		cached = &x.static
	}
	if subtle.ConstantTimeCompare(private, cached.private) != 1 {
		key, err := ecdh.X25519().NewPrivateKey(private)
		if err != nil {
			return nil, err
		}
		*cached = importedKey{private: private, key: key}
	}
	return cached.key, nil
}

// clearEphemeral drops the last ephemeral key, which could otherwise help to recover its session's first keys.
func (x *x25519) clearEphemeral() { x.ephemeral = importedKey{} }
