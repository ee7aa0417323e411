package session

import (
	"crypto/cipher"
	"encoding/binary"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
)

// chaChaPoly computes the same as noise.CipherChaChaPoly, which allocates a nonce for each packet.
// All ciphers of a Table share its nonce buffer.
type chaChaPoly struct {
	nonce [chacha20poly1305.NonceSize]byte
}

func (*chaChaPoly) CipherName() string { return noise.CipherChaChaPoly.CipherName() }

func (c *chaChaPoly) Cipher(key [keySize]byte) noise.Cipher {
	aead, _ := chacha20poly1305.New(key[:]) // The only error is another key size.
	return chaChaPolyCipher{aead, c}
}

func (c *chaChaPoly) encodeNonce(number uint64) []byte {
	binary.LittleEndian.PutUint64(c.nonce[4:], number)
	return c.nonce[:]
}

type chaChaPolyCipher struct {
	aead   cipher.AEAD
	shared *chaChaPoly
}

func (c chaChaPolyCipher) Encrypt(output []byte, number uint64, associatedData, plaintext []byte) []byte {
	return c.aead.Seal(output, c.shared.encodeNonce(number), plaintext, associatedData)
}

func (c chaChaPolyCipher) Decrypt(output []byte, number uint64, associatedData, ciphertext []byte) ([]byte, error) {
	return c.aead.Open(output, c.shared.encodeNonce(number), ciphertext, associatedData)
}
