package link

import "time"

// SetTunneled records whether this peer's datagrams pass tunnels instead of UDP. Such a peer is a leaf, and not public.
// It probes every link, which moves the remote end to the new path.
func (e *Endpoint) SetTunneled(now time.Duration, isTunneled bool) {
	e.access.isTunneled = isTunneled
	e.updateAccess(now)
	e.ProbeAll()
}
