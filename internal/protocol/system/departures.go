package system

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// maxSkippedCount limits the skipped certificates that are read.
const maxSkippedCount = 16

// skippedCertificate is a certificate order that a higher one has superseded before the device could apply it.
// It never takes effect, but tells which groups the device was meant to have from issuedAt on.
type skippedCertificate struct {
	rank      record.Rank
	issuedAt  int64
	isReading bool
	// targets is nil if the order is unreadable, or if the device would have ignored it.
	targets []string
}

// readSkippedCertificates lists the orders between the applied one and highest, down to a tombstone, and reads the new ones.
func (s *Service) readSkippedCertificates(now time.Duration, highest record.Rank) {
	previous := s.skipped
	s.skipped = nil
	for ceiling := highest; ceiling.IsAbove(s.certificate.applied.rank) && len(s.skipped) < maxSkippedCount; {
		lower := s.config.Device.ListLowerOrders(record.CertificateSubject, s.config.Certificate.ListTargets(), ceiling)
		if len(lower) == 0 {
			return
		}
		order := &lower[len(lower)-1]
		if ceiling = order.Rank; order.Kind != decision.KindSetpoint || order.IsSealAwaited || !ceiling.IsAbove(s.certificate.applied.rank) {
			return
		}
		if index := slices.IndexFunc(previous, func(other *skippedCertificate) bool { return other.rank == order.Rank }); index >= 0 {
			s.skipped = append(s.skipped, previous[index])
			continue
		}
		skipped := &skippedCertificate{rank: order.Rank, issuedAt: order.IssuedAt, isReading: true}
		s.skipped = append(s.skipped, skipped)
		s.config.ReadOrder(now, order.Rank.ID, func(_ time.Duration, result orderset.ReadResult) {
			skipped.isReading, skipped.targets = false, s.decodeTargets(result)
			s.Wake()
		})
	}
}

// decodeTargets returns nil unless result is a certificate order that the device would apply.
func (s *Service) decodeTargets(result orderset.ReadResult) []string {
	header, payload, isRead := s.decodeResult(result)
	certificate, err := record.DecodeCertificate(payload)
	if !isRead || err != nil || !header.System || s.checkCertificate(payload) != nil {
		return nil
	}
	return certificate.ListTargets()
}

func (s *Service) isReadingSkipped() bool {
	return slices.ContainsFunc(s.skipped, func(skipped *skippedCertificate) bool { return skipped.isReading })
}

// MayHaveLeft reports whether a skipped certificate, as of issuedAt, lacks all of targets or is still being read.
func (s *Service) MayHaveLeft(targets orderset.TargetSet, issuedAt int64) bool {
	for _, skipped := range s.skipped {
		if skipped.issuedAt <= issuedAt && (skipped.isReading || skipped.targets != nil) {
			return !targets.Matches(skipped.targets)
		}
	}
	return false
}
