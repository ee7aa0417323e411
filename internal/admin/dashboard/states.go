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

// laterTargets holds what some higher orders of one subject target.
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
	if l.isNamed == nil {
		l.isNamed = map[string]bool{}
	}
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

// describeOverlap returns verb if the later orders cover every station of targets, verb with a count if they cover some, or "".
func (l *laterTargets) describeOverlap(verb string, targets []string, fleet *roster.Roster) string {
	if l.isNamed == nil {
		return ""
	} else if l.includesTargets(targets) {
		return verb
	}
	indexes := fleet.ListTargeted(targets)
	switch coveredCount := l.countCovered(indexes, fleet); {
	case coveredCount == 0:
		return ""
	case coveredCount == len(indexes) && fleet.CheckTargets(targets) == nil && !slices.ContainsFunc(fleet.ListFormerTargeted(targets), l.omitsCertificate):
		return verb
	default:
		return fmt.Sprintf("%s at %d of %d stations", verb, coveredCount, len(indexes))
	}
}

// higherOrders describes the valid orders of one subject that outrank the next one.
type higherOrders struct {
	superseding, commands laterTargets
	// nextTombstone has only the lowest of the superseding orders, if that is a tombstone.
	nextTombstone laterTargets
}

// setState requires the orders of the subject by descending rank.
func (h *higherOrders) setState(order *orderView, fleet *roster.Roster) {
	order.State, order.isInForce = "in force", true
	if order.OneShot {
		order.State = "one-shot"
	} else if order.Tombstone {
		order.State = "cancellation in force"
	}
	verb := "superseded"
	if h.nextTombstone.isNamed != nil && h.nextTombstone.includesTargets(order.targetGroups) {
		verb = "cancelled"
	}
	if overlap := h.superseding.describeOverlap(verb, order.targetGroups, fleet); overlap != "" {
		order.State, order.isInForce = overlap, overlap != verb
	}
	if order.isInForce && !order.ExpiresAt.IsZero() && time.Now().After(order.ExpiresAt.Time) {
		order.State, order.isInForce = stateExpired, false
	}
	if order.OneShot {
		h.commands.addTargets(order.targetGroups)
		return
	}
	if overlap := h.commands.describeOverlap("followed by a command", order.targetGroups, fleet); overlap != "" && order.isInForce {
		if order.State == "in force" {
			order.State = overlap
		} else {
			order.State += "; " + overlap
		}
	}
	h.superseding.addTargets(order.targetGroups)
	if h.nextTombstone = (laterTargets{}); order.Tombstone {
		h.nextTombstone.addTargets(order.targetGroups)
	}
}

// setStates requires orders to be sorted by compareNewestFirst. It does not use the log's own flags, which hold only for the operator's device.
func setStates(orders []orderView, fleet *roster.Roster, unsealedIDs []string) {
	bySubject := map[string]*higherOrders{}
	for index := range orders {
		switch order := &orders[index]; {
		case slices.Contains(unsealedIDs, order.ID):
			order.State, order.isInForce = "missed the seal", true // It supersedes nothing, but a station may have run it.
		case order.isAbandoned:
			order.State, order.isInForce = "abandoned", false
		default:
			if bySubject[order.Subject] == nil {
				bySubject[order.Subject] = new(higherOrders)
			}
			bySubject[order.Subject].setState(order, fleet)
		}
	}
}
