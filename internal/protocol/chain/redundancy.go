package chain

import (
	"slices"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/record"
)

const (
	// Messages up to these sizes get the given number of extra copies on a slow link.
	maxRequestSize, requestCopies             = 64, 3
	maxShortResponseSize, shortResponseCopies = 1024, 1
	// maxEarlyPagesSize holds the two newest pages of a seal, with 24 orders.
	maxEarlyPagesSize = 1024
)

var slowRetryCopies = link.RetryCopies{1, 2, 2}

// sendExchange sends a request for rotations or pages, or its response. Orders in flight wait for both exchanges,
// and one lost packet costs a slow link 4 to 7 s of their deadline, so short messages do not wait for a loss there.
func (s *Synchronizer) sendExchange(l *link.Link, message link.Message) {
	if s.config.GetAccess().IsSlow() || l.GetRemoteAccess().IsSlow() {
		message.RetryCopies = slowRetryCopies
		switch size := len(message.Body) + len(message.Tail); {
		case size <= maxRequestSize:
			message.Copies = requestCopies
		case size <= maxShortResponseSize:
			message.Copies = shortResponseCopies
		}
	}
	l.Send(message)
}

// sendNewestSealPages saves a slow peer the round trip for the pages that list the orders in flight during the head rotation.
func (s *Synchronizer) sendNewestSealPages(l *link.Link) {
	set := s.findSet(s.chain.Head(), record.SetSeal)
	if set == nil {
		return
	}
	var pages []byte
	for pageIndex, page := range slices.Backward(set.pages) {
		if page == nil || len(pages)+len(page) >= maxEarlyPagesSize {
			break
		}
		pages = set.appendPage(pages, pageIndex)
	}
	if len(pages) > 0 {
		l.Send(link.Message{Kind: KindPages, Body: appendSetName(nil, set.generation, set.index), Tail: pages, RetryCopies: slowRetryCopies})
	}
}

// applyEarlyPages follows a change of the chain. A page is checked by its hash, so an invalid one is only ignored.
func (s *Synchronizer) applyEarlyPages() {
	for l, state := range s.links.All() {
		if body := state.earlyPages; body != nil {
			state.earlyPages = nil
			_ = s.handlePages(l, state, body)
		}
	}
}
