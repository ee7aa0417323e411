package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// timerHeap is a binary min-heap of links by deadline. Every packet changes a deadline, so the heap holds
// the deadlines itself: comparing them through the links costs a cache miss at each level.
type timerHeap []linkTimer

type linkTimer struct {
	deadline time.Duration
	link     *Link
}

// add adds a link without a deadline.
func (h *timerHeap) add(l *Link) {
	l.heapIndex = len(*h)
	*h = append(*h, linkTimer{wire.Never, l})
}

func (h *timerHeap) remove(index int) {
	last := len(*h) - 1
	moved := (*h)[last]
	(*h)[last] = linkTimer{}
	if *h = (*h)[:last]; index < last {
		h.reposition(index, moved)
	}
}

func (h timerHeap) setDeadline(index int, deadline time.Duration) {
	if h[index].deadline != deadline {
		h.reposition(index, linkTimer{deadline, h[index].link})
	}
}

// reposition replaces the element at index with timer, and restores the order.
func (h timerHeap) reposition(index int, timer linkTimer) {
	for ; index > 0 && timer.deadline < h[(index-1)/2].deadline; index = (index - 1) / 2 {
		h.store(index, h[(index-1)/2])
	}
	for child := 2*index + 1; child < len(h); index, child = child, 2*child+1 {
		if child+1 < len(h) && h[child+1].deadline < h[child].deadline {
			child++
		}
		if h[child].deadline >= timer.deadline {
			break
		}
		h.store(index, h[child])
	}
	h.store(index, timer)
}

func (h timerHeap) store(index int, timer linkTimer) {
	h[index], timer.link.heapIndex = timer, index
}
