package promises

import (
	"slices"
	"strings"
)

// The states that say that no consumer has acted on an order.
var statesWithoutEffect = []string{"skipped", "superseded", "cancelled"}

// qualifySkips adapts the states that a survey may give an order which will not run to whether it has.
// A device that has acted may not deny that, and one with an intact record that has not acted must be certain.
func (c *checker) qualifySkips(expected []string, observed event, disk *diskHistory) []string {
	order, peer := c.orders[observed.Entry.ID], c.peers[observed.Peer]
	if order.Tombstone || !slices.Contains(expected, "skipped") {
		return expected
	}
	isOfOrder := func(other actuation) bool { return other.order.ID == order.ID }
	wasHandedOut := slices.ContainsFunc(peer.actuations, isOfOrder)
	if slices.ContainsFunc(peer.actions, isOfOrder) || wasHandedOut && peer.bridgeKind == "" {
		expected = slices.DeleteFunc(expected, func(state string) bool { return slices.Contains(statesWithoutEffect, state) })
	}
	// The end of a process can lose a handout on its way, or count a reservation as one.
	mayHaveLostHandout := len(disk.starts) > 1 || len(disk.lostRequests) > 0 || peer.bridgeKind != ""
	if !wasHandedOut && disk.disk == 0 && (!mayHaveLostHandout || !strings.HasSuffix(observed.Reason, "attempt interrupted")) {
		return expected
	}
	setpoints := slices.DeleteFunc(slices.Clone(c.surveyed), func(other entry) bool { return other.Tombstone })
	if !order.OneShot && isSuperseded(order, setpoints, observed.Peer) {
		expected = append(expected, "replaced")
	}
	return append(expected, "uncertain")
}
