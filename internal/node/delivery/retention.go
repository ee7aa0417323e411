package delivery

import "marrowbasin.example/quorumcast/record"

// IsAwaited reports whether a consumer has yet to acknowledge an order that it would not skip. It may lock the core.
func (c *Consumers) IsAwaited(id record.OrderID) bool {
	entry, isFound := c.log.store.FindEntry(id)
	for _, state := range c.copyStates() {
		if !isFound || state.hasPassed(entry.Sequence) {
			continue
		}
		if action := c.log.decideEntry(state, entry.Sequence, c.log.config.Assess).action; action == actionDeliver || action == actionWait {
			return true
		}
	}
	return false
}
