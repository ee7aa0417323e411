package peer

import (
	"crypto/ed25519"
	"crypto/sha256"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
)

// TestMain collects garbage less often. That saves a quarter of the CPU time, which on two cores is close to the timeout of go test.
func TestMain(m *testing.M) {
	debug.SetGCPercent(600)
	m.Run()
}

// validSignatures has the digest of each input that verifyMemoized has accepted.
var validSignatures sync.Map

// verifyMemoized is ed25519.Verify, which would take a third of the CPU time, since every peer checks the same signatures.
func verifyMemoized(key ed25519.PublicKey, message, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize { // The concatenation would be ambiguous.
		return ed25519.Verify(key, message, signature)
	}
	digest := sha256.Sum256(slices.Concat(key, signature, message))
	if _, isValid := validSignatures.Load(digest); isValid {
		return true
	}
	isValid := ed25519.Verify(key, message, signature)
	if isValid {
		validSignatures.Store(digest, nil)
	}
	return isValid
}
