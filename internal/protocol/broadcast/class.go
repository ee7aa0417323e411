package broadcast

import (
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

const (
	// typicalEnvelopeSize is the size on the wire of an envelope with a few hundred bytes of payload.
	typicalEnvelopeSize = 600
	// burstOrdersPerSecond is the peak rate that the product is specified for: 50 a minute.
	burstOrdersPerSecond = 50.0 / 60
	// eagerDownlinkShare is the share of a downlink that pushed envelopes may take in a burst.
	eagerDownlinkShare = 0.4
	// slowControlCopies is the number of extra transmissions of a slow peer's requests and subscriptions.
	slowControlCopies = 3
	// maxAnnouncementPeriod bounds the batching of announcements, well within the 30 s deadline.
	maxAnnouncementPeriod = 5 * time.Second
)

// isByteLimited reports whether a link should carry little more than one copy of anything.
func isByteLimited(class record.LinkClass) bool { return class.Metered || class.DownlinkKbit < 500 }

// isPaced reports whether a receiver paces its own grants. A slow one leaves that to its feeder.
func isPaced(class record.LinkClass) bool { return isByteLimited(class) && !link.IsSlow(class) }

// isSingleCopy reports whether a downlink has no room for a second copy of each envelope during a burst.
func isSingleCopy(class record.LinkClass) bool { return computeAffordableCopies(class) < 2 }

// computeAffordableCopies returns how many copies of each envelope a downlink can take during a burst.
func computeAffordableCopies(class record.LinkClass) int {
	return int(min(eagerDownlinkShare*link.ConvertToBytesPerSecond(class.DownlinkKbit)/(burstOrdersPerSecond*typicalEnvelopeSize), 1000))
}

// getRetryCopies returns the extra copies of each retransmission of an envelope or a fragmented piece, which shorten the tail
// at little cost. A slow link has time for only three or four attempts.
func getRetryCopies(receiver record.LinkClass, firstCopies int) link.RetryCopies {
	switch {
	case isSingleCopy(receiver):
		return link.RetryCopies{0, 1, 2}
	case link.IsSlow(receiver):
		return link.RetryCopies{uint8(max(1, firstCopies)), 3, 3}
	}
	return link.RetryCopies{0, 1, 1}
}

// getAnnouncementPeriod returns the interval at which a neighbor sends its announcements to a slow peer, or 0 for
// any other. Their packet headers from a dozen neighbors would otherwise take much of the downlink.
func getAnnouncementPeriod(class record.LinkClass) time.Duration {
	if !link.IsSlow(class) {
		return 0
	}
	return min(link.ComputeTransmitTime(12<<10, class.DownlinkKbit), maxAnnouncementPeriod)
}
