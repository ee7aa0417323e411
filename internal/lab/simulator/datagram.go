package simulator

import (
	"math/bits"
	"sync"
	"time"

	"marrowbasin.example/quorumcast/internal/lab/netmodel"
	"marrowbasin.example/quorumcast/internal/lab/scenario"
)

// minBufferSize is the capacity of the smallest pooled buffer. Each further pool doubles it.
const minBufferSize = 64

// datagram is a packet on its way, with its bytes.
type datagram struct {
	netmodel.Packet
	data []byte
	// at is the time of its next step: the arrival at the downlink queue, and then the departure from it.
	at time.Duration
	// rank orders arrivals at the same time, by sender and then by sequence number.
	rank          uint64
	receiverIndex int
	next          *datagram
	// segment is nil for UDP.
	segment *segment
	// receivers lists the stations that do not lose a broadcast. isTransmitted marks the copy for one of them.
	receivers     []int
	isTransmitted bool
	// followsDrop means that the receiver's socket has dropped a datagram since the previous one.
	followsDrop bool
	// passage is valid between peers that have a probe.
	passage passage
}

// datagramPools covers every size up to the largest MTU, 65,535.
var datagramPools [11]sync.Pool

func getPoolIndex(size int) int { return bits.Len(uint(max(size, 1)-1) / minBufferSize) }

// newDatagram returns a datagram with a copy of data.
func newDatagram(data []byte) *datagram {
	poolIndex := getPoolIndex(len(data))
	d, isPooled := datagramPools[poolIndex].Get().(*datagram)
	if !isPooled {
		d = &datagram{data: make([]byte, 0, minBufferSize<<poolIndex)}
	}
	d.data, d.segment, d.receivers, d.isTransmitted = append(d.data[:0], data...), nil, nil, false
	return d
}

func (d *datagram) release() { datagramPools[getPoolIndex(cap(d.data))].Put(d) }

// datagramQueue is a first-in, first-out list.
type datagramQueue struct {
	head, tail *datagram
	length     int
}

func (q *datagramQueue) push(d *datagram) {
	if q.head == nil {
		q.head = d
	} else {
		q.tail.next = d
	}
	q.tail = d
	q.length++
}

func (q *datagramQueue) pop() *datagram {
	d := q.head
	q.head, d.next = d.next, nil
	q.length--
	return d
}

func (q *datagramQueue) getNextTime() time.Duration {
	if q.head == nil {
		return scenario.Forever
	}
	return q.head.at
}

// arrivalHeap is a binary min-heap. It keeps each key beside its pointer, which container/heap's
// interface calls and a pointer load for each comparison would make several times slower.
type arrivalHeap []arrival

type arrival struct {
	at       time.Duration
	rank     uint64
	datagram *datagram
}

func (a *arrival) precedes(other *arrival) bool {
	return a.at < other.at || a.at == other.at && a.rank < other.rank
}

func (h *arrivalHeap) push(d *datagram) {
	*h = append(*h, arrival{d.at, d.rank, d})
	heap := *h
	for child := len(heap) - 1; child > 0 && heap[child].precedes(&heap[(child-1)/2]); child = (child - 1) / 2 {
		heap[child], heap[(child-1)/2] = heap[(child-1)/2], heap[child]
	}
}

func (h *arrivalHeap) pop() *datagram {
	heap, last := *h, len(*h)-1
	first := heap[0].datagram
	heap[0], heap[last] = heap[last], arrival{}
	*h = heap[:last]
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && heap[child+1].precedes(&heap[child]) {
			child++
		}
		if !heap[child].precedes(&heap[parent]) {
			break
		}
		heap[parent], heap[child] = heap[child], heap[parent]
	}
	return first
}

func (h arrivalHeap) getNextTime() time.Duration {
	if len(h) == 0 {
		return scenario.Forever
	}
	return h[0].at
}
