package session

import (
	"bytes"
	"testing"

	"github.com/flynn/noise"
	"pgregory.net/rapid"
)

func TestKeyAgreementMatchesTheNoiseLibrary(t *testing.T) {
	drawKey := rapid.SliceOfN(rapid.Byte(), keySize, keySize)
	rapid.Check(t, func(t *rapid.T) {
		private, agreement := drawKey.Draw(t, "private"), newX25519(nil)
		pair, _ := agreement.GenerateKeypair(bytes.NewReader(private))
		if expected, _ := noise.DH25519.GenerateKeypair(bytes.NewReader(private)); !bytes.Equal(pair.Public, expected.Public) {
			t.Fatalf("public key %x, expected %x", pair.Public, expected.Public)
		}
		lowOrderKey := make([]byte, keySize)
		lowOrderKey[0], lowOrderKey[keySize-1] = 1, 0x80 // The highest bit is ignored.
		for _, public := range [][]byte{drawKey.Draw(t, "public"), make([]byte, keySize), lowOrderKey, private[1:]} {
			expected, expectedErr := noise.DH25519.DH(private, public)
			if secret, err := agreement.DH(private, public); !bytes.Equal(secret, expected) || (err == nil) != (expectedErr == nil) {
				t.Fatalf("public key %x: secret %x and error %v, expected %x and %v", public, secret, err, expected, expectedErr)
			}
		}
	})
}

func TestWrappedKeyNeedsItsLinkKeyAndItsContext(t *testing.T) {
	f := newTestFleet(t, 0)
	owner, other, key, context := f.addNode(), f.addNode(), [32]byte{1, 2, 3, 4, 5, 6, 7, 8}, []byte("certificate")
	wrapped := owner.WrapKey(key, context)
	if unwrapped, isValid := owner.UnwrapKey(wrapped, context); !isValid || unwrapped != key || bytes.Contains(wrapped, key[:8]) {
		t.Errorf("key %x from %x, expected %x from a ciphertext", unwrapped, wrapped, key)
	}
	_, isValidAtOther := other.UnwrapKey(wrapped, context)
	_, isValidInOtherContext := owner.UnwrapKey(wrapped, context[1:])
	if _, isValidIfTruncated := owner.UnwrapKey(wrapped[1:], context); isValidAtOther || isValidInOtherContext || isValidIfTruncated {
		t.Errorf("valid at another device: %t, in another context: %t, truncated: %t; expected none", isValidAtOther, isValidInOtherContext, isValidIfTruncated)
	}
}
