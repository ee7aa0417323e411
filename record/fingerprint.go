package record

import (
	"crypto/sha256"
	"slices"
)

// DeviceFingerprint is the SHA-256 of a device's two public keys. Either key alone does not identify a device:
// a certificate can pair another device's key with one that its holder owns.
type DeviceFingerprint = Hash

// ComputeFingerprint returns the SHA-256 of DeviceKey followed by LinkKey.
func (c *Certificate) ComputeFingerprint() DeviceFingerprint {
	return sha256.Sum256(slices.Concat(c.DeviceKey[:], c.LinkKey[:]))
}
