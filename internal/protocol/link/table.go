package link

import "iter"

// Table holds one package's state for each link. The zero value is empty and ready to use.
// An entry must be deleted no later than in HandleLinkDown.
type Table[T any] struct {
	entries []tableEntry[T]
	count   int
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
	for len(t.entries) <= l.slot {
		t.entries = append(t.entries, tableEntry[T]{})
	}
	entry := &t.entries[l.slot]
	if entry.link == nil {
		t.count++
	}
	if entry.link != l {
		*entry = tableEntry[T]{link: l, state: new(T)}
	}
	return entry.state
}

// Delete removes the state of l, if there is one.
func (t *Table[T]) Delete(l *Link) {
	if t.Get(l) != nil {
		t.entries[l.slot] = tableEntry[T]{}
		t.count--
	}
}

// Len returns the number of entries.
func (t *Table[T]) Len() int { return t.count }

// All iterates over the entries in a deterministic order. The caller may delete entries meanwhile.
func (t *Table[T]) All() iter.Seq2[*Link, *T] {
	return func(yield func(*Link, *T) bool) {
		for index := 0; index < len(t.entries); index++ {
			if entry := t.entries[index]; entry.link != nil && !yield(entry.link, entry.state) {
				return
			}
		}
	}
}
