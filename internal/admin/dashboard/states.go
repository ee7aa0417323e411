package dashboard

import (
	"fmt"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/admin/roster"
	"marrowbasin.example/quorumcast/record"
)

const (
	stateExpired = "expired"
	// recentExpiryPeriod is about as long as a station reports an order that it has missed.
	recentExpiryPeriod = 24 * time.Hour
)

// laterTargets holds what the higher setpoints and tombstones of one subject target.
type laterTargets struct {
	hasEveryDevice bool
	isNamed        map[string]bool
	// isCovered is indexed like the roster's devices. It lacks those of unresolved, since most subjects never need it.
	isCovered  []bool
	unresolved []string
}

// includesTargets reports whether the later orders cover targets, whatever the roster says.
func (l *laterTargets) includesTargets(targets []string) bool {
	return l.hasEveryDevice || len(targets) > 0 && !slices.ContainsFunc(targets, func(target string) bool { return !l.isNamed[target] })
}

func (l *laterTargets) addTargets(targets []string) {
	l.hasEveryDevice = l.hasEveryDevice || len(targets) == 0
	for _, target := range targets {
		if !l.isNamed[target] {
			l.isNamed[target], l.unresolved = true, append(l.unresolved, target)
		}
	}
}

// countCovered returns how many of the devices at indexes of fleet a later order targets.
func (l *laterTargets) countCovered(indexes []int, fleet *roster.Roster) (count int) {
	if l.isCovered == nil {
		l.isCovered = make([]bool, len(fleet.Devices()))
	}
	for ; len(l.unresolved) > 0; l.unresolved = l.unresolved[1:] {
		for _, index := range fleet.ListTargeted(l.unresolved[:1]) {
			l.isCovered[index] = true
		}
	}
	for _, index := range indexes {
		if l.isCovered[index] {
			count++
		}
	}
	return count
}

// omitsCertificate reports whether no later order names a target of certificate.
func (l *laterTargets) omitsCertificate(certificate *record.Certificate) bool {
	return !slices.ContainsFunc(certificate.ListTargets(), func(target string) bool { return l.isNamed[target] })
}

// markSuperseded sets the state of order if a later one supersedes it at any station.
func (l *laterTargets) markSuperseded(order *orderView, fleet *roster.Roster) {
	if l.includesTargets(order.targetGroups) {
		order.State, order.isInForce = "superseded", false
		return
	}
	indexes := fleet.ListTargeted(order.targetGroups)
	switch coveredCount := l.countCovered(indexes, fleet); {
	case coveredCount == 0:
	case coveredCount == len(indexes) && fleet.CheckTargets(order.targetGroups) == nil &&
		!slices.ContainsFunc(fleet.ListFormerTargeted(order.targetGroups), l.omitsCertificate):
		order.State, order.isInForce = "superseded", false
	default:
		order.State = fmt.Sprintf("superseded at %d of %d stations", coveredCount, len(indexes))
	}
}

// setStates requires orders to be sorted by compareNewestFirst. It does not use the log's own flags, which hold only for the operator's device.
func setStates(orders []orderView, fleet *roster.Roster, unsealedIDs []string) {
	bySubject := map[string]*laterTargets{}
	for index := range orders {
		order := &orders[index]
		if order.State, order.isInForce = "in force", true; order.isAbandoned {
			order.State, order.isInForce = "abandoned", false
		} else {
			if order.OneShot {
				order.State = "one-shot"
			} else if order.isTombstone {
				order.State = "tombstone"
			}
			if later := bySubject[order.Subject]; later != nil {
				later.markSuperseded(order, fleet)
			} else if !order.OneShot {
				bySubject[order.Subject] = &laterTargets{isNamed: map[string]bool{}}
			}
			if !order.OneShot {
				bySubject[order.Subject].addTargets(order.targetGroups)
			}
		}
		if slices.Contains(unsealedIDs, order.ID) {
			order.State = "missed the seal"
		} else if order.isInForce && !order.ExpiresAt.IsZero() && time.Now().After(order.ExpiresAt.Time) {
			order.State, order.isInForce = stateExpired, false
		}
	}
}
