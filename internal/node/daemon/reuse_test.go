package daemon

import (
	"os"
	"testing"

	"marrowbasin.example/quorumcast/internal/node/datadir"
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
