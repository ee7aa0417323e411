package inforce

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

// Head is the highest order, or the highest setpoint or tombstone, of its subject at some station.
type Head struct {
	*Order
	// StationCount is the number of the roster's stations at which it is a head, or -1 without a roster.
	StationCount int
	// HasExceptions means that a higher order replaces it at some of its stations or, if the roster cannot tell, may do so.
	HasExceptions bool
	// HasLaterCommand means the same of a higher command, which follows a setpoint without superseding it.
	HasLaterCommand bool
}

// targetUnion is the set of stations that some orders target.
type targetUnion struct {
	fleet                    *roster.Roster // may be nil
	hasEveryDevice, hasGroup bool
	// hasUnknownTarget means that the roster does not resolve some element of targets.
	hasUnknownTarget bool
	targets          map[string]bool
	// stationIndexes has the roster's stations of targets. It lacks those of unresolved, since most subjects never need it.
	stationIndexes map[int]bool
	unresolved     []string
}

func hasGroup(targets []string) bool {
	return slices.ContainsFunc(targets, func(target string) bool { return !record.IsDeviceTarget(target) })
}

func isResolved(targets []string, fleet *roster.Roster) bool {
	return fleet != nil && fleet.CheckTargets(targets) == nil
}

func (u *targetUnion) addTargets(targets []string) {
	if u.targets == nil {
		u.targets, u.stationIndexes = map[string]bool{}, map[int]bool{}
	}
	u.hasEveryDevice, u.hasGroup = u.hasEveryDevice || len(targets) == 0, u.hasGroup || hasGroup(targets)
	u.hasUnknownTarget = u.hasUnknownTarget || !isResolved(targets, u.fleet)
	for _, target := range targets {
		if !u.targets[target] {
			u.targets[target], u.unresolved = true, append(u.unresolved, target)
		}
	}
}

// countStations returns how many of the roster's stations targets has, and how many of those are in the union.
func (u *targetUnion) countStations(targets []string) (stationCount, commonCount int) {
	if u.fleet == nil {
		return -1, 0
	}
	for ; len(u.unresolved) > 0; u.unresolved = u.unresolved[1:] {
		for _, index := range u.fleet.ListTargeted(u.unresolved[:1]) {
			u.stationIndexes[index] = true
		}
	}
	indexes := u.fleet.ListTargeted(targets)
	if len(targets) == 0 || len(u.stationIndexes) == 0 {
		return len(indexes), len(u.stationIndexes)
	}
	for _, index := range indexes {
		if u.stationIndexes[index] {
			commonCount++
		}
	}
	return len(indexes), commonCount
}

// compareTargets reports whether the union has every station of targets, and whether it may have any.
// remainingCount is the number of the others in the roster, or -1 without one.
func (u *targetUnion) compareTargets(targets []string) (hasAll, mayHaveAny bool, remainingCount int) {
	namedCount := 0
	for _, target := range targets {
		if u.targets[target] {
			namedCount++
		}
	}
	if u.hasEveryDevice || len(targets) > 0 && namedCount == len(targets) {
		return true, true, 0
	}
	stationCount, commonCount := u.countStations(targets)
	if len(u.targets) == 0 {
		return false, false, stationCount
	}
	isKnown := isResolved(targets, u.fleet)
	isUncertain := (!isKnown || u.hasUnknownTarget) && (u.hasGroup || hasGroup(targets))
	return isKnown && len(targets) > 0 && commonCount == stationCount,
		len(targets) == 0 || namedCount > 0 || commonCount > 0 || isUncertain, stationCount - commonCount
}

// SelectHeads takes the orders of one subject by descending rank, and returns their heads in that sequence. fleet may be nil.
// An order for every device stays a head for future stations, even if higher orders name each station of the roster.
func SelectHeads(orders []*Order, fleet *roster.Roster) (heads []Head) {
	all, setpoints, commands := targetUnion{fleet: fleet}, targetUnion{fleet: fleet}, targetUnion{fleet: fleet}
	for index, order := range orders {
		higher, sameKind := &setpoints, &setpoints
		if order.IsOneShot {
			higher, sameKind = &all, &commands
		}
		isReplaced, hasExceptions, stationCount := higher.compareTargets(order.Targets)
		if isReplaced {
			continue
		}
		head := Head{Order: order, StationCount: stationCount, HasExceptions: hasExceptions}
		if !order.IsOneShot && commands.targets != nil {
			_, head.HasLaterCommand, _ = commands.compareTargets(order.Targets)
		}
		heads = append(heads, head)
		if index+1 < len(orders) {
			all.addTargets(order.Targets)
			sameKind.addTargets(order.Targets)
		}
	}
	return heads
}

// SelectDeviceHeads is SelectHeads for the one device whose record.Certificate.ListTargets returns deviceTargets.
func SelectDeviceHeads(orders []*Order, deviceTargets []string) (heads []Head) {
	for _, order := range orders {
		if header := (record.Header{TargetGroups: order.Targets}); !header.Targets(deviceTargets) {
			continue
		}
		if !order.IsOneShot {
			return append(heads, Head{Order: order, StationCount: 1, HasLaterCommand: len(heads) > 0})
		} else if len(heads) == 0 {
			heads = append(heads, Head{Order: order, StationCount: 1})
		}
	}
	return heads
}

// Audience is the set of stations that one order targets. It is not safe for concurrent use.
type Audience struct {
	union   targetUnion
	targets []string
}

// NewAudience takes record.Header.TargetGroups. fleet may be nil.
func NewAudience(targets []string, fleet *roster.Roster) *Audience {
	audience := &Audience{targetUnion{fleet: fleet}, targets}
	audience.union.addTargets(targets)
	return audience
}

// MayOverlap reports whether an order for targets may address a station of the audience, also by a former certificate that it still uses.
func (a *Audience) MayOverlap(targets []string) bool {
	// One subject can have an order for each of 60,000 devices, and their names decide without the roster.
	if len(targets) > 0 && len(a.targets) > 0 && !a.union.hasGroup && !hasGroup(targets) {
		return slices.ContainsFunc(targets, func(target string) bool { return slices.Contains(a.targets, target) })
	}
	if _, mayHaveAny, _ := a.union.compareTargets(targets); mayHaveAny || a.union.fleet == nil {
		return mayHaveAny
	}
	return slices.ContainsFunc(a.union.fleet.ListFormerTargeted(targets), func(certificate *record.Certificate) bool {
		return slices.ContainsFunc(certificate.ListTargets(), func(target string) bool { return a.union.targets[target] })
	})
}

// Includes reports whether the audience has every station of an order for targets.
// It must name each group, which can gain members.
func (a *Audience) Includes(targets []string) bool {
	isUnnamedGroup := func(target string) bool { return !record.IsDeviceTarget(target) && !a.union.targets[target] }
	if !a.union.hasEveryDevice && slices.ContainsFunc(targets, isUnnamedGroup) {
		return false
	}
	hasAll, _, _ := a.union.compareTargets(targets)
	return hasAll
}

// FindSuccessor returns a higher setpoint or tombstone of others if those together supersede order at each of its stations, or nil.
// others are of the same subject, by descending rank. fleet may be nil.
func FindSuccessor(order *Order, others []*Order, fleet *roster.Roster) *Order {
	return findCoveringOrder(order, others, fleet, false)
}

// FindOutrankingOrder is FindSuccessor with commands too.
func FindOutrankingOrder(order *Order, others []*Order, fleet *roster.Roster) *Order {
	return findCoveringOrder(order, others, fleet, true)
}

func findCoveringOrder(order *Order, others []*Order, fleet *roster.Roster, includesCommands bool) *Order {
	audience, higher := NewAudience(order.Targets, fleet), Audience{union: targetUnion{fleet: fleet}}
	for _, other := range others {
		if !other.Rank.IsAbove(order.Rank) {
			break
		}
		if (includesCommands || !other.IsOneShot) && audience.MayOverlap(other.Targets) {
			if higher.union.addTargets(other.Targets); higher.Includes(order.Targets) {
				return other
			}
		}
	}
	return nil
}
