package attestation

import (
	"crypto/sha256"
	"errors"

	"marrowbasin.example/quorumcast/record"
)

// Reasons why a certificate with a valid signature is not accepted.
var (
	ErrRevoked     = errors.New("the device key is revoked")
	errNotIssued   = errors.New("its enrollment key is retired, and the retirement does not list the certificate")
	errPageUnknown = errors.New("its enrollment key is retired, and the page that could list the certificate is missing; create the file again with this release")
)

// Registry decides offline whether peers accept a certificate, from a chain and the pages and revocations that it is given.
type Registry struct {
	chain *record.Chain
	// pages is indexed by the hash under which a rotation commits to the page.
	pages   map[record.Hash]record.Page
	revoked map[record.DeviceKey]bool
}

// NewRegistry returns a registry that knows only chain.
func NewRegistry(chain *record.Chain) *Registry {
	return &Registry{chain: chain, pages: map[record.Hash]record.Page{}, revoked: map[record.DeviceKey]bool{}}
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
	if err := r.chain.VerifyAmendment(amendment, nil); err != nil {
		return nil, err
	}
	for _, key := range amendment.RevokedDevices {
		r.revoked[key] = true
	}
	return amendment, nil
}

// findPage returns the page of set that could list entry, which is nil if there is none or if it is missing.
func (r *Registry) findPage(set record.PagedSet, entry record.SetEntry) (page record.Page, isMissing bool) {
	index := set.FindPage(entry)
	if index >= 0 {
		page = r.pages[set[index].Hash]
	}
	return page, index >= 0 && page == nil
}

func (r *Registry) isRevoked(key record.DeviceKey) bool {
	for _, generation := range r.chain.ListGenerations()[1:] {
		if page, _ := r.findPage(generation.Rotation.RevokedDevices, record.SetEntry{Value: key}); page.Contains(key) {
			return true
		}
	}
	return r.revoked[key]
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
	if retirement := r.chain.FindRetirement(certificate.Issuer); retirement != nil {
		entry := certificate.SetEntry(r.chain.NetworkID())
		if page, isMissing := r.findPage(retirement.Issued, entry); isMissing {
			return errPageUnknown
		} else if !page.Contains(entry.Value) {
			return errNotIssued
		}
	}
	return r.chain.CheckSerial(certificate)
}
