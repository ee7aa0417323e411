package broadcast

import (
	"time"

	"marrowbasin.example/quorumcast/internal/link"
	"marrowbasin.example/quorumcast/record"
)

const (
	// typicalEnvelopeSize is the size on the wire of an envelope with a few hundred bytes of payload.
	typicalEnvelopeSize = 600
	// burstOrdersPerSecond is the peak rate that the product is specified for: 50 a minute.
	burstOrdersPerSecond = 50.0 / 60
	// eagerDownlinkShare is the share of a downlink that pushed envelopes may take in a burst.
	eagerDownlinkShare = 0.4
	// maxAnnouncementPeriod bounds the batching of announcements, well within the 30 s deadline.
	maxAnnouncementPeriod = 5 * time.Second
)

// isByteLimited reports whether a link should carry little more than one copy of anything.
func isByteLimited(class record.LinkClass) bool { return class.Metered || class.DownlinkKbit < 500 }

// isSlow reports whether a burst fills a downlink for so long that deadlines depend on how it is used.
// journal/slow-downlinks.md has the measurements behind the rules for such links.
func isSlow(class record.LinkClass) bool { return class.DownlinkKbit < link.MaxSlowKbit }

// isSingleCopy reports whether a downlink has no room for a second copy of each envelope during a burst.
func isSingleCopy(class record.LinkClass) bool { return computeAffordableCopies(class) < 2 }

// computeAffordableCopies returns how many copies of each envelope a downlink can take during a burst.
func computeAffordableCopies(class record.LinkClass) int {
	return int(min(eagerDownlinkShare*link.ConvertToBytesPerSecond(class.DownlinkKbit)/(burstOrdersPerSecond*typicalEnvelopeSize), 1000))
}

// getAnnouncementPeriod returns the interval at which a neighbor sends its announcements to a slow peer, or 0 for
// any other. Their packet headers from a dozen neighbors would otherwise take much of the downlink.
func getAnnouncementPeriod(class record.LinkClass) time.Duration {
	if !isSlow(class) {
		return 0
	}
	return min(link.ComputeTransmitTime(12<<10, class.DownlinkKbit), maxAnnouncementPeriod)
}
