package session

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"marrowbasin.example/quorumcast/record"
)

// DeriveSharedKey returns a key that only this device and remote can compute, and that differs for each context.
// It takes one key agreement, of the two static keys, which no handshake combines.
func (t *Table) DeriveSharedKey(remote *record.Certificate, context []byte) ([32]byte, error) {
	secret, err := t.config.CipherSuite.DH(t.staticKey.Private, remote.LinkKey[:])
	if err != nil {
		return [32]byte{}, fmt.Errorf("agree on a key with device %q: %w", remote.Name, err)
	}
	key, err := hkdf.Key(sha256.New, secret, t.config.Network[:], "quorumcast shared key 1\x00"+string(context), keySize)
	return [32]byte(key), err
}

// WrapKey encrypts a result of DeriveSharedKey for the disk. context must determine key, since the nonce is constant.
func (t *Table) WrapKey(key [32]byte, context []byte) []byte {
	return t.newWrapCipher(context).Seal(nil, make([]byte, chacha20poly1305.NonceSize), key[:], nil)
}

// UnwrapKey is the inverse of WrapKey. It fails for another context or link key, and takes no public-key operation.
func (t *Table) UnwrapKey(wrapped, context []byte) (key [32]byte, isValid bool) {
	plaintext, err := t.newWrapCipher(context).Open(nil, make([]byte, chacha20poly1305.NonceSize), wrapped, nil)
	return key, err == nil && copy(key[:], plaintext) == len(key)
}

func (t *Table) newWrapCipher(context []byte) cipher.AEAD {
	// Both calls fail only for another key size.
	key, _ := hkdf.Key(sha256.New, t.staticKey.Private, t.config.Network[:], "quorumcast wrap key 1\x00"+string(context), keySize)
	aead, _ := chacha20poly1305.New(key)
	return aead
}

// EphemeralKey is an X25519 key pair that is never stored.
type EphemeralKey struct {
	Public  [keySize]byte
	private []byte
}

// GenerateEphemeralKey takes one public-key operation.
func (t *Table) GenerateEphemeralKey() *EphemeralKey {
	pair, _ := t.config.CipherSuite.GenerateKeypair(t.keySource) // keySource never fails, and any 32 bytes are a private key.
	return &EphemeralKey{Public: [keySize]byte(pair.Public), private: pair.Private}
}

// MixLocalEphemeralKey combines sharedKey with the agreement of ephemeral and the link key of remote, like the token es of Noise.
// A copy of this device's static key does not give the result. It takes one key agreement.
func (t *Table) MixLocalEphemeralKey(sharedKey [32]byte, ephemeral *EphemeralKey, remote *record.Certificate) ([32]byte, error) {
	return t.mixKey(sharedKey, ephemeral.private, remote.LinkKey, ephemeral.Public)
}

// MixRemoteEphemeralKey returns the result of the remote's MixLocalEphemeralKey. It takes one key agreement.
func (t *Table) MixRemoteEphemeralKey(sharedKey, ephemeralPublic [32]byte) ([32]byte, error) {
	return t.mixKey(sharedKey, t.staticKey.Private, ephemeralPublic, ephemeralPublic)
}

func (t *Table) mixKey(sharedKey [32]byte, private []byte, remotePublic, ephemeralPublic [32]byte) ([32]byte, error) {
	secret, err := t.config.CipherSuite.DH(private, remotePublic[:])
	if err != nil {
		return [32]byte{}, fmt.Errorf("agree on a key with public key %x: %w", remotePublic, err)
	}
	key, err := hkdf.Key(sha256.New, secret, sharedKey[:], "quorumcast answer key 1\x00"+string(ephemeralPublic[:]), keySize)
	return [32]byte(key), err
}
