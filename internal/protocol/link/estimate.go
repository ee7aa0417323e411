package link

import (
	"time"

	"marrowbasin.example/quorumcast/record"
)

const (
	// minRelayRate, 500 kbit/s, is the uplink that forwards one copy of the largest stated burst, 437 kbit/s.
	minRelayRate Rate = 62_500
	// minHubRate is the uplink that forwards about ten copies of it.
	minHubRate = 10 * minRelayRate
	// A peer keeps its role down to roleHysteresis of the role's rate, so that the error of a measurement does not change it.
	roleHysteresis = 0.7
)

// Rate is a link rate in bytes per second. It counts IP headers, and packets that are then lost at random.
type Rate float64

// ConvertKbit converts a rate in kbit/s.
func ConvertKbit(kbit float64) Rate { return Rate(kbit * 125) }

func computeRate(byteCount int, duration time.Duration) Rate {
	return Rate(float64(byteCount) / max(duration, time.Microsecond).Seconds())
}

// Kbit returns the rate in kbit/s.
func (r Rate) Kbit() float64 { return float64(r) / 125 }

// ComputeTransmitTime returns the time that size bytes take.
func (r Rate) ComputeTransmitTime(size int) time.Duration {
	return time.Duration(float64(size) / float64(r) * float64(time.Second))
}

// ComputeBytesIn returns the number of bytes that pass in duration, at most 1 GiB.
func (r Rate) ComputeBytesIn(duration time.Duration) int {
	return int(min(float64(r)*duration.Seconds(), 1<<30))
}

// Liveness says whether the remote peer answers.
type Liveness uint8

// The states of Liveness.
const (
	LivenessAlive        Liveness = iota // the last transmission was acknowledged, or is not yet overdue
	LivenessSuspect                      // it timed out, which random loss explains
	LivenessUnresponsive                 // several in a row timed out, and only probes are sent
	LivenessClosed
)

// AccessEstimate describes the access link of one peer, which all its links share. The rates are positive.
type AccessEstimate struct {
	Uplink, Downlink Rate
	MTU              int
	// IsRelay says that the peer offers to forward orders. The others are leaves.
	IsRelay bool
	// IsHub says that the peer is a public relay with a fast uplink.
	IsHub bool
	// IsPublic says that the peer is known to receive packets from peers that it has not contacted.
	IsPublic  bool
	IsMetered bool
	// IsTunneled says that the peer's datagrams leave its site through TCP connections.
	IsTunneled bool
}

// IsSlow reports whether a burst fills the downlink for so long that deadlines depend on how it is used.
func (a AccessEstimate) IsSlow() bool { return a.Downlink.Kbit() < MaxSlowKbit }

// HasHubRate reports whether the uplink is that of a hub, whether or not the peer is known to be public.
func (a AccessEstimate) HasHubRate() bool { return a.IsHub || a.Uplink >= minHubRate }

// assignRoles returns a with the roles that its rates allow, given the roles that it has.
func (a AccessEstimate) assignRoles() AccessEstimate {
	isFastEnough := func(minimum Rate, hasRole bool) bool {
		return a.Uplink >= minimum || hasRole && a.Uplink >= roleHysteresis*minimum
	}
	a.IsRelay = !a.IsMetered && !a.IsSlow() && isFastEnough(minRelayRate, a.IsRelay)
	a.IsHub = a.IsRelay && a.IsPublic && isFastEnough(minHubRate, a.IsHub)
	return a
}

// Estimate holds the current measurements of one link. Every field may change while the link is open.
type Estimate struct {
	RoundTrip, MinRoundTrip time.Duration
	// Timeout is the time after which an unacknowledged packet counts as lost.
	Timeout time.Duration
	// LossRate is the recent share of outgoing packets that were lost, from 0 to 1.
	LossRate float64
	Liveness Liveness
	// Remote is the remote peer's claim, limited by its certificate. It is no evidence that the peer will deliver.
	Remote AccessEstimate
}

// GetEstimate returns the current measurements of the link.
func (l *Link) GetEstimate() Estimate {
	return Estimate{
		RoundTrip: l.RoundTrip(), MinRoundTrip: l.MinRoundTrip(), Timeout: l.RetransmitTimeout(), LossRate: l.LossRate(),
		Liveness: l.getLiveness(), Remote: l.GetRemoteAccess(),
	}
}

// GetRemoteAccess returns Estimate.Remote alone.
func (l *Link) GetRemoteAccess() AccessEstimate { return l.claims.remote }

// GetAccessEstimate returns the current measurements of this peer's access link.
func (e *Endpoint) GetAccessEstimate() AccessEstimate { return e.access.estimate }

func (l *Link) getLiveness() Liveness {
	switch {
	case l.closed:
		return LivenessClosed
	case !l.IsResponsive():
		return LivenessUnresponsive
	case l.sender.timeoutCount > 0:
		return LivenessSuspect
	}
	return LivenessAlive
}

// ConvertClass returns the estimate of a peer whose measurements confirm the stated class.
func ConvertClass(stated record.LinkClass) AccessEstimate {
	return AccessEstimate{
		Uplink: ConvertKbit(stated.UplinkKbit), Downlink: ConvertKbit(stated.DownlinkKbit), MTU: getMTULimit(stated),
		IsPublic: !stated.NAT, IsMetered: stated.Metered,
	}.assignRoles()
}
