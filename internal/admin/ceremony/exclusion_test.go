package ceremony

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/admin/attestation"
	"marrowbasin.example/quorumcast/internal/node/datadir"
	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestErasureCountsNoDeviceThatPeersRefuse(t *testing.T) {
	genesis := credentials.New(1)
	listed, revoked := genesis.Enroll(record.Certificate{Serial: 1, Name: "listed"}), genesis.Enroll(record.Certificate{Serial: 2, Name: "revoked"})
	minted := genesis.Enroll(record.Certificate{Serial: 1, Name: "minted"})
	second, rotation := genesis.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: record.RotationDraft{
		IssuedCertificates: []*record.Certificate{listed.Certificate, revoked.Certificate}, RevokedDevices: []record.DeviceKey{{}, revoked.Certificate.DeviceKey},
	}})
	for _, device := range []credentials.Device{listed, revoked, minted} {
		for index, pages := range [][]record.Page{slices.Concat(rotation.Pages()...), rotation.Pages()[record.SetFirstRetirement], rotation.Pages()[record.SetRevokedDevices]} {
			erasure, err := NewErasure(second.Chain, genesis.Administrators[0].Public)
			expectError(t, err, nil)
			content, err := attestation.Sign(datadir.Identity{DeviceKey: device.Key, Certificate: device.Certificate}, confirmationNamespace, map[string]any{
				"generation": 2, "head": second.Chain.HeadHash(), "envelope": second.NewOrder("drill", credentials.Epoch, nil).Envelope, "pages": pages,
			})
			expectError(t, err, nil)
			isValid := device.Certificate == listed.Certificate && index == 0
			if err := erasure.AddConfirmation(content); (err == nil) != isValid {
				t.Errorf("device %s with page list %d: error %v, expected validity %t", device.Certificate.Name, index, err, isValid)
			}
		}
	}
}
