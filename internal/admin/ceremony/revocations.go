package ceremony

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"marrowbasin.example/quorumcast/record"
)

// signedRevocation is a revocation that a key has signed. Any two thresholds of a generation share a key, so one signer
// of each later rotation knows it, whatever the peer that drafted that rotation has missed.
type signedRevocation struct {
	// Generation is the hash of the generation that signed it.
	Generation record.Hash        `json:"generation"`
	ID         record.Hash        `json:"revocation"`
	Devices    []record.DeviceKey `json:"devices"`
}

// OmittedRevocationError reports that a rotation omits a device whose revocation the key has signed.
type OmittedRevocationError struct {
	Revocation record.Hash
	Device     record.DeviceKey
}

func (e *OmittedRevocationError) Error() string {
	return fmt.Sprintf("this key has signed revocation %s, but the rotation omits its device key %s, so peers that missed the revocation would admit that device",
		e.Revocation, e.Device)
}

func (h History) getRevocationsPath() string {
	return strings.TrimSuffix(strings.TrimSuffix(string(h), historySuffix), ".json") + ".revocations.json"
}

// AddRevocation records in every writable history that the key is about to sign revocation, which is of the head of chain.
func (h Histories) AddRevocation(chain *record.Chain, revocation *record.File) (err error) {
	added := signedRevocation{Generation: chain.HeadHash(), ID: revocation.ID(), Devices: revocation.Amendment().RevokedDevices}
	for _, history := range h {
		err = errors.Join(err, updateEntries(history.getRevocationsPath(), func(entries []signedRevocation) ([]signedRevocation, error) {
			return append(removeRevocation(entries, added.ID), added), nil
		}))
	}
	return err
}

func removeRevocation(entries []signedRevocation, id record.Hash) []signedRevocation {
	return slices.DeleteFunc(entries, func(entry signedRevocation) bool { return entry.ID == id })
}

// ListsRevokedDevice reports whether rotation carries over the revocation of device.
func ListsRevokedDevice(rotation *record.File, device record.DeviceKey) bool {
	return slices.ContainsFunc(rotation.Pages()[record.SetRevokedDevices], func(page record.Page) bool { return page.Contains(device) })
}

// CheckRevocations returns an OmittedRevocationError unless rotation carries over all that the key has signed in the outgoing generation.
func (h Histories) CheckRevocations(rotation *record.File) error {
	return h.applyToEach(func(history History) error {
		entries, err := readEntries[signedRevocation](history.getRevocationsPath())
		for _, entry := range entries {
			for _, device := range entry.Devices {
				if entry.Generation == rotation.Rotation().Parent && !ListsRevokedDevice(rotation, device) {
					return &OmittedRevocationError{entry.ID, device}
				}
			}
		}
		return err
	})
}

// SelectByRevocation returns the histories that list the revocation with id.
func (h Histories) SelectByRevocation(id record.Hash) (selected Histories, err error) {
	err = h.applyToEach(func(history History) error {
		entries, err := readEntries[signedRevocation](history.getRevocationsPath())
		if slices.ContainsFunc(entries, func(entry signedRevocation) bool { return entry.ID == id }) {
			selected = append(selected, history)
		}
		return err
	})
	return selected, err
}

// AbandonRevocation lets the key sign a rotation that omits the revocation with id.
func (h Histories) AbandonRevocation(id record.Hash) error {
	return h.applyToEach(func(history History) error {
		return updateEntries(history.getRevocationsPath(), func(entries []signedRevocation) ([]signedRevocation, error) {
			return removeRevocation(entries, id), nil
		})
	})
}
