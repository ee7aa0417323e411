package link

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxPartialCount and maxPartialBytes limit the incomplete messages of one link. Both are above what a sender's
	// queue limits allow, so what is evicted is the remainder of a late duplicate, or hostile.
	maxPartialCount = 1024
	maxPartialBytes = 3 << 20
	// maxTotalPartialBytes limits the incomplete messages of all links. Above it, the largest holder is closed.
	maxTotalPartialBytes = 8 << 20
	// abandonedPartialTimeout after its last fragment, an incomplete message is taken to be canceled.
	abandonedPartialTimeout = 10 * time.Minute
	// strideLifetime is how long the size of a fragment counts as the sender's limit, which grows with its path MTU.
	strideLifetime = time.Minute
	// fragmentAccountingSize is the memory that a partial message uses for each fragment, received or not.
	fragmentAccountingSize = 24
	// pooledFragmentSize is the capacity of a pooled buffer, which fits a fragment at an MTU of 1,500.
	pooledFragmentSize = 1472
)

// The pools keep a bulk transfer from allocating twice its size.
var (
	fragmentBuffers = sync.Pool{New: func() any { return new([pooledFragmentSize]byte) }}
	messageBuffers  = sync.Pool{New: func() any { return new([MaxMessageSize]byte) }}
)

// copyFragment uses a pooled buffer only if data nearly fills it, because the limits count the bytes of data.
func copyFragment(data []byte) []byte {
	if len(data) < pooledFragmentSize*3/4 || len(data) > pooledFragmentSize {
		return bytes.Clone(data)
	}
	return append(fragmentBuffers.Get().(*[pooledFragmentSize]byte)[:0], data...)
}

// partialMessage collects the fragments of one message.
type partialMessage struct {
	kind                wire.Kind
	number              uint64
	messageSize, stride int
	fragments           [][]byte
	missingCount        int
	heldBytes           int
	updatedAt           time.Duration
}

// MaxUnfragmentedIncomingSize estimates the MaxUnfragmentedSize of the remote end, whose path MTU may be lower.
func (l *Link) MaxUnfragmentedIncomingSize() int {
	if r := &l.receiver; r.stride > 0 && l.endpoint.now < r.strideExpiresAt {
		return min(l.MaxUnfragmentedSize(), r.stride)
	}
	return l.MaxUnfragmentedSize()
}

func (l *Link) handleFragment(now time.Duration, f fragment) error {
	r := &l.receiver
	if r.messages.contains(f.number) {
		return nil
	}
	r.stride, r.strideExpiresAt = f.stride, now+strideLifetime
	for len(r.partials) > 0 && now-r.partials[0].updatedAt > abandonedPartialTimeout {
		l.removePartial(0)
	}
	index := len(r.partials) - 1 // the newest is the most likely
	for index >= 0 && r.partials[index].number != f.number {
		index--
	}
	if index < 0 {
		count := (f.messageSize + f.stride - 1) / f.stride
		index = len(r.partials)
		r.partials = append(r.partials, &partialMessage{
			kind: f.kind, number: f.number, messageSize: f.messageSize, stride: f.stride,
			fragments: make([][]byte, count), missingCount: count,
		})
		l.accountPartialBytes(r.partials[index], count*fragmentAccountingSize)
	}
	partial := r.partials[index]
	partial.updatedAt = now
	if partial.kind != f.kind || partial.messageSize != f.messageSize || partial.stride != f.stride {
		return fmt.Errorf("%w: fragments of message %d disagree on its kind or size", wire.ErrMalformed, f.number)
	}
	if partial.fragments[f.index] != nil {
		return nil
	}
	if partial.missingCount--; partial.missingCount == 0 {
		buffer := messageBuffers.Get().(*[MaxMessageSize]byte)
		defer messageBuffers.Put(buffer)
		for position, data := range partial.fragments {
			copy(buffer[position*f.stride:], data)
		}
		copy(buffer[f.index*f.stride:], f.data)
		l.removePartial(index)
		return l.deliverMessage(now, f.kind, f.number, buffer[:f.messageSize:f.messageSize])
	}
	partial.fragments[f.index] = copyFragment(f.data)
	l.accountPartialBytes(partial, len(f.data))
	l.enforcePartialLimits()
	return nil
}

func (l *Link) accountPartialBytes(partial *partialMessage, change int) {
	partial.heldBytes += change
	l.receiver.partialBytes += change
	l.endpoint.partialBytes += change
}

func (l *Link) removePartial(index int) {
	r := &l.receiver
	l.accountPartialBytes(r.partials[index], -r.partials[index].heldBytes)
	for _, data := range r.partials[index].fragments {
		if cap(data) == pooledFragmentSize {
			fragmentBuffers.Put((*[pooledFragmentSize]byte)(data[:pooledFragmentSize]))
		}
	}
	if r.partials = slices.Delete(r.partials, index, index+1); len(r.partials) == 0 {
		r.partials = nil
	}
}

func (l *Link) releasePartials() {
	l.endpoint.partialBytes -= l.receiver.partialBytes
	l.receiver.partials, l.receiver.partialBytes = nil, 0
}

func (l *Link) enforcePartialLimits() {
	for len(l.receiver.partials) > maxPartialCount || l.receiver.partialBytes > maxPartialBytes {
		l.removePartial(0)
	}
	if l.endpoint.partialBytes <= maxTotalPartialBytes {
		return
	}
	largest := l
	for other := range l.endpoint.Links() {
		if other.receiver.partialBytes > largest.receiver.partialBytes {
			largest = other
		}
	}
	largest.releasePartials()
	largest.Close(ReasonOverload)
}
