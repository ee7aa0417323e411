package link

import (
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// A downlink of referenceDownlinkKbit adds as much weight as an uplink of that rate. A slower one adds
	// more, up to maxSlownessWeight.
	referenceDownlinkKbit = 2000
	maxSlownessWeight     = 16000
	// With more than overloadLinkCount links that wait for live bodies, the uplink delays them more than their downlinks do.
	overloadLinkCount = 64
	// The uplink of a reachable leaf then counts leafUplinkFactor times, so that it finishes early enough to serve others.
	leafUplinkFactor = 10
	// Its weight also doubles in each ageDoublingTime of its body's age, up to the live deadline. So the leaves
	// that have completed one body do not take the uplink from those for which it is about to be due.
	ageDoublingTime = 4 * time.Second
	maxWeightedAge  = 30 * time.Second
	// A relay that this peer dialed counts dialedRelayFactor times, because an attacker can open any number of the other links.
	dialedRelayFactor = 4
)

// serviceClass groups the receivers of live bodies by whom they can pass them on to.
type serviceClass uint8

const (
	serviceOther serviceClass = iota
	serviceTranslatedRelay
	servicePublicRelay

	serviceClassCount
)

// serviceCycle gives each class that has a link waiting a fixed share of the packets. So a hub with a thousand leaves
// completes a body at the other relays first, and hostile relays cannot take the share of the leaves.
var serviceCycle = [...]serviceClass{servicePublicRelay, serviceTranslatedRelay, servicePublicRelay, serviceOther}

// MarkUnreachable says that only the peers which the remote peer dials can fetch from it.
func (l *Link) MarkUnreachable() { l.isUnreachable = true }

func (l *Link) getServiceClass(priority Priority) serviceClass {
	switch remote := &l.claims.remote; {
	case priority != PriorityBody || !remote.IsRelay:
	case remote.IsPublic:
		return servicePublicRelay
	case !l.isUnreachable:
		return serviceTranslatedRelay
	}
	return serviceOther
}

// getWeight returns the link's share of the uplink within one priority and class. Live orders favor the neighbors that pass
// them on fastest, and those whose downlink is too slow to make up for lost time (journal/body-transfer.md).
func (l *Link) getWeight(priority Priority, waitingCount int) float64 {
	if priority != PriorityOrder && priority != PriorityBody {
		return 1
	}
	remote := &l.claims.remote
	slowness := referenceDownlinkKbit / remote.Downlink.Kbit()
	weight := remote.Uplink.Kbit() + min(referenceDownlinkKbit*slowness*slowness, maxSlownessWeight)
	if f := l.sender.queues[priority].peek(); priority == PriorityOrder && f != nil {
		if !remote.IsHub && remote.Downlink.Kbit() < 2000 { weight *= kSlow }
		if f.started && f.number == 0 { weight /= kRepeat }
	}
	switch class := l.getServiceClass(priority); {
	case class == servicePublicRelay && l.IsInitiator():
		return dialedRelayFactor * weight
	case class != serviceOther || priority != PriorityBody || waitingCount <= overloadLinkCount:
	case l.isUnreachable:
		return l.computeAgeFactor() * referenceDownlinkKbit
	default:
		return l.computeAgeFactor() * (referenceDownlinkKbit + min(leafUplinkFactor*remote.Uplink.Kbit(), maxSlownessWeight))
	}
	return weight
}

// SetBodyPublicationTime records when the live body that the remote peer is fetching was published.
func (l *Link) SetBodyPublicationTime(publishedAt time.Duration) { l.bodyPublishedAt = publishedAt }

func (l *Link) computeAgeFactor() float64 {
	return math.Exp2(min(l.endpoint.now-l.bodyPublishedAt, maxWeightedAge).Seconds() / ageDoublingTime.Seconds())
}

// IsUplinkOverloaded reports whether many links wait for pieces of live bodies.
func (e *Endpoint) IsUplinkOverloaded() bool {
	return e.ready[PriorityBody].linkCount > overloadLinkCount
}

// readyQueue holds the links that wait for the uplink at one priority.
type readyQueue struct {
	classes    [serviceClassCount]linkQueue
	linkCount  int
	cycleIndex int
}

func (q *readyQueue) isEmpty() bool { return q.linkCount == 0 }

func (q *readyQueue) push(l *Link, priority Priority) {
	class := &q.classes[l.getServiceClass(priority)]
	class.push(l, l.getWeight(priority, len(class.entries)-class.start))
	q.linkCount++
}

// pop requires a queue that is not empty.
func (q *readyQueue) pop() *Link {
	for q.linkCount--; ; {
		class := &q.classes[serviceCycle[q.cycleIndex]]
		if q.cycleIndex = (q.cycleIndex + 1) % len(serviceCycle); !class.isEmpty() {
			return class.pop()
		}
	}
}

// linkQueue orders the links of one class, by self-clocked fair queueing.
type linkQueue struct {
	entries     []linkQueueEntry // in order of turn, from start
	start       int
	virtualTime float64
}

type linkQueueEntry struct {
	link *Link
	turn float64
}

func (q *linkQueue) isEmpty() bool { return q.start == len(q.entries) }

// push gives l turns in proportion to weight. With equal weights the queue is first in, first out.
func (q *linkQueue) push(l *Link, weight float64) {
	turn := q.virtualTime + 1/weight
	offset := sort.Search(len(q.entries)-q.start, func(offset int) bool { return q.entries[q.start+offset].turn > turn })
	q.entries = slices.Insert(q.entries, q.start+offset, linkQueueEntry{l, turn})
}

func (q *linkQueue) pop() *Link {
	entry := q.entries[q.start]
	q.virtualTime = entry.turn
	if q.start++; 2*q.start >= len(q.entries) {
		q.entries, q.start = slices.Delete(q.entries, 0, q.start), 0
	}
	return entry.link
}
