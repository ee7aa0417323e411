package reconcile

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// maxArrivalCount limits the orders whose arrival is remembered: 5 minutes of the specified peak rate.
	maxArrivalCount = 256
	// maxArrivalQueryCount limits the orders in one KindArrivalQuery.
	maxArrivalQueryCount = 128
	// maxArrivalAge keeps a reported age from overflowing.
	maxArrivalAge = 10 * 365 * 24 * time.Hour
)

// arrivalKind says what the time at which a peer accepted an order proves about its publication.
type arrivalKind uint8

const (
	arrivalNotHeld   arrivalKind = iota
	arrivalLate                  // by reconciliation, at a synchronized peer
	arrivalUncertain             // live, at a peer that was slow, recovering or not synchronized
	arrivalPrompt                // live, at any other peer: the order was published seconds earlier
	arrivalUnknown               // forgotten, or part of a backlog: the order may be any older
	arrivalKindBits  = 3
)

type arrival struct {
	acceptedAt time.Duration
	shortID    uint32 // the upper half of the ID's prefix
	kind       arrivalKind
}

// arrivalLog remembers when this peer accepted its latest orders, for recovering partners.
type arrivalLog struct {
	arrivals []arrival // a ring buffer, whose oldest element is at nextIndex once it is full
	// startsAt is the latest time at which a held order that is not in arrivals can have been accepted.
	startsAt  time.Duration
	nextIndex int
}

func (r *Reconciler) recordArrival(now time.Duration, write orderset.Write) {
	entry := arrival{acceptedAt: now, shortID: uint32(write.Order.ID().Prefix() >> 32), kind: arrivalPrompt}
	switch listed := r.missing.find(write.Order.ID()); {
	case listed != nil && !listed.isRecent || r.config.IsResuming(now):
		entry.kind = arrivalUnknown
	case write.Origin == orderset.OriginCatchUp:
		entry.kind = arrivalLate
	case r.recovery.isActive || !r.progress.isSynchronized || link.IsSlow(r.config.Link):
		entry.kind = arrivalUncertain
	}
	log := &r.arrivals
	if len(log.arrivals) < maxArrivalCount {
		log.arrivals = append(log.arrivals, entry)
		return
	}
	log.startsAt, log.arrivals[log.nextIndex] = log.arrivals[log.nextIndex].acceptedAt, entry
	log.nextIndex = (log.nextIndex + 1) % maxArrivalCount
}

func (r *Reconciler) findArrival(now time.Duration, prefix uint64) arrival {
	if _, isHeld := r.orderSet.FindByPrefix(prefix); !isHeld {
		return arrival{acceptedAt: now, kind: arrivalNotHeld}
	}
	if index := slices.IndexFunc(r.arrivals.arrivals, func(a arrival) bool { return a.shortID == uint32(prefix>>32) }); index >= 0 {
		return r.arrivals.arrivals[index]
	}
	return arrival{acceptedAt: r.arrivals.startsAt, kind: arrivalUnknown}
}

// handleArrivalQuery reports for how long this peer has held each order. The answer is shorter than the query.
func (r *Reconciler) handleArrivalQuery(now time.Duration, p *partner, body []byte) error {
	reader := wire.NewReader(body)
	answer := []byte{reader.Byte()}
	if !r.admitClient(now, p, len(body)) || !p.service.queryBudget.Take(now, 1) {
		return nil
	}
	for count := 0; reader.Len() > 0 && count < maxArrivalQueryCount; count++ {
		found := r.findArrival(now, reader.Uint64())
		answer = binary.AppendUvarint(answer, uint64((now-found.acceptedAt).Milliseconds())<<arrivalKindBits|uint64(found.kind))
	}
	if reader.Finish() == nil {
		r.sendShortResponse(now, p, KindArrivalAnswer, answer)
	}
	return reader.Finish()
}
