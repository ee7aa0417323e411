package simulator

import (
	"bytes"
	"testing"

	"github.com/flynn/noise"
)

func TestStandInCipherBehavesLikeRealOne(t *testing.T) {
	key, header := [keySize]byte{1, 2, 3}, []byte("header")
	cipher := checksumCipherFunction{}.Cipher(key)
	for _, size := range []int{0, 1, keySize, 1200} {
		plaintext := bytes.Repeat([]byte{7}, size)
		sealed := cipher.Encrypt(nil, 5, header, plaintext)
		if expected := len(noise.CipherChaChaPoly.Cipher(key).Encrypt(nil, 5, header, plaintext)); len(sealed) != expected {
			t.Errorf("%d bytes become %d, expected %d", size, len(sealed), expected)
		}
		altered := bytes.Clone(sealed)
		altered[0] ^= 1
		_, wrongNonce := cipher.Decrypt(nil, 6, header, sealed)
		_, wrongHeader := cipher.Decrypt(nil, 5, nil, sealed)
		_, wrongBytes := cipher.Decrypt(nil, 5, header, altered)
		_, wrongKey := checksumCipherFunction{}.Cipher([keySize]byte{9}).Decrypt(nil, 5, header, sealed)
		if wrongNonce == nil || wrongHeader == nil || wrongBytes == nil || wrongKey == nil {
			t.Errorf("size %d: errors for nonce, header, bytes and key are %v, %v, %v, %v; expected four", size, wrongNonce, wrongHeader, wrongBytes, wrongKey)
		}
		if opened, err := cipher.Decrypt(sealed[:0], 5, header, sealed); err != nil || !bytes.Equal(opened, plaintext) {
			t.Errorf("size %d: decryption in place gives %x, %v", size, opened, err)
		}
	}
}
