package overlay

import (
	"math"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
)

const (
	// minLinkCount is the number of chosen links below which a peer is urgent: it retries sooner and may use leaves.
	minLinkCount = 4
	// slowLeafHubCount hubs, of which a fifth are hostile, include fewer than two honest ones for 1 in 50,000 slow leaves.
	slowLeafHubCount = 9
	// maxInboundCount limits the inbound links of the fastest peers, for memory. See scarcityFactor for an exception.
	maxInboundCount = 1024
	// maxTranslatedInboundCount limits the inbound links of leaves and of relays behind NAT, for keep-alive bytes.
	maxTranslatedInboundCount = 12
)

// stratum is one of the sets of peers that are sampled separately. An attacker must dominate all of them.
type stratum uint8

// The values are part of the wire format.
const (
	stratumHub    stratum = iota // public relays with a fast uplink
	stratumPublic                // all public relays, hubs included
	stratumNAT                   // relays behind a NAT that allows hole punching
	stratumLeaf                  // reachable leaves, for fleets with too few relays

	stratumCount
)

// stratumCounts holds one number for each stratum.
type stratumCounts [stratumCount]int

func (c stratumCounts) getTotal() (total int) {
	for _, count := range c {
		total += count
	}
	return total
}

func isPublicRelay(class link.AccessEstimate) bool { return class.IsRelay && class.IsPublic }

// isSlowLeaf reports whether peers of this class need so long to replace a link that they cannot do it within a deadline.
func isSlowLeaf(class link.AccessEstimate) bool {
	return !class.IsRelay && class.IsSlow()
}

// getStratum returns the stratum in which a class is sampled uniformly.
func getStratum(class link.AccessEstimate) stratum {
	switch {
	case !class.IsRelay:
		return stratumLeaf
	case !class.IsPublic:
		return stratumNAT
	}
	return stratumPublic
}

// getExactStratum returns the smallest stratum that contains a class.
func getExactStratum(class link.AccessEstimate) stratum {
	if class.IsHub {
		return stratumHub
	}
	return getStratum(class)
}

// contains reports whether a class may fill a slot of s.
func (s stratum) contains(class link.AccessEstimate) bool {
	return s == getStratum(class) || s == stratumHub && class.IsHub
}

// computeInboundLimit returns the number of inbound links that a class accepts while relays are not scarce.
func computeInboundLimit(class link.AccessEstimate) int {
	if !isPublicRelay(class) {
		return maxTranslatedInboundCount
	}
	return computeUplinkSlots(class)
}

// computeUplinkSlots returns the number of links that an uplink can serve: 72 at 2 Mbit/s and 300 at 20 Mbit/s.
// It grows more slowly than the uplink, because the neighbors of a hub take a larger share of each body from it.
func computeUplinkSlots(class link.AccessEstimate) int {
	return int(min(72*math.Pow(class.Uplink.Kbit()/2000, 0.62), maxInboundCount))
}

// getLinkQuotas returns the number of links that a peer chooses in each stratum.
// Peers that get no inbound links choose more. A link to a peer behind NAT carries keep-alives both ways.
func getLinkQuotas(class link.AccessEstimate, canPunch bool) stratumCounts {
	switch {
	case class.IsHub:
		return stratumCounts{12, 2, 2}
	case isPublicRelay(class):
		return stratumCounts{4, 2, 2}
	case isSlowLeaf(class) && canPunch:
		return stratumCounts{slowLeafHubCount, 0, 1}
	case isSlowLeaf(class):
		return stratumCounts{slowLeafHubCount, 2, 0}
	case !canPunch:
		return stratumCounts{6, 5, 0}
	case class.IsRelay:
		return stratumCounts{5, 2, 2}
	}
	return stratumCounts{5, 3, 2}
}

// pace holds the intervals that bound a peer's background traffic.
type pace struct {
	// The mean intervals between connection attempts, once their bursts are spent.
	urgentAttempt, deficitAttempt, optionalAttempt time.Duration
	// visit is the interval between polls while checkpoints arrive.
	visit time.Duration
	// refresh is the interval between queries to a bootstrap peer, and between replacements of a random link.
	refresh time.Duration
}

// getPace keeps the background traffic of metered peers near 1 B/s, and of other peers behind NAT near 4 B/s.
func getPace(class link.AccessEstimate) pace {
	switch {
	case class.IsMetered:
		return pace{4 * time.Second, time.Minute, 10 * time.Minute, 2 * time.Hour, 24 * time.Hour}
	case isPublicRelay(class):
		return pace{2 * time.Second, 4 * time.Second, 8 * time.Second, 3 * time.Minute, 4 * time.Hour}
	}
	return pace{2 * time.Second, 8 * time.Second, 5 * time.Minute, 30 * time.Minute, 4 * time.Hour}
}

// computeAffinity returns a public pseudorandom number in (0, 1] for a pair of serial numbers; lower is better.
// Registries recommend pairs with a low value and full relays prefer them. Serial numbers are certified, so an
// attacker who applies everywhere gets a low value at only a few relays. The mixing function is the SplitMix64
// finalizer; nothing relies on it being one-way.
func computeAffinity(applicant, relay uint32) float64 {
	x := (uint64(applicant)<<32 | uint64(relay)) + 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return float64((x^x>>31)>>32+1) / (1 << 32)
}
