package checkpoint

import (
	"time"

	"marrowbasin.example/quorumcast/record"
)

// CompareWitnesses returns the number of witnesses that have held, at some time after since, an order that this
// peer may lack, and queries them. The caller repeats it. One witness makes a peer current, but any can confirm an order.
func (s *Service) CompareWitnesses(now, since time.Duration) (pendingCount int) {
	s.CheckWallClock(now)
	s.refreshStreams(now)
	compared := map[record.DeviceKey]bool{}
	for _, w := range s.streams {
		isOutdated := w.certificate == nil || w.getIssueTime(w.satisfied) < since
		if isOutdated && now >= w.queriedAt+max(SlotDuration/2, s.estimateRoundTrip()) {
			s.sendQuery(now, w)
		} else if !isOutdated && !s.lacksBody(w.satisfied.Checkpoint) {
			compared[w.certificate.DeviceKey] = true
		}
	}
	if s.directory.usesNeighbors {
		return len(s.streams) - len(compared)
	}
	return max(s.config.Witnesses.CountWitnesses()-len(compared), 0)
}

// lacksBody reports whether this peer has only the header of an order in the range of c.
func (s *Service) lacksBody(c *Checkpoint) bool {
	for listing := range s.config.Transfer.Listings(c.getRange()) {
		if s.config.Transfer.HasHeader(listing.ID.Prefix()) {
			return true
		}
	}
	return false
}
