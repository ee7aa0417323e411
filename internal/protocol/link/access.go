package link

import (
	"fmt"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// minRate is that of the slowest supported link, 9.6 kbit/s. Only a capped rate can be lower.
	minRate Rate = 1200
	// initialRate, 64 kbit/s, is the first guess for a rate that is not stated. It makes the peer a slow leaf.
	initialRate Rate = 8000

	// Neighbors learn of a rate that differs from the announced one by announcedRatio: with the next packet if it is
	// higher, and at once if it is lower or differs by urgentRatio.
	announcedRatio = 1.15
	urgentRatio    = 2

	accessStateVersion = 1
	// The delay between a change and its write doubles from minSaveDelay to maxSaveDelay, to spare flash memory.
	minSaveDelay = 2 * time.Second
	maxSaveDelay = 10 * time.Minute
)

// access holds the measurements of this peer's own access link.
type access struct {
	estimate, announced AccessEstimate
	announcedAt         time.Duration
	isPublic            bool
	isTunneled          bool // see SetTunneled

	uplink, downlink rateMeter
	arrivals         throughputMeter
	growth           uplinkGrowth
	saturation       saturationDetector
	mtu              mtuMeter
	nat              natMeter
	sharing          sharingDetector
	site             siteAccess
	// trainBudget limits the bytes of the trains that neighbors request, and meteredBudget those of all trains at a metered peer.
	// Echoes have a budget of their own, so that a crowd that requests trains cannot keep a neighbor from measuring its uplink.
	trainBudget, meteredBudget, echoBudget wire.Budget

	// measureAt is the time of the next run of runMeasurements.
	measureAt         time.Duration
	saveAt, saveDelay time.Duration
	backlogUntil      time.Duration // see RecordSocketDelay
	observer          func(now time.Duration, l *Link)
	// isUplinkReserved is nil, or the argument of ReserveUplink.
	isUplinkReserved func(now time.Duration) bool
}

// AccessStatus is an AccessEstimate with what else a status report shows. A value that is not measured is a first guess.
type AccessStatus struct {
	AccessEstimate
	IsUplinkMeasured, IsDownlinkMeasured, IsMTUMeasured bool
	// NATTimeout is the longest silence that a NAT mapping was seen to survive, or 0 if none was tested.
	NATTimeout time.Duration
	// HasMappingExpired says that a longer silence has ended a mapping. Otherwise NATTimeout is a lower bound.
	HasMappingExpired bool
}

// GetAccessStatus returns the state of the measurements of this peer's access link.
func (e *Endpoint) GetAccessStatus() AccessStatus {
	a := &e.access
	status := AccessStatus{
		AccessEstimate: a.estimate, HasMappingExpired: a.nat.hasExpired,
		IsUplinkMeasured: a.uplink.isMeasured, IsDownlinkMeasured: a.downlink.isMeasured, IsMTUMeasured: a.mtu.isMeasured,
	}
	if a.nat.isMeasured && !a.estimate.IsPublic {
		status.NATTimeout = a.nat.timeout
	}
	return status
}

// ObserveAccess sets the function that is called after the remote estimate of l has changed, or with nil, the local one.
func (e *Endpoint) ObserveAccess(observer func(now time.Duration, l *Link)) {
	e.access.observer = observer
}

// SetPublic records whether peers that this one has not contacted can reach it. A stated NAT overrides that.
func (e *Endpoint) SetPublic(now time.Duration, isPublic bool) {
	e.access.isPublic = isPublic
	e.updateAccess(now)
}

func (a *access) notifyObserver(now time.Duration, l *Link) {
	if a.observer != nil {
		a.observer(now, l)
	}
}

// initializeAccess starts from the saved measurements, or else from the stated class.
func (e *Endpoint) initializeAccess() {
	a := &e.access
	uplink, downlink := e.newRateMeters()
	*a = access{
		uplink:        uplink,
		downlink:      downlink,
		growth:        newUplinkGrowth(),
		saturation:    saturationDetector{confirmAt: wire.Never},
		mtu:           newMTUMeter(e.config.Session.Link),
		nat:           newNATMeter(),
		sharing:       newSharingDetector(),
		site:          siteAccess{measureAt: wire.Never},
		meteredBudget: wire.NewBudget(meteredTrainRate, meteredTrainBurst),
		backlogUntil:  distantPast,
		announcedAt:   distantPast, measureAt: wire.Never, saveAt: wire.Never, saveDelay: minSaveDelay,
	}
	if err := e.restoreAccess(e.config.SavedState); err != nil && e.config.Session.Logger != nil {
		e.config.Session.Logger.Warn("saved link measurements are unreadable; measuring again", "error", err)
	}
	a.estimate = e.computeAccess()
	a.announced = a.estimate
	e.pacer, a.trainBudget = newPacer(a.getPacingRate(), a.estimate.MTU), newTrainBudget(a.estimate.Uplink)
	a.echoBudget, e.sessionlessBudget = a.trainBudget, newSessionlessBudget(a.estimate)
	e.downlink.setRate(0, a.estimate)
}

func (e *Endpoint) newRateMeters() (uplink, downlink rateMeter) {
	stated, defaults := e.config.Session.Link, record.LinkClass{}.WithDefaults()
	return newRateMeter(directionUp, stated.UplinkKbit, defaults.UplinkKbit, e.config.IsUplinkCapped),
		newRateMeter(directionDown, stated.DownlinkKbit, defaults.DownlinkKbit, e.config.IsDownlinkCapped)
}

func (e *Endpoint) computeAccess() AccessEstimate {
	a, stated, certified := &e.access, e.config.Session.Link, e.config.Session.Certificate.Link
	estimate := AccessEstimate{
		Uplink: a.uplink.rate, Downlink: a.downlink.rate, MTU: a.mtu.size, IsRelay: a.estimate.IsRelay, IsHub: a.estimate.IsHub,
		IsPublic: a.isPublic && !stated.NAT && !certified.NAT, IsMetered: stated.Metered,
	}.assignRoles()
	// The configuration may state more than the certificate, but neighbors grant only the roles of the latter.
	granted := encodeClaim(estimate).decode(certified)
	estimate.IsRelay, estimate.IsHub = granted.IsRelay, granted.IsHub
	if estimate.IsTunneled = a.isTunneled; a.isTunneled {
		estimate.IsPublic, estimate.IsRelay, estimate.IsHub = false, false, false
	}
	return estimate
}

// updateAccess applies a changed measurement to the pacers and the links, and tells the neighbors.
func (e *Endpoint) updateAccess(now time.Duration) {
	a := &e.access
	estimate := e.computeAccess()
	if estimate == a.estimate {
		return
	}
	a.estimate = estimate
	e.pacer.SetLimits(now, newPacer(a.getPacingRate(), estimate.MTU))
	e.sessionlessBudget.SetLimits(now, newSessionlessBudget(estimate))
	a.trainBudget.SetLimits(now, newTrainBudget(estimate.Uplink))
	a.echoBudget.SetLimits(now, newTrainBudget(estimate.Uplink))
	e.downlink.setRate(now, estimate)
	e.sessions.SetUplinkRate(now, float64(estimate.Uplink))

	withOldRates := estimate
	withOldRates.Uplink, withOldRates.Downlink = a.announced.Uplink, a.announced.Downlink
	uplinkRatio, downlinkRatio := estimate.Uplink/a.announced.Uplink, estimate.Downlink/a.announced.Downlink
	isUrgent := withOldRates != a.announced || min(uplinkRatio, downlinkRatio) < 1/announcedRatio ||
		max(uplinkRatio, downlinkRatio) > urgentRatio
	isAnnounced := isUrgent || max(uplinkRatio, downlinkRatio) > announcedRatio
	if isAnnounced {
		e.logDebug("link estimate changed", "uplink_kbit", int(estimate.Uplink.Kbit()),
			"downlink_kbit", int(estimate.Downlink.Kbit()), "mtu", estimate.MTU)
		a.announced, a.announcedAt = estimate, now
		a.scheduleSave(now)
	}
	for l := range e.Links() {
		if l.applyEstimates(now); isAnnounced {
			l.announceClaim(isUrgent)
		}
	}
	a.notifyObserver(now, nil)
}

func (a *access) listMeters() [2]*rateMeter { return [...]*rateMeter{&a.downlink, &a.uplink} }

func (a *access) wakeAt(deadline time.Duration) { a.measureAt = min(a.measureAt, deadline) }

// isDue reports whether deadline has passed. If not, it schedules runMeasurements for then.
func (a *access) isDue(now, deadline time.Duration) bool {
	if now < deadline {
		a.wakeAt(deadline)
	}
	return now >= deadline
}

// runMeasurements advances every measurement that depends on time or on the set of links. Each requests its next run.
func (e *Endpoint) runMeasurements(now time.Duration) {
	a := &e.access
	if now < a.measureAt {
		return
	}
	a.measureAt = wire.Never
	e.startSiteMeasurement(now)
	for _, m := range a.listMeters() {
		e.confirmQueue(now, m)
		e.advanceRateMeasurement(now, m)
	}
	if a.site.suspended != nil { // The MTU, the NAT timeout and the saved state describe only the access link.
		return
	}
	e.advanceMTUMeasurement(now)
	e.advanceNATMeasurement(now)
	if a.isDue(now, a.saveAt) {
		a.saveAt, a.saveDelay = wire.Never, min(2*a.saveDelay, maxSaveDelay)
		if e.config.SaveState != nil {
			e.config.SaveState(e.encodeAccess())
		}
	}
}

// selectPartner returns the responsive link with the highest positive score, or nil. It prefers the links that this
// peer dialed, because an attacker can open any number of the others.
func (e *Endpoint) selectPartner(computeScore func(*Link) float64) (best *Link) {
	const dialedWeight = 4
	bestScore := 0.0
	for l := range e.Links() {
		score := computeScore(l) * (1 + e.config.Session.Random.Float64())
		if l.IsInitiator() {
			score *= dialedWeight
		}
		if score > bestScore && l.IsResponsive() && l.isRepresentative() && !l.isRemoteBusy {
			best, bestScore = l, score
		}
	}
	return best
}

func (e *Endpoint) logDebug(message string, attributes ...any) {
	if logger := e.config.Session.Logger; logger != nil {
		logger.Debug(message, attributes...)
	}
}

func (e *Endpoint) addJitter(mean time.Duration) time.Duration {
	return wire.AddJitter(e.config.Session.Random, mean)
}

func (a *access) scheduleSave(now time.Duration) {
	a.saveAt = min(a.saveAt, now+a.saveDelay)
	a.wakeAt(a.saveAt)
}

// listMeasuredFlags returns the flags of the saved state, from the lowest bit.
func (a *access) listMeasuredFlags() [5]*bool {
	return [...]*bool{&a.uplink.isMeasured, &a.downlink.isMeasured, &a.mtu.isMeasured, &a.nat.isMeasured, &a.nat.hasExpired}
}

// encodeAccess returns the version, the measured flags, the peak rates, the NAT timeout in seconds, and a claim.
func (e *Endpoint) encodeAccess() []byte {
	a, flags := &e.access, byte(0)
	for index, isMeasured := range a.listMeasuredFlags() {
		if *isMeasured {
			flags |= 1 << index
		}
	}
	c := encodeClaim(a.estimate)
	return append([]byte{
		accessStateVersion, flags, encodeRate(a.uplink.peak), encodeRate(a.downlink.peak), byte(a.nat.timeout / time.Second),
	}, c[:]...)
}

func (e *Endpoint) restoreAccess(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	a, stated, reader := &e.access, e.config.Session.Link, wire.NewReader(encoded)
	if version := reader.Byte(); version != accessStateVersion {
		return fmt.Errorf("state version %d, expected %d", version, accessStateVersion)
	}
	flags, uplinkPeak, downlinkPeak, natSeconds := reader.Byte(), reader.Byte(), reader.Byte(), reader.Byte()
	c := readClaim(reader)
	saved := c.decode(stated)
	if err := reader.Err(); err != nil {
		return err
	}
	for index, isMeasured := range a.listMeasuredFlags() {
		*isMeasured = flags>>index&1 == 1
	}
	a.estimate, a.isPublic, a.mtu.size = saved, saved.IsPublic, saved.MTU
	a.uplink.restoreRates(c[1], uplinkPeak)
	if a.downlink.restoreRates(c[2], downlinkPeak); a.downlink.limit > max(ConvertKbit(stated.DownlinkKbit), minRate) {
		a.uplink.limit = a.uplink.ceiling
	}
	a.nat.timeout = min(max(time.Duration(natSeconds)*time.Second, minNATTimeout), maxNATTimeout)
	return nil
}

func (m *rateMeter) restoreRates(rate, peak byte) {
	if max(rate, peak) > encodeRate(m.limit) {
		m.limit = m.ceiling
	}
	m.rate, m.peak = decodeRate(rate, m.limit.Kbit()), decodeRate(peak, m.limit.Kbit())
	if m.isMeasured {
		m.isVerified, m.hasSample, m.lowerBound = true, true, m.rate
	}
}
