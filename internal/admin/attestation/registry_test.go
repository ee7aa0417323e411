package attestation

import (
	"slices"
	"testing"

	"marrowbasin.example/quorumcast/internal/testutil/credentials"
	"marrowbasin.example/quorumcast/record"
)

func TestOnlyARevocationBeforeTheRetirementShowsFormerValidity(t *testing.T) {
	genesis := credentials.New(1)
	enrollDevice := func(serial uint32) *record.Certificate {
		return genesis.Enroll(record.Certificate{Serial: serial}).Certificate
	}
	listed, revokedBefore, revokedAfter := enrollDevice(1), enrollDevice(2), enrollDevice(3)
	second, rotation := genesis.Rotate(credentials.RotationOptions{RetireEnrollmentKey: true, Draft: record.RotationDraft{
		IssuedCertificates: []*record.Certificate{listed}, RevokedDevices: []record.DeviceKey{revokedBefore.DeviceKey},
	}})
	third, later := second.Rotate(credentials.RotationOptions{Draft: record.RotationDraft{
		RevokedDevices: []record.DeviceKey{listed.DeviceKey, revokedBefore.DeviceKey, revokedAfter.DeviceKey},
	}})
	registry := NewRegistry(third.Chain)
	registry.AddPages(slices.Concat(slices.Concat(rotation.Pages(), later.Pages())...)...)
	for certificate, expected := range map[*record.Certificate]bool{listed: true, revokedBefore: true, revokedAfter: false} {
		if registry.WasValid(certificate) != expected {
			t.Errorf("serial %d: WasValid is %t, expected %t", certificate.Serial, !expected, expected)
		}
	}
}
