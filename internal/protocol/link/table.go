package link

import (
	"iter"
	"math/bits"
)

// Table holds one package's state for each link. The zero value is empty and ready to use.
// An entry must be deleted no later than in HandleLinkDown.
type Table[T any] struct {
	entries []tableEntry[T]
	// occupied has a bit for each slot, so that All skips the free slots of a sparse table 64 at a time.
	occupied []uint64
	count    int
}

type tableEntry[T any] struct {
	link  *Link
	state *T
}

// Get returns the state of l, or nil.
func (t *Table[T]) Get(l *Link) *T {
	if l != nil && l.slot < len(t.entries) && t.entries[l.slot].link == l {
		return t.entries[l.slot].state
	}
	return nil
}

// Add returns the state of l, which it first creates as a zero value if there is none.
func (t *Table[T]) Add(l *Link) *T {
	if t.Get(l) == nil {
		t.Put(l, new(T))
	}
	return t.entries[l.slot].state
}

// Put sets the state of l. A second table can so hold the few links of a first one that have work.
func (t *Table[T]) Put(l *Link, state *T) {
	for len(t.entries) <= l.slot {
		if len(t.entries)%64 == 0 {
			t.occupied = append(t.occupied, 0)
		}
		t.entries = append(t.entries, tableEntry[T]{})
	}
	if t.entries[l.slot].link == nil {
		t.count++
	}
	t.entries[l.slot] = tableEntry[T]{link: l, state: state}
	t.occupied[l.slot/64] |= 1 << (l.slot % 64)
}

// Delete removes the state of l, if there is one.
func (t *Table[T]) Delete(l *Link) {
	if t.Get(l) != nil {
		t.entries[l.slot] = tableEntry[T]{}
		t.occupied[l.slot/64] &^= 1 << (l.slot % 64)
		t.count--
	}
}

// Len returns the number of entries.
func (t *Table[T]) Len() int { return t.count }

// All iterates over the entries in a deterministic order. The caller may delete entries meanwhile.
func (t *Table[T]) All() iter.Seq2[*Link, *T] {
	return func(yield func(*Link, *T) bool) {
		for index := 0; index < len(t.entries) && t.count > 0; index++ {
			word := t.occupied[index/64] >> (index % 64)
			if word == 0 {
				index |= 63
				continue
			}
			index += bits.TrailingZeros64(word)
			entry := t.entries[index]
			if entry.link.endpoint.iterationCount++; !yield(entry.link, entry.state) {
				return
			}
		}
	}
}
