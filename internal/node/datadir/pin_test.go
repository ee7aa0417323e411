package datadir

import (
	"os"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestPinLeavesAnIdentityThatLoads(t *testing.T) {
	genesis, class := credentials.New(1), record.LinkClass{UplinkKbit: 100, DownlinkKbit: 100, MTU: 1280}
	enrolled, _ := genesis.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true})
	other, _ := genesis.Rotate(credentials.RotationOptions{Branch: "other"})
	for issuer, expected := range map[*credentials.Network]*record.Chain{genesis: other.Chain, enrolled: enrolled.Chain} {
		directory, device := Directory(t.TempDir()), issuer.NewDevice(1, class)
		for _, err := range []error{
			directory.SaveDeviceKey(device.Key),
			os.WriteFile(directory.ChainPath(), enrolled.Chain.Armor(), publicFileMode),
			os.WriteFile(directory.CertificatePath(), device.Certificate.Armor(), publicFileMode),
			directory.ReplaceAbandonedChain(other.Chain),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if identity, err := directory.LoadIdentity(); err != nil || identity.Chain.HeadHash() != expected.HeadHash() {
			t.Errorf("issuer of generation %d: error %v or another chain, expected head %s", issuer.Chain.Generation(), err, expected.HeadHash())
		}
	}
}
