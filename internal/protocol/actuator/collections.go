package actuator

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"
)

// orderedSet lists its elements in the sequence of their insertion, which keeps the core deterministic. The zero value is empty.
type orderedSet[T comparable] struct {
	positions map[T]int
	// elements also has those that were removed, whose position is then absent or another.
	elements []T
}

func (s *orderedSet[T]) count() int { return len(s.positions) }

func (s *orderedSet[T]) contains(element T) bool {
	_, exists := s.positions[element]
	return exists
}

func (s *orderedSet[T]) add(element T) {
	if !s.contains(element) {
		setElement(&s.positions, element, len(s.elements))
		s.elements = append(s.elements, element)
	}
}

func (s *orderedSet[T]) remove(element T) {
	if delete(s.positions, element); len(s.elements) > 2*len(s.positions) {
		for _, remaining := range s.take() {
			s.add(remaining)
		}
	}
}

func (s *orderedSet[T]) list() []T {
	elements := make([]T, 0, len(s.positions))
	for index, element := range s.elements {
		if position, exists := s.positions[element]; exists && position == index {
			elements = append(elements, element)
		}
	}
	return elements
}

// take returns the elements and releases the storage.
func (s *orderedSet[T]) take() []T {
	elements := s.elements
	if len(elements) != len(s.positions) {
		elements = s.list()
	}
	*s = orderedSet[T]{}
	return elements
}

// setElement creates the map on demand, so that an idle actuator has none.
func setElement[K comparable, V any](target *map[K]V, key K, value V) {
	if *target == nil {
		*target = map[K]V{}
	}
	(*target)[key] = value
}

const (
	queueReady = iota
	queueReviews
)

// queue is a heap of watches: by priority for queueReady, and by reviewAt for queueReviews.
type queue struct {
	kind    int
	watches []*watch
}

func (q *queue) Len() int { return len(q.watches) }

func (q *queue) Less(i, j int) bool {
	a, b := q.watches[i], q.watches[j]
	if q.kind == queueReviews {
		return cmp.Or(cmp.Compare(a.reviewAt, b.reviewAt), cmp.Compare(a.number, b.number)) < 0
	}
	return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.readyAt, b.readyAt),
		cmp.Compare(a.issuedAt, b.issuedAt), cmp.Compare(a.number, b.number)) < 0
}

func (q *queue) Swap(i, j int) {
	q.watches[i], q.watches[j] = q.watches[j], q.watches[i]
	q.watches[i].positions[q.kind], q.watches[j].positions[q.kind] = i+1, j+1
}

func (q *queue) Push(element any) {
	w := element.(*watch)
	q.watches = append(q.watches, w)
	w.positions[q.kind] = len(q.watches)
}

func (q *queue) Pop() any {
	last := len(q.watches) - 1
	w := q.watches[last]
	q.watches[last], q.watches, w.positions[q.kind] = nil, q.watches[:last], 0
	return w
}

func (q *queue) peek() *watch {
	if len(q.watches) == 0 {
		return nil
	}
	return q.watches[0]
}

// update inserts, moves or removes w.
func (q *queue) update(w *watch, isMember bool) {
	switch position := w.positions[q.kind]; {
	case position == 0 && isMember:
		heap.Push(q, w)
	case isMember:
		heap.Fix(q, position-1)
	case position != 0:
		heap.Remove(q, position-1)
	}
}

func (a *actuator) listWatches() []*watch {
	return slices.SortedFunc(maps.Values(a.watches), func(x, y *watch) int { return cmp.Compare(x.number, y.number) })
}
