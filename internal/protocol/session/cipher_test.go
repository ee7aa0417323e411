package session

import (
	"bytes"
	"testing"

	"github.com/flynn/noise"
	"pgregory.net/rapid"
)

// Two peers with the same wrong nonce layout would still connect, so only a reference can show a difference from Noise.
func TestCipherMatchesTheNoiseLibrary(t *testing.T) {
	shared := &chaChaPoly{}
	rapid.Check(t, func(t *rapid.T) {
		key := [keySize]byte(rapid.SliceOfN(rapid.Byte(), keySize, keySize).Draw(t, "key"))
		nonce := rapid.Uint64().Draw(t, "nonce")
		associatedData, plaintext := rapid.SliceOf(rapid.Byte()).Draw(t, "associatedData"), rapid.SliceOf(rapid.Byte()).Draw(t, "plaintext")
		expected := noise.CipherChaChaPoly.Cipher(key).Encrypt(nil, nonce, associatedData, plaintext)
		if ciphertext := shared.Cipher(key).Encrypt(nil, nonce, associatedData, plaintext); !bytes.Equal(ciphertext, expected) {
			t.Fatalf("ciphertext %x, expected %x", ciphertext, expected)
		}
		if decrypted, err := shared.Cipher(key).Decrypt(nil, nonce, associatedData, expected); err != nil || !bytes.Equal(decrypted, plaintext) {
			t.Fatalf("plaintext %x, error %v, expected %x", decrypted, err, plaintext)
		}
	})
}
