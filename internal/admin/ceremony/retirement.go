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

// ListNarrowedKeys returns the enrollment keys from whose ranges rotation removes serial numbers, if chain has its parent.
func ListNarrowedKeys(chain *record.Chain, rotation *record.File) (narrowed []record.EnrollmentKey) {
	if rotation.Rotation() == nil || chain.At(rotation.Rotation().Number-1) == nil {
		return nil
	}
	for _, incoming := range rotation.Rotation().EnrollmentKeys {
		if slices.ContainsFunc(chain.At(rotation.Rotation().Number-1).EnrollmentKeys, func(outgoing record.EnrollmentKey) bool {
			return outgoing.Key == incoming.Key && (incoming.FirstSerial > outgoing.FirstSerial || incoming.LastSerial < outgoing.LastSerial)
		}) {
			narrowed = append(narrowed, incoming)
		}
	}
	return narrowed
}

// CompareRange returns an error if the range of key in rotation excludes an unrevoked device of fleet, which may be nil.
// isCompared is false if fleet has no such certificate of key.
func CompareRange(rotation *record.File, key record.EnrollmentKey, fleet *roster.Roster) (isCompared bool, err error) {
	if fleet == nil {
		return false, nil
	}
	issuer := key.Key.IssuerID()
	for _, device := range fleet.Devices() {
		for _, certificate := range slices.Concat(device.ReplacedCertificates, device.ListCertificates()) {
			if certificate.Issuer != issuer || ListsRevokedDevice(rotation, certificate.DeviceKey) {
				continue
			}
			if err := checkRange(key, certificate); err != nil {
				return true, err
			}
			isCompared = true
		}
	}
	return isCompared, nil
}

func checkRange(key record.EnrollmentKey, certificate *record.Certificate) error {
	if certificate.Serial < key.FirstSerial || certificate.Serial > key.LastSerial {
		return fmt.Errorf("the range %d to %d would exclude %q, serial %d", key.FirstSerial, key.LastSerial, certificate.Name, certificate.Serial)
	}
	return nil
}
