package link

import "time"

// SetTunneled records whether this peer's datagrams pass tunnels instead of UDP. Such a peer is a leaf, and not public.
// It probes every link, which moves the remote end to the new path.
func (e *Endpoint) SetTunneled(now time.Duration, isTunneled bool) {
	if e.access.isTunneled = isTunneled; !isTunneled { // The measurements describe TCP's loss recovery, not the access link.
		e.access.mtu, e.access.site.suspended = newMTUMeter(e.config.Session.Link), nil
		uplink, downlink := e.newRateMeters()
		e.replaceRateMeters(now, uplink, downlink)
	}
	e.updateAccess(now)
	e.ProbeAll()
}
