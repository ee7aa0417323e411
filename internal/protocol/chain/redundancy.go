package chain

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

// maxEarlyPagesSize holds the two newest pages of a seal, with 24 orders.
const maxEarlyPagesSize = 1024

// waitingOrderCount orders typically wait for one exchange, and share the cost of its copies.
const waitingOrderCount = 4

// sendExchange sends a request for rotations or pages, or its response. Orders in flight wait for both.
func (s *Synchronizer) sendExchange(l *link.Link, message link.Message) {
	message.Copies = l.ComputeCopies((len(message.Body) + len(message.Tail)) / waitingOrderCount)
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
		s.sendExchange(l, link.Message{Kind: KindPages, Priority: link.PriorityOrder, Body: appendSetName(nil, set.generation, set.index), Tail: pages})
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

// computeSilentAt returns when source has failed even to acknowledge a request. Another link is then asked at once.
func computeSilentAt(source *link.Link, requestedAt time.Duration) time.Duration {
	if source == nil || source.LastHeard() > requestedAt {
		return wire.Never
	}
	return requestedAt + source.RetransmitTimeout()
}
