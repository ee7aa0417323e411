package roster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/agnivade/levenshtein"
	"golang.org/x/text/unicode/norm"

	"marrowbasin.example/quorumcast/record"
)

// maxSuggestionDistance is the largest edit distance at which a name is offered as the intended one.
const maxSuggestionDistance = 2

// everyDeviceKey is the key of the target index that lists all devices. No target is empty.
const everyDeviceKey = ""

// GetEffectiveCertificate returns Issued, which the device obeys also if its row was edited since, or else the row's fields.
func (d *Device) GetEffectiveCertificate() *record.Certificate {
	return cmp.Or(d.Issued, &d.Certificate)
}

// getTargetIndex returns the ascending indexes in Devices of the devices that each target addresses.
func (r *Roster) getTargetIndex() map[string][]int {
	r.targetMutex.Lock()
	defer r.targetMutex.Unlock()
	if r.byTarget == nil {
		r.byTarget, r.groupSpellings = make(map[string][]int, len(r.devices)), map[string][]string{}
		r.formerByTarget = map[string][]*record.Certificate{}
		for index, device := range r.devices {
			for _, certificate := range device.ListFormerCertificates() {
				cached := *certificate // Other goroutines may be reading the original.
				cached.CacheTargets()
				for _, target := range cached.ListTargets() {
					r.formerByTarget[target] = append(r.formerByTarget[target], &cached)
				}
			}
			r.byTarget[everyDeviceKey] = append(r.byTarget[everyDeviceKey], index)
			for _, target := range device.GetEffectiveCertificate().ListTargets() {
				if r.byTarget[target] == nil && !record.IsDeviceTarget(target) {
					composed := norm.NFC.String(target)
					r.groupSpellings[composed] = append(r.groupSpellings[composed], target)
				}
				r.byTarget[target] = append(r.byTarget[target], index)
			}
		}
	}
	return r.byTarget
}

// ListGroupSpellings returns the roster's groups that equal group under Unicode normalization. The caller must not modify the result.
func (r *Roster) ListGroupSpellings(group string) []string {
	r.getTargetIndex()
	return r.groupSpellings[norm.NFC.String(group)]
}

// ListTargeted returns the ascending indexes in Devices of the devices that an order with targets
// addresses. The caller must not modify the result.
func (r *Roster) ListTargeted(targets []string) (indexes []int) {
	byTarget := r.getTargetIndex()
	if len(targets) == 0 {
		return byTarget[everyDeviceKey]
	}
	if len(targets) == 1 {
		return byTarget[targets[0]]
	}
	for _, target := range targets {
		indexes = append(indexes, byTarget[target]...)
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// ListFormerTargeted returns the former certificates that have an element of targets, possibly with duplicates.
func (r *Roster) ListFormerTargeted(targets []string) (certificates []*record.Certificate) {
	r.getTargetIndex()
	for _, target := range targets {
		certificates = append(certificates, r.formerByTarget[target]...)
	}
	return certificates
}

// HasTarget reports whether target addresses a device.
func (r *Roster) HasTarget(target string) bool { return len(r.getTargetIndex()[target]) > 0 }

// HasKnownSpelling reports whether isKnown accepts target, or an element of targets that equals it under Unicode
// normalization. An order that is drafted without a roster can name one group in two forms, of which a fleet needs one.
func HasKnownSpelling(target string, targets []string, isKnown func(target string) bool) bool {
	return isKnown(target) || slices.ContainsFunc(targets, func(other string) bool {
		return isKnown(other) && norm.NFC.String(other) == norm.NFC.String(target)
	})
}

// CheckTargets returns an error for the first element of targets that addresses no device, or names several.
func (r *Roster) CheckTargets(targets []string) error {
	byTarget := r.getTargetIndex()
	for _, target := range targets {
		if !HasKnownSpelling(target, targets, r.HasTarget) {
			return &unknownTargetError{target, byTarget}
		} else if kind, name := record.DescribeTarget(target); record.IsDeviceTarget(target) && len(byTarget[target]) > 1 {
			return fmt.Errorf("%s %q is the name of %d devices in the roster", kind, name, len(byTarget[target]))
		}
	}
	return nil
}

// unknownTargetError defers the search for a similar name, which scans the fleet, until it is printed.
type unknownTargetError struct {
	target   string
	byTarget map[string][]int
}

func (e *unknownTargetError) Error() string {
	kind, name := record.DescribeTarget(e.target)
	message := fmt.Sprintf("the roster has no %s %q", kind, name)
	var closest []string
	minDistance := maxSuggestionDistance
	for candidate := range e.byTarget {
		_, candidateName := record.DescribeTarget(candidate)
		distance := levenshtein.ComputeDistance(name, candidateName)
		if candidate == everyDeviceKey || distance > minDistance {
			continue
		}
		if distance < minDistance {
			closest, minDistance = nil, distance
		}
		closest = append(closest, candidate)
	}
	if len(closest) != 1 { // A guess between gate-14 and gate-15 could move the wrong gate.
		return message
	}
	kind, name = record.DescribeTarget(closest[0])
	return fmt.Sprintf("%s (the closest is %s %q)", message, kind, name)
}
