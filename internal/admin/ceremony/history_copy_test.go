package ceremony

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
)

// The copies are on two machines, so they share no account's history.
func TestCopyOfAKeyFileRefusesASecondSuccessor(t *testing.T) {
	genesis := credentials.New(1)
	_, first := genesis.Rotate(credentials.RotationOptions{})
	_, second := genesis.Rotate(credentials.RotationOptions{Branch: "competing"})
	writeKeyCopy := func() Histories {
		path := filepath.Join(t.TempDir(), "ana.pub")
		expectError(t, os.WriteFile(path, ssh.MarshalAuthorizedKey(genesis.Administrators[0].Signer.PublicKey()), 0o600), nil)
		return Histories{LocateHistory(path), History(filepath.Join(t.TempDir(), "account.json"))}
	}
	original, copied := writeKeyCopy(), writeKeyCopy()
	expectError(t, original[1].Create(), nil)
	expectError(t, original.CheckKnown(first), nil)
	expectError(t, original.Add(first, nil), nil)
	expectError(t, copied.CheckKnown(second), ErrUnknownHistory)
	expectError(t, copied[0].Create(), nil) // The history was copied before the first signature.
	expectError(t, copied.CheckKnown(second), ErrUnknownHistory)
}
