package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	// A downlink counts as overloaded above these shares of its nominal rate. Bulk data may use all of it,
	// because nothing urgent depends on the queue staying short once the urgent traffic has its headroom.
	urgentUtilization = 0.95
	bulkUtilization   = 1.0
	// busyUtilization is above what a flood or a trickle of pieces from hostile neighbors uses.
	busyUtilization = 0.25
	// maxDownlinkBacklog bounds how long a past overload is remembered.
	maxDownlinkBacklog = 6 * time.Second
	// A gap shorter than the time of minIdleBytes may be a signature check, or a packet that the NAT has dropped.
	minIdleBytes = 100
	// A queue that drains at 25 kbit/s or more delivers a packet in each maxQueuedPacketGap.
	maxQueuedPacketGap = 400 * time.Millisecond

	// MaxSlowKbit is the downlink rate below which a burst of orders leaves little to spare.
	MaxSlowKbit = 100
	// A link may waste maxWasteBurstBytes of a slow or metered downlink, and then maxWasteShare of its rate, up to maxWasteKbit.
	maxWasteBurstBytes = 3 << 10
	maxWasteShare      = 0.01
	maxWasteKbit       = 0.25
)

// downlinkMeter models the queue that all neighbors share, from the packets that arrive.
type downlinkMeter struct {
	urgent, bulk, busy wire.Budget
	byteCount          int64
	// arrivedAt is the end of the last packet, and idleAt the last start of one that did not wait in the queue.
	arrivedAt, idleAt time.Duration
	// drainedAt is GetDownlinkDrainedAt according to the timestamps of the packets that have arrived.
	drainedAt time.Duration
	// largeArrivedAt is the arrival of the last packet above three quarters of the MTU.
	largeArrivedAt time.Duration
	transmitTime   time.Duration // of the last packet
	filter         waitFilter
}

func (m *downlinkMeter) setRate(now time.Duration, access AccessEstimate) {
	m.urgent.SetLimits(now, newPacer(access.Downlink*urgentUtilization, access.MTU))
	m.bulk.SetLimits(now, newPacer(access.Downlink*bulkUtilization, access.MTU))
	m.busy.SetLimits(now, newPacer(access.Downlink*busyUtilization, access.MTU))
}

func (e *Endpoint) isSlow() bool { return e.access.estimate.IsSlow() }

func (e *Endpoint) chargeDownlink(budget *wire.Budget, size int) {
	if size < 0 || budget.ReadyAt(e.now, 0) < e.now+maxDownlinkBacklog {
		budget.Charge(e.now, float64(size))
	}
}

// chargeArrival charges a packet of size bytes, with its IP header, to the downlink.
func (e *Endpoint) chargeArrival(size int) {
	m := &e.downlink
	transmitTime := e.GetAccessEstimate().Downlink.ComputeTransmitTime(size)
	if e.now-m.arrivedAt > e.GetAccessEstimate().Downlink.ComputeTransmitTime(size+size/8+minIdleBytes)+timerGranularity {
		m.idleAt = e.now - transmitTime
	}
	e.access.downlink.queue.recordPair(size, e.now-m.arrivedAt)
	if m.arrivedAt = e.now; size > e.access.mtu.size*3/4 {
		m.largeArrivedAt = e.now
	}
	m.byteCount, m.transmitTime = m.byteCount+int64(size), transmitTime
	e.chargeDownlink(&m.urgent, size)
	e.chargeDownlink(&m.bulk, size)
	e.chargeDownlink(&m.busy, size)
	e.access.downlink.queue.byteCount += size
}

// GetDownlinkIdleAt returns the latest time at which the queue of the downlink is known to have been empty.
// A packet that should have entered the queue by then, and has not arrived, is lost.
func (e *Endpoint) GetDownlinkIdleAt() time.Duration {
	access := e.GetAccessEstimate()
	if startedAt := e.now - access.Downlink.ComputeTransmitTime(access.MTU+minIdleBytes); startedAt > e.downlink.arrivedAt {
		return startedAt
	}
	return e.downlink.idleAt
}

// GetDownlinkDrainedAt returns a time such that no response that was due by then is still in the queue of the downlink.
// Unlike GetDownlinkIdleAt, it does not rest on the estimate of the rate, so it holds at the start of a fade.
func (e *Endpoint) GetDownlinkDrainedAt() time.Duration {
	if silentSince := e.now - maxQueuedPacketGap; silentSince > e.downlink.arrivedAt {
		return silentSince
	}
	return e.downlink.drainedAt
}

// ReserveDownlink keeps size bytes of the downlink free of bulk data, as headroom for traffic that arrives at random times.
func (e *Endpoint) ReserveDownlink(size int) { e.chargeDownlink(&e.downlink.bulk, size) }

// DownlinkBacklog returns how long the downlink would have to stay idle to make up for its recent overload,
// as it applies to data of the given priority. A receiver requests that much less.
func (e *Endpoint) DownlinkBacklog(priority Priority) time.Duration {
	if priority < PriorityBody {
		return e.downlink.urgent.ReadyAt(e.now, 0) - e.now
	}
	return e.downlink.bulk.ReadyAt(e.now, 0) - e.now
}

// CountReceivedBytes returns the size of all packets that have arrived, with their IP headers.
func (e *Endpoint) CountReceivedBytes() int64 { return e.downlink.byteCount }

// HasWasteDebt reports whether ChargeWaste has lately been called.
func (l *Link) HasWasteDebt() bool { return l.wasteDebtUntil > l.endpoint.now }

// IsDownlinkBusy reports whether packets have lately arrived at more than busyUtilization of the nominal rate.
func (e *Endpoint) IsDownlinkBusy() bool { return e.downlink.busy.Available(e.now) < 0 }

// ChargeWaste records a received message that an honest peer would seldom send, but that proves nothing. A slow
// or metered downlink cannot spare a steady stream of those, so their link is closed. That is no ban.
func (l *Link) ChargeWaste(bodySize int) {
	e := l.endpoint
	class := e.access.estimate
	if !e.isSlow() && !class.IsMetered || l.liveness.isHandlingCleartext {
		return
	}
	wasteKbit := min(class.Downlink.Kbit()*maxWasteShare, maxWasteKbit)
	l.wasteDebtUntil = max(l.wasteDebtUntil, e.now) + ComputeTransmitTime(l.ComputeWireSize(bodySize), wasteKbit)
	if l.wasteDebtUntil-e.now > ComputeTransmitTime(maxWasteBurstBytes, wasteKbit) {
		l.Close(ReasonOverload)
	}
}
