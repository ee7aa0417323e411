package link

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// siteMeasurementDelay lets the links over the access link open, which takes longer than in a LAN.
const siteMeasurementDelay = 10 * time.Second

// siteAccess makes a peer whose links are all local measure its rates on those: every order reaches it through the LAN.
// The rates of the access link return with the first other link.
type siteAccess struct {
	hasHadLocalLink bool
	measureAt       time.Duration   // wire.Never unless all links are local
	suspended       *suspendedRates // nil unless the rate meters describe the LAN
}

// suspendedRates holds the measurements of an access link that is not in use.
type suspendedRates struct {
	uplink, downlink rateMeter
}

// MarkLocal says that the link stays inside a LAN, so that its packets say nothing about the access link.
// It must be called during Handler.HandleLinkUp.
func (l *Link) MarkLocal() { l.isLocal, l.endpoint.access.site.hasHadLocalLink = true, true }

// IsLocal reports whether MarkLocal has been called.
func (l *Link) IsLocal() bool { return l.isLocal }

// isBesideUplink reports whether the packets of a local link cannot be passing the uplink, since a round trip has been
// shorter than the time of one packet there. A local address may lie behind a slow radio too.
// A configured limit applies to all links.
func (l *Link) isBesideUplink() bool {
	e := l.endpoint
	return l.isLocal && e.access.site.suspended == nil && !e.config.IsUplinkCapped &&
		l.path.minRoundTrip < e.access.estimate.Uplink.ComputeTransmitTime(l.getPacketOverhead())
}

// sendBesideUplink sends what the window of l and the remote downlink allow.
func (e *Endpoint) sendBesideUplink(now time.Duration, l *Link) {
	for priority := PriorityControl; priority < priorityCount; {
		if l.discardExpired(now, priority); !l.hasPacketReady(now, priority) {
			priority++
			continue
		}
		e.isSendingBesideUplink = true
		l.sendPacket(now, priority)
		e.isSendingBesideUplink, priority = false, PriorityControl
	}
}

// handleLinkSetChange runs after a link has opened or closed.
func (e *Endpoint) handleLinkSetChange(now time.Duration) {
	a := &e.access
	if !a.site.hasHadLocalLink {
		return
	}
	hasLocalLink, hasOtherLink := false, false
	for l := range e.Links() {
		hasLocalLink, hasOtherLink = hasLocalLink || l.isLocal, hasOtherLink || !l.isLocal
	}
	if hasLocalLink && !hasOtherLink {
		a.site.measureAt = min(a.site.measureAt, now+siteMeasurementDelay)
		a.wakeAt(max(a.site.measureAt, now))
		return
	}
	suspended := a.site.suspended
	if a.site.measureAt, a.site.suspended = wire.Never, nil; suspended != nil {
		e.replaceRateMeters(now, suspended.uplink, suspended.downlink)
	}
}

func (e *Endpoint) startSiteMeasurement(now time.Duration) {
	if a := &e.access; a.site.suspended == nil && a.isDue(now, a.site.measureAt) {
		a.site.suspended = &suspendedRates{a.uplink, a.downlink}
		for _, m := range a.listMeters() {
			m.hasSample, m.holdoff, m.maxPartnerScore = false, minTrainHoldoff, 0
			e.requestTrain(now, m)
		}
	}
}

func (e *Endpoint) replaceRateMeters(now time.Duration, uplink, downlink rateMeter) {
	a := &e.access
	a.uplink, a.downlink, a.arrivals, a.growth = uplink, downlink, throughputMeter{startedAt: now}, newUplinkGrowth()
	e.updateAccess(now)
	for l := range e.Links() {
		e.considerPartner(now, l)
	}
	a.wakeAt(now)
}
