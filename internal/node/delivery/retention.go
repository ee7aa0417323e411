package delivery

import "marrowbasin.example/quorumcast/record"

// IsAwaited reports whether a consumer has yet to acknowledge an order that it would not skip. It may lock the core.
func (c *Consumers) IsAwaited(id record.OrderID) bool {
	entry, isFound := c.log.store.FindEntry(id)
	for _, state := range c.copyStates() {
		if isFound && c.log.isAwaitedBy(state, entry.Sequence) {
			return true
		}
	}
	return false
}

func (l *Log) isAwaitedBy(state *consumerState, sequence uint64) bool {
	if state.hasPassed(sequence) {
		return false
	}
	action := l.decideEntry(state, sequence, l.config.Assess).action
	return action == actionDeliver || action == actionWait
}
