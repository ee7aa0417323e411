package system

import (
	"cmp"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// HeadList is a list of witnesses whose order Config.ListHeads returns. Package witness hands over to it.
type HeadList struct {
	OrderID record.OrderID
	Targets orderset.TargetSet
	// Witnesses is empty if the payload is invalid. No device moves to such a list.
	Witnesses WitnessList

	since, retryAt      time.Duration
	isReading, isLoaded bool
}

// ListHeadLists returns by descending rank the lists that have been read.
func (s *Service) ListHeadLists() []*HeadList {
	return slices.DeleteFunc(slices.Clone(s.headLists), func(h *HeadList) bool { return !h.isLoaded })
}

func (s *Service) findHeadList(id record.OrderID) *HeadList {
	if index := slices.IndexFunc(s.headLists, func(h *HeadList) bool { return h.OrderID == id }); index >= 0 {
		return s.headLists[index]
	}
	return nil
}

func (s *Service) advanceHeadLists(now time.Duration) {
	var lists []*HeadList
	for _, order := range slices.Backward(s.config.ListHeads()) {
		if order.Kind == decision.KindTombstone {
			continue
		}
		h := cmp.Or(s.findHeadList(order.Rank.ID), &HeadList{OrderID: order.Rank.ID, Targets: order.Targets, since: now, retryAt: now})
		switch lists = append(lists, h); {
		case h.isLoaded || h.isReading || order.IsSealAwaited:
		case !order.IsComplete:
			s.config.FetchBody(h.OrderID)
		case now < h.retryAt:
			s.deadline = min(s.deadline, h.retryAt)
		default:
			h.isReading = true
			s.config.ReadOrder(now, h.OrderID, func(now time.Duration, result orderset.ReadResult) { s.handleHeadListRead(now, h, result) })
		}
	}
	if s.headLists = lists; !slices.Equal(s.ListHeadLists(), s.reportedLists) {
		s.reportedLists = s.ListHeadLists()
		s.config.OnListsChanged(now, false)
	}
}

func (s *Service) handleHeadListRead(now time.Duration, h *HeadList, result orderset.ReadResult) {
	s.Wake()
	header, payload, isRead := s.decodeResult(result)
	if h.isReading, h.isLoaded, h.retryAt = false, isRead, now+retryDelay; isRead && header.System {
		h.Witnesses, _ = DecodeWitnessList(payload)
	}
}

// describeHandover returns "" once a majority of the list has this peer's records.
func (s *Service) describeHandover(h *HeadList) string {
	if h == nil {
		return ""
	} else if !slices.Contains(s.reportedLists, h) {
		return reasonAwaitsDisk
	}
	return s.config.DescribeHandover(h.OrderID)
}
