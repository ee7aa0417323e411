package session

import (
	"bytes"
	"encoding/hex"
	"strings"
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
		for _, public := range [][]byte{drawKey.Draw(t, "public"), private[1:]} {
			expected, expectedErr := noise.DH25519.DH(private, public)
			if secret, err := agreement.DH(private, public); !bytes.Equal(secret, expected) || (err == nil) != (expectedErr == nil) {
				t.Fatalf("public key %x: secret %x and error %v, expected %x and %v", public, secret, err, expected, expectedErr)
			}
		}
	})
}

// The last two encodings are those of 0 and 1 plus the field's prime. The highest bit of each is ignored.
func TestKeyAgreementRefusesEveryKeyOfLowOrder(t *testing.T) {
	zeros, ones := strings.Repeat("00", keySize-1), strings.Repeat("ff", keySize-2)+"7f"
	for _, encoded := range []string{
		"00" + zeros, "01" + zeros, "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157", "ec" + ones, "ed" + ones, "ee" + ones,
	} {
		for _, highestBit := range []byte{0, 0x80} {
			public, _ := hex.DecodeString(encoded)
			public[keySize-1] |= highestBit
			if secret, err := newX25519(nil).DH(bytes.Repeat([]byte{7}, keySize), public); err == nil {
				t.Errorf("public key %x: secret %x, expected an error", public, secret)
			}
		}
	}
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
