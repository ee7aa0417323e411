package witness

import (
	"encoding/binary"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

// maxInquiryCount limits the live orders that a recovering peer asks about at once. Further ones wait for the listings.
const maxInquiryCount = 128

// inquiry asks whether one live order is new. An order that was signed days before its publication would otherwise
// wait until the listings reach its issue time, which takes minutes on a slow link.
type inquiry struct {
	entry    orderset.Entry
	requests map[linkKey]*request // nil for a witness that has answered
}

func (s *Service) handleAccepted(now time.Duration, write orderset.Write) {
	if s.IsRecovering() && write.Origin != orderset.OriginCatchUp && len(s.recovery.inquiries) < maxInquiryCount {
		s.recovery.inquiries = append(s.recovery.inquiries, &inquiry{orderset.NewEntry(write.Order), map[linkKey]*request{}})
		s.wakeAt(now)
	}
}

func (s *Service) sendInquiries(now time.Duration) {
	s.recovery.inquiries = slices.DeleteFunc(s.recovery.inquiries, func(i *inquiry) bool {
		_, hold := s.AssessHistory(&i.entry)
		return hold != eligibility.HoldSnapshotListing
	})
	for _, w := range s.contacts.list {
		a := s.snapshot.findAnswer(w.key)
		if a == nil || w.Link == nil {
			continue
		}
		for _, i := range s.recovery.inquiries {
			if _, wasAsked := i.requests[w.key]; !wasAsked {
				i.requests[w.key] = new(request)
			}
			if r := i.requests[w.key]; r != nil && !a.covers(&i.entry, s.config.Successors.IsHeaderKnown) && s.takeTurn(now, w.Link, r) {
				question := ListingRequest{Below: i.entry.Precedence()}
				question.MinAge, question.MaxAge = s.getAgeBounds(now)
				s.send(w.Link, link.Message{Kind: KindInquiry, Body: question.Encode(), Unreliable: true})
			}
		}
	}
}

// handleInquiry does not answer before this peer has the order, or while it cannot list what it held.
func (s *Service) handleInquiry(now time.Duration, l *link.Link, body []byte) error {
	question, err := DecodeListingRequest(body)
	index := s.config.OrderSet.Index()
	entry, isHeld := index.FindEntryByPrefix(question.Below.Prefix)
	if err != nil || !isHeld || s.IsRecovering() || s.config.IsResuming(now) || !s.getClient(now, l).listingBudget.Take(now, listingRequestCost) {
		return err
	}
	wasHeld := func(entry *orderset.Entry) bool { return s.dateEntry(now, entry, &question) != DatingAfter }
	successors, _ := index.ListCoveringSuccessors(&entry, l.Certificate().ListTargets(), wasHeld)
	isNew := len(successors) == 0 && !wasHeld(&entry)
	s.send(l, link.Message{Kind: KindVerdict, Body: binary.BigEndian.AppendUint64([]byte{wire.EncodeFlags(isNew)}, entry.ID.Prefix()), Unreliable: true})
	return nil
}

func (s *Service) handleVerdict(l *link.Link, body []byte) error {
	var isNew bool
	reader := wire.NewReader(body)
	reader.Flags(&isNew)
	prefix, key := reader.Uint64(), l.Certificate().LinkKey
	index := slices.IndexFunc(s.recovery.inquiries, func(i *inquiry) bool { return i.entry.ID.Prefix() == prefix && i.requests[key] != nil })
	if err := reader.Finish(); err != nil || index < 0 {
		return err
	}
	s.recovery.inquiries[index].requests[key] = nil
	if a := s.snapshot.findAnswer(key); isNew && len(a.newPrefixes) < maxListedCount {
		a.newPrefixes = append(a.newPrefixes, prefix)
		s.config.OnEligibilityChanged()
	}
	return nil
}
