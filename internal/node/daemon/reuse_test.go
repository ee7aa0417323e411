package daemon

import (
	"errors"
	"os"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/node/store"
)

// Regression: a unit that became another station's spare kept its epoch or its never-run marker, and repeated that station's commands.
func TestInstallingAnotherIdentityStartsARecovery(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hasRun, keepsCertificate bool
		serial                   uint32
	}{
		"same station":        {true, true, 1},
		"used unit":           {true, true, 2},
		"unused unit":         {false, true, 2},
		"deleted certificate": {true, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			unit := enrollPeer(t, 1)
			if test.hasRun {
				unit.start().stop()
			}
			identity, err := unit.Directory.LoadIdentity()
			requireSuccess(t, err)
			if !test.keepsCertificate {
				requireSuccess(t, os.Remove(unit.Directory.CertificatePath()))
			}
			template := *identity.Certificate
			template.Serial, template.Groups = test.serial, []string{"intakes"}
			certificate, err := network.Chain.IssueCertificate(template, network.EnrollmentKey.Signer)
			requireSuccess(t, err)
			requireSuccess(t, unit.Directory.Install(datadir.Identity{DeviceKey: identity.DeviceKey, Certificate: certificate, Chain: network.Chain}, nil))
			if isNeverRun, expected := unit.start().Store().IsNeverRun(), test.serial == 1; isNeverRun != expected {
				t.Errorf("the store is in the epoch of its first enrollment: %t, expected %t", isNeverRun, expected)
			}
		})
	}
}

// Regression: only an installation at a stopped daemon ended the epoch.
func TestStoreOfAnotherDeviceStartsARecovery(t *testing.T) {
	t.Parallel()
	unit := enrollPeer(t, 1)
	running := unit.start()
	identity, err := unit.Directory.LoadIdentity()
	requireSuccess(t, err)
	template := *identity.Certificate
	template.Serial = 2
	certificate, err := network.Chain.IssueCertificate(template, network.EnrollmentKey.Signer)
	requireSuccess(t, err)
	err = unit.Directory.Install(datadir.Identity{DeviceKey: identity.DeviceKey, Certificate: certificate, Chain: network.Chain}, nil)
	if !errors.Is(err, store.ErrLocked) {
		t.Errorf("installation at a running daemon: error %v, expected %v", err, store.ErrLocked)
	}
	running.stop()
	requireSuccess(t, os.WriteFile(unit.Directory.CertificatePath(), certificate.Armor(), 0o600))
	if unit.start().Store().IsNeverRun() {
		t.Error("the store is in the epoch of the other device, expected a new one")
	}
}
