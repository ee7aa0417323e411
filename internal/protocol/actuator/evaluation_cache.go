package actuator

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
)

// evaluationCache has the evaluations of one event, during which the Device does not change. The zero value is empty.
type evaluationCache struct {
	evaluations map[evaluationKey]*evaluation
	// unnamed stands for the actuator of a device that has none.
	unnamed *actuator
	// buffer is the storage of the latest evaluation with an additional order.
	buffer []decision.Order
}

type evaluationKey struct {
	actuator *actuator
	subject  string
	// revision is that of the actuator, which each change of a cursor or a watch by updateSubject advances.
	revision uint64
}

// evaluateOrder is evaluateSubject with selectOrder. Its result is valid until the next call with cache.
func (s *Set) evaluateOrder(cache *evaluationCache, a *actuator, order *Order) evaluation {
	key := evaluationKey{a, order.Subject, a.revision}
	if cache.evaluations[key] == nil {
		setElement(&cache.evaluations, key, new(s.evaluateSubject(a, order.Subject, scope{})))
	}
	e := *cache.evaluations[key]
	if e.findRank(order.Rank) < 0 {
		cache.buffer = append(slices.Grow(cache.buffer[:0], len(e.Orders)+1), e.Orders...)
		e.Orders = cache.buffer
		s.includeOrder(a, &e, order.Rank)
		s.markDoubtfulTargets(&e)
		e.Decision = decision.DecideSubject(e.Subject, e.evidence)
	}
	return e
}
