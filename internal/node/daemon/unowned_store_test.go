package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/knownbug"
)

func TestStoreThatNamesNoOwnerStartsARecoveryForAnotherDevice(t *testing.T) {
	t.Parallel()
	unit := enrollPeer(t, 1)
	unit.start().stop()
	requireSuccess(t, os.Remove(filepath.Join(unit.Directory.StorePath(), "state", "owner.state"))) // The second release wrote none.
	identity, err := unit.Directory.LoadIdentity()
	requireSuccess(t, err)
	template := *identity.Certificate
	template.Serial = 2
	certificate, err := network.Chain.IssueCertificate(template, network.EnrollmentKey.Signer)
	requireSuccess(t, err)
	requireSuccess(t, os.WriteFile(unit.Directory.CertificatePath(), certificate.Armor(), 0o600))
	var violation error
	if unit.start().Store().IsNeverRun() {
		violation = errors.New("the store is in the epoch of the other device, expected a new one")
	}
	knownbug.ExpectFailure(t, "U4", violation)
}
