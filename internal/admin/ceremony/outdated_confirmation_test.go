package ceremony

import (
	"strings"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestErasureCountsNoRevokedDeviceIfTheChainIsAhead(t *testing.T) {
	genesis := credentials.New(1)
	device := genesis.Enroll(record.Certificate{Serial: 1, Name: "peer"})
	second, _ := genesis.Rotate(credentials.RotationOptions{})
	revocation, err := second.Chain.VerifyFile(second.Revoke(device.Certificate.DeviceKey), nil)
	expectError(t, err, nil)
	for name, test := range map[string]struct {
		revocations [][]byte
		laterKeys   []record.DeviceKey
		isValid     bool
	}{
		"not revoked":                   {isValid: true},
		"revoked in the confirmation":   {revocations: [][]byte{revocation}},
		"revoked by the later rotation": {laterKeys: []record.DeviceKey{device.Certificate.DeviceKey}},
	} {
		third, _ := second.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: test.laterKeys}})
		erasure, err := NewErasure(third.Chain, genesis.Administrators[0].Public)
		expectError(t, err, nil)
		content, err := attestation.Sign(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate}, confirmationNamespace, confirmation{
			Generation: 2, Head: second.Chain.HeadHash(), Envelope: second.NewOrder("drill", credentials.Epoch, nil).Envelope, Revocations: test.revocations,
		})
		expectError(t, err, nil)
		if err := erasure.AddConfirmation(content); (err == nil) != test.isValid {
			t.Errorf("%s: error %v, expected validity %t", name, err, test.isValid)
		}
	}
}

func TestPeerWithoutThePagesOfTheRotationDoesNotConfirm(t *testing.T) {
	genesis, directory := credentials.New(1), datadir.Directory(t.TempDir())
	device := genesis.Enroll(record.Certificate{Serial: 1, Name: "peer"})
	second, _ := genesis.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{RevokedDevices: []record.DeviceKey{device.Certificate.DeviceKey}}})
	expectError(t, directory.Install(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate, Chain: second.Chain}, nil), nil)
	if _, _, err := Confirm(directory); err == nil || !strings.Contains(err.Error(), "still fetching 1 pages") {
		t.Errorf("error %v, expected a missing page", err)
	}
}
