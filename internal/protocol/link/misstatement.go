package link

import "time"

// Misstatement falsifies what an Endpoint states and no neighbor can check. The lab's hostile peers use it.
// The zero value states the truth.
type Misstatement struct {
	// Access, unless it is nil, is claimed in place of the measured rates and roles.
	Access *AccessEstimate
	// HidesRoundTrip reports each link's round trip as the delay of its acknowledgements.
	HidesRoundTrip bool
}

// SetMisstatement applies m to all present and future links.
func (e *Endpoint) SetMisstatement(m Misstatement) {
	e.misstatement = m
	for l := range e.Links() {
		l.announceClaim(true)
	}
}

func (e *Endpoint) buildClaim() claim {
	if access := e.misstatement.Access; access != nil {
		return encodeClaim(*access)
	}
	return encodeClaim(e.access.announced)
}

// getStatedArrival returns the arrival time that an acknowledgement states for the packet with the largest number.
func (l *Link) getStatedArrival() time.Duration {
	if l.endpoint.misstatement.HidesRoundTrip {
		return l.receiver.largestArrivedAt - l.path.minRoundTrip
	}
	return l.receiver.largestArrivedAt
}
