package checkpoint

import (
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/witness"
	"marrowbasin.example/quorumcast/record"
)

// The request of a start can carry a query. Its witness authenticates the answer, which needs no signature of its own.

// NeedsAnswer reports whether this peer has no anchor yet, and asks the witness at address first.
func (s *Service) NeedsAnswer(now time.Duration, address netip.AddrPort) bool {
	if s.refreshStreams(now); s.isAnchorSought(now) {
		return slices.ContainsFunc(s.streams, func(w *stream) bool { return w.Address == address && s.cell.lacksAnchor(w) })
	}
	return len(s.streams) > 0 && s.streams[0].Address == address &&
		!slices.ContainsFunc(s.streams, func(w *stream) bool { return w.isAnchored })
}

// BuildAnswer returns an encoded Answer, or nil.
func (s *Service) BuildAnswer(now time.Duration) []byte {
	if answer := s.buildAnswer(now, 0); answer != nil && s.mayReply(now) {
		return answer.Encode()
	}
	return nil
}

// HandleAuthenticAnswer takes the result of a call of BuildAnswer at the witness signer, which was after builtAfter.
func (s *Service) HandleAuthenticAnswer(
	now time.Duration, address netip.AddrPort, signer *record.Certificate, builtAfter time.Duration, encoded []byte,
) {
	answer, err := DecodeAnswer(encoded)
	index := slices.IndexFunc(s.streams, func(w *stream) bool { return w.Address == address })
	if err == nil && index >= 0 {
		w := s.streams[index]
		if witness.IsSameDevice(w.certificate, signer) {
			signer = w.certificate
		}
		s.applyAnswer(now, w, nil, signer, builtAfter, &answer)
	}
}

// IsSeekingOrders reports whether this peer needs a visit to a witness for what its neighbors do not deliver.
func (s *Service) IsSeekingOrders(now time.Duration) bool {
	return slices.ContainsFunc(s.streams, func(w *stream) bool { return now < w.visit.keptUntil })
}
