package record

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"
)

// A device target is an element of Header.TargetGroups that addresses one device by name. Enrollment
// folds every group to lower case, so no group starts with one of these prefixes, and a version that
// predates device targets treats one as a group of other devices.
const (
	deviceTargetPrefix = "DEVICE:"
	// hashedTargetPrefix starts the target of a name that does not fit MaxNameSize after deviceTargetPrefix.
	hashedTargetPrefix   = "DEVICE#"
	targetHashSize       = 16
	hashedTargetNameSize = MaxNameSize - len(hashedTargetPrefix) - len("#") - 2*targetHashSize
	// escapedComma keeps a target one element of a comma-separated list. A folded name cannot contain it.
	escapedComma = "%2C"
)

// FoldName returns the canonical form of a device or group name: lower case, with single spaces between words.
func FoldName(name string) string { return strings.Join(strings.Fields(strings.ToLower(name)), " ") }

// FormatDeviceTarget returns the element of Header.TargetGroups that addresses the device with deviceName.
func FormatDeviceTarget(deviceName string) string {
	name := strings.ReplaceAll(FoldName(norm.NFC.String(deviceName)), ",", escapedComma)
	if len(deviceTargetPrefix)+len(name) <= MaxNameSize {
		return deviceTargetPrefix + name
	}
	digest := sha256.Sum256([]byte(name))
	return fmt.Sprintf("%s%s#%x", hashedTargetPrefix, strings.ToValidUTF8(name[:hashedTargetNameSize], ""), digest[:targetHashSize])
}

// IsDeviceTarget reports whether target addresses one device by name, and not a group.
func IsDeviceTarget(target string) bool {
	return strings.HasPrefix(target, deviceTargetPrefix) || strings.HasPrefix(target, hashedTargetPrefix)
}

// DescribeTarget returns "device" or "group", and the name in target. A long device name ends in its hash.
func DescribeTarget(target string) (kind, name string) {
	if !IsDeviceTarget(target) {
		return "group", target
	}
	return "device", strings.ReplaceAll(target[len(deviceTargetPrefix):], escapedComma, ",")
}

// targetCache holds the result of Certificate.ListTargets for one device name.
type targetCache struct {
	deviceName string
	targets    []string
}

// ListTargets returns the values of Header.TargetGroups that address the device: its groups, and last its
// device target. The caller must not modify the result. It does not allocate if Name and Groups are
// unchanged since DecodeCertificate or CacheTargets.
func (c *Certificate) ListTargets() []string {
	if cache := c.targetCache; cache != nil && cache.deviceName == c.Name && slices.Equal(cache.targets[:len(cache.targets)-1], c.Groups) {
		return cache.targets
	}
	return slices.Clip(slices.Concat(c.Groups, []string{FormatDeviceTarget(c.Name)}))
}

// CacheTargets stores the result of ListTargets. It modifies the certificate, so it is not safe for concurrent use.
func (c *Certificate) CacheTargets() { c.targetCache = &targetCache{c.Name, c.ListTargets()} }
