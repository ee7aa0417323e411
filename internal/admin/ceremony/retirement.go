package ceremony

import (
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// CompareRetirement compares the certificates that stay valid after the retirement at index of rotation with those of fleet.
// It returns an error if the retirement excludes an unrevoked device of fleet, and otherwise the number of certificates that fleet lacks.
func CompareRetirement(rotation *record.File, index int, fleet *roster.Roster) (unknownCount int, err error) {
	retirement, pages := rotation.Rotation().Retirements[index], rotation.Pages()[record.SetFirstRetirement+index]
	issuer, isKnown := retirement.Key.IssuerID(), map[record.SetEntry]bool{}
	for _, device := range fleet.Devices() {
		for _, certificate := range slices.Concat(device.ReplacedCertificates, device.ListCertificates()) {
			if certificate.Issuer != issuer {
				continue
			}
			entry := certificate.SetEntry(rotation.NetworkID())
			if pageIndex := retirement.Issued.FindPage(entry); pageIndex >= 0 && pages[pageIndex].Contains(entry.Value) {
				isKnown[entry] = true
			} else if !ListsRevokedDevice(rotation, certificate.DeviceKey) {
				return 0, fmt.Errorf("the retirement omits a certificate of %q, serial %d, so that device would be cut off", device.Name, device.Serial)
			}
		}
	}
	return retirement.Issued.Count() - len(isKnown), nil
}
