package checkpoint

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/internal/protocol/witness"
)

const (
	// maxCrossCheckAge is the age of the proof of a second witness at which an alert peer asks for another.
	maxCrossCheckAge = 8 * time.Second
	// The first crossCheckNeighborRoundCount rounds go to neighbors, which mostly follow other witnesses.
	crossCheckNeighborRoundCount = 2
)

// crossCheck makes an alert peer hold recent proofs of two witnesses, since hostile neighbors would relay only those
// of a hostile one. It asks a witness directly only if the neighbors have no such proof.
func (s *Service) crossCheck(now time.Duration) {
	f, r := &s.feed, &s.polling.crossCheckRounds
	if !s.isAlert || f.source == nil || s.countStandbyLinks() == standbyLinkCount {
		if s.isQuiet {
			*r = rounds{}
		}
		return
	}
	isOther := func(w *stream) bool {
		return w != f.source && !witness.IsSameDevice(w.certificate, f.source.certificate) && !s.isDiscredited(w)
	}
	checkedAt := wire.Past
	for _, w := range s.streams {
		if isOther(w) {
			checkedAt = max(checkedAt, w.getIssueTime(w.getNewestProof()))
		}
	}
	if !slices.ContainsFunc(s.streams, isOther) || !s.isDue(now, checkedAt+maxCrossCheckAge+s.estimateRoundTrip()) {
		*r = rounds{}
		return
	}
	if !s.startRound(now, r, s.getTimeout(2*QuerySize)) {
		return
	}
	if r.count > crossCheckNeighborRoundCount {
		s.sendQuery(now, s.selectWitness(isOther))
		return
	}
	// A request would replace the subscription at the feeder.
	links := slices.DeleteFunc(s.selectNeighbors(r.count+1, r), func(l *link.Link) bool { return l == f.link })
	for _, l := range links[:min(len(links), r.count)] {
		request := s.buildRequest(now, l, isOther)
		request.Age = maxCrossCheckAge / 2
		sendRequest(now, l, request)
	}
}
