package attestation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// Reasons why a certificate with a valid signature is not accepted.
var (
	ErrRevoked           = errors.New("the device key is revoked")
	errRevocationUnknown = errors.New("the page of revoked devices that could list its key is missing; export again at a peer with the newest rotation")
	errNotIssued         = errors.New("its enrollment key is retired, and the retirement does not list the certificate")
	errPageUnknown       = errors.New("its enrollment key is retired, and the page that could list the certificate is missing; create the file again with this release")
)

// Registry decides offline whether peers accept a certificate, from a chain and the pages and revocations that it is given.
type Registry struct {
	chain *record.Chain
	// pages is indexed by the hash under which a rotation commits to the page.
	pages   map[record.Hash]record.Page
	revoked map[record.DeviceKey]bool
	// reporterNames has the name of a device that knows a key as revoked.
	reporterNames map[record.DeviceKey]string
}

// NewRegistry returns a registry that knows only chain.
func NewRegistry(chain *record.Chain) *Registry {
	return &Registry{chain: chain, pages: map[record.Hash]record.Page{}, revoked: map[record.DeviceKey]bool{}, reporterNames: map[record.DeviceKey]string{}}
}

// AddPages adds pages of retirements and of revoked devices. A page that no rotation commits to has no effect.
func (r *Registry) AddPages(pages ...record.Page) {
	for _, page := range pages {
		r.pages[sha256.Sum256(page)] = page
	}
}

// AddAmendment verifies an amendment in wire form, and adds the keys that it revokes. It returns nil for one of
// a superseded generation, which a rotation has carried over.
func (r *Registry) AddAmendment(encoded []byte) (*record.SignedAmendment, error) {
	amendment, err := record.DecodeAmendment(r.chain.NetworkID(), encoded)
	if err != nil || amendment.Generation < r.chain.Generation() {
		return nil, err
	}
	if err := r.addRevocations(r.chain, amendment); err != nil {
		return nil, err
	}
	return amendment, nil
}

// AddRevocationOf verifies a revocation of generation, which must be in the chain, and adds its keys. Removed
// administrator keys can sign one of a superseded generation, so the registry may then be used only to refuse devices.
func (r *Registry) AddRevocationOf(generation uint32, encoded []byte) error {
	amendment, err := record.DecodeAmendment(r.chain.NetworkID(), encoded)
	if err != nil {
		return err
	}
	return r.addRevocations(r.chain.Truncate(generation), amendment)
}

func (r *Registry) addRevocations(chain *record.Chain, amendment *record.SignedAmendment) error {
	if err := chain.VerifyAmendment(amendment, nil); err != nil {
		return err
	}
	for _, key := range amendment.RevokedDevices {
		r.revoked[key] = true
	}
	return nil
}

// AddReportedRevocations makes CheckDeviceAtHead refuse keys, which the device reporterName knows as revoked.
func (r *Registry) AddReportedRevocations(reporterName string, keys []record.DeviceKey) {
	for _, key := range keys {
		r.reporterNames[key] = reporterName
	}
}

// findPage returns the page of set that could list entry, which is nil if there is none or if it is missing.
func (r *Registry) findPage(set record.PagedSet, entry record.SetEntry) (page record.Page, isMissing bool) {
	index := set.FindPage(entry)
	if index >= 0 {
		page = r.pages[set[index].Hash]
	}
	return page, index >= 0 && page == nil
}

// isListedAsRevoked accepts the nil rotation of generation 1.
func (r *Registry) isListedAsRevoked(rotation *record.Rotation, key record.DeviceKey) bool {
	if rotation == nil {
		return false
	}
	page, _ := r.findPage(rotation.RevokedDevices, record.SetEntry{Value: key})
	return page.Contains(key)
}

func (r *Registry) isRevoked(key record.DeviceKey) bool {
	return r.revoked[key] || slices.ContainsFunc(r.chain.ListGenerations(), func(generation *record.Generation) bool {
		return r.isListedAsRevoked(generation.Rotation, key)
	})
}

// IsRevocationCommitted reports whether the newest generation revokes key, so that every peer learns of it.
func (r *Registry) IsRevocationCommitted(key record.DeviceKey) bool {
	return r.revoked[key] || r.isListedAsRevoked(r.chain.Head().Rotation, key)
}

// CanDecideRevocation reports whether the registry knows if the rotation to generation revokes key.
func (r *Registry) CanDecideRevocation(generation uint32, key record.DeviceKey) bool {
	_, isMissing := r.findPage(r.chain.At(generation).Rotation.RevokedDevices, record.SetEntry{Value: key})
	return !isMissing
}

// CheckDevice returns the reason why peers would refuse certificate, whose signature the caller has verified.
func (r *Registry) CheckDevice(certificate *record.Certificate) error {
	if r.isRevoked(certificate.DeviceKey) {
		return ErrRevoked
	}
	if err := r.checkRetirement(certificate); err != nil {
		return err
	}
	return r.chain.CheckSerial(certificate)
}

// CheckDeviceAtHead is CheckDevice, and also fails if the page of the newest rotation that could revoke the key is missing,
// or if a device has reported the key as revoked.
func (r *Registry) CheckDeviceAtHead(certificate *record.Certificate) error {
	err := r.CheckDevice(certificate)
	if name, isReported := r.reporterNames[certificate.DeviceKey]; err == nil && isReported {
		return fmt.Errorf("%w according to the device %q, by a record that the archive lacks", ErrRevoked, name)
	}
	if err == nil && r.chain.Generation() > 1 && !r.CanDecideRevocation(r.chain.Generation(), certificate.DeviceKey) {
		return errRevocationUnknown
	}
	return err
}

func (r *Registry) checkRetirement(certificate *record.Certificate) error {
	if retirement := r.chain.FindRetirement(certificate.Issuer); retirement != nil {
		entry := certificate.SetEntry(r.chain.NetworkID())
		if page, isMissing := r.findPage(retirement.Issued, entry); isMissing {
			return errPageUnknown
		} else if !page.Contains(entry.Value) {
			return errNotIssued
		}
	}
	return nil
}

// WasValid reports whether the chain shows that peers accepted certificate at some time. Its serial must have been in its
// issuer's range. The issuer's retirement must list it, or list its key as revoked, since it omits such certificates.
func (r *Registry) WasValid(certificate *record.Certificate) bool {
	isIssuer := func(retirement record.Retirement) bool { return retirement.Key.IssuerID() == certificate.Issuer }
	wasInRange := false
	for _, generation := range r.chain.ListGenerations() {
		if rotation := generation.Rotation; rotation != nil && slices.ContainsFunc(rotation.Retirements, isIssuer) {
			return r.checkRetirement(certificate) == nil || wasInRange && r.isListedAsRevoked(rotation, certificate.DeviceKey)
		}
		wasInRange = wasInRange || slices.ContainsFunc(generation.EnrollmentKeys, func(key record.EnrollmentKey) bool {
			return key.Key.IssuerID() == certificate.Issuer && key.FirstSerial <= certificate.Serial && certificate.Serial <= key.LastSerial
		})
	}
	return wasInRange
}
