package enrollment

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/text/unicode/norm"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// rosterIndex applies the rules that bind new certificates. A roster that already breaks them stays readable.
type rosterIndex struct {
	namesByReplacedKey map[record.DeviceKey]string
	serialsByTarget    map[string][]uint32
	// groupSpellings is indexed by Unicode normalization form C.
	groupSpellings map[string]string
}

func newRosterIndex(fleet *roster.Roster) rosterIndex {
	index := rosterIndex{map[record.DeviceKey]string{}, map[string][]uint32{}, map[string]string{}}
	for _, device := range fleet.Devices() {
		if device.HasDeviceKey() {
			index.addDevice(device)
		}
	}
	return index
}

func (x rosterIndex) addDevice(device *roster.Device) {
	for _, key := range device.ReplacedKeys {
		x.namesByReplacedKey[key] = device.Name
	}
	target := record.FormatDeviceTarget(device.Name)
	x.serialsByTarget[target] = append(x.serialsByTarget[target], device.Serial)
	for _, group := range device.Groups {
		composed := norm.NFC.String(group)
		x.groupSpellings[composed] = cmp.Or(x.groupSpellings[composed], group)
	}
}

// checkUnique refuses a key that is due for revocation, and a name that orders cannot tell from another.
func (x rosterIndex) checkUnique(device *roster.Device) error {
	if name, isReplaced := x.namesByReplacedKey[device.DeviceKey]; isReplaced {
		return fmt.Errorf("key %s of %q was replaced earlier; use the new device's request, or empty this one's data directory and run 'quorumcast device init' again. "+
			"If the replacement was a mistake and the key is not revoked, enroll %[2]q with --name, this key's --request and --replace",
			device.DeviceKey, name)
	}
	if serials := x.serialsByTarget[record.FormatDeviceTarget(device.Name)]; len(serials) > 0 && !slices.Contains(serials, device.Serial) {
		return fmt.Errorf("duplicate name %q: it belongs to serial %d; give serial %d another name", device.Name, serials[0], device.Serial)
	}
	return nil
}

// normalizeGroups gives each group the bytes that the fleet already uses for it, or else composed accents, because devices
// compare the bytes. Groups that existing has stay as they are. existing may be nil.
func (x rosterIndex) normalizeGroups(groups []string, existing *roster.Device) (normalized []string) {
	for _, group := range groups {
		if composed := norm.NFC.String(group); existing == nil || existing.Issued == nil || !slices.Contains(existing.Issued.Groups, group) {
			group = cmp.Or(x.groupSpellings[composed], composed)
		}
		normalized = append(normalized, group)
	}
	slices.Sort(normalized)
	return slices.Compact(normalized)
}
