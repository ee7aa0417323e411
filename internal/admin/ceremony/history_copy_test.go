package ceremony

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/crypto/ssh"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

// The copies are on two machines, so they share no account's history.
func TestCopyOfAKeyFileRefusesASecondSuccessor(t *testing.T) {
	genesis := credentials.New(1)
	_, first := genesis.Rotate(credentials.RotationOptions{})
	_, second := genesis.Rotate(credentials.RotationOptions{Branch: "competing"})
	writeKeyCopy := func() History {
		path := filepath.Join(t.TempDir(), "ana.pub")
		expectError(t, os.WriteFile(path, ssh.MarshalAuthorizedKey(genesis.Administrators[0].Signer.PublicKey()), 0o600), nil)
		return LocateHistory(path)
	}
	expectError(t, writeKeyCopy().Add(first), nil)
	var violation error
	if writeKeyCopy().Check(second) == nil {
		violation = errors.New("the key may sign a second successor")
	}
	knownbug.ExpectFailure(t, "T24", violation)
}
