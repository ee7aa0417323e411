package session

import (
	"errors"
	"io"

	circl "github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
)

// x25519 computes the same function as noise.DH25519. CIRCL's assembly takes two thirds of the time of the standard library
// for a key agreement, and under half for a new key. On other processors it has none, and is the slower one.
type x25519 struct{}

func newX25519([]byte) *x25519 { return &x25519{} }

func (*x25519) DHLen() int { return keySize }

func (*x25519) DHName() string { return "25519" }

func (*x25519) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private, public circl.Key
	if _, err := io.ReadFull(random, private[:]); err != nil {
		return noise.DHKey{}, err
	}
	circl.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

func (*x25519) DH(private, public []byte) ([]byte, error) {
	var secret circl.Key
	if len(private) != keySize || len(public) != keySize || !circl.Shared(&secret, (*circl.Key)(private), (*circl.Key)(public)) {
		return nil, errors.New("X25519 key has a wrong size or a low order")
	}
	return secret[:], nil
}

func (*x25519) clearEphemeral() {}
