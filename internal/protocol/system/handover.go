package system

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/internal/protocol/fence"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/record"
)

// maxRecipientCount limits the addresses of GetRecipients. Those of higher orders come first.
const maxRecipientCount = 4 * MaxAddressCount

// handover is the transfer of this peer's heads to a list that is in force only for other devices. Each start repeats it.
type handover struct {
	id             record.OrderID
	since, retryAt time.Duration
	isReading      bool
	// pending holds the devices of the list that may lack heads. Up to toleratedCount of them leave a majority that has all.
	pending        WitnessList
	toleratedCount int
	isLoaded       bool
}

// describeWait returns "" once a majority of the list has the heads.
func (h *handover) describeWait() string {
	if !h.isLoaded {
		return reasonAwaitsDisk
	} else if len(h.pending.ListFingerprints()) <= h.toleratedCount {
		return ""
	}
	var names []string
	for _, w := range h.pending {
		names = append(names, w.Name)
	}
	return fmt.Sprintf("hands over its heads to %s", strings.Join(slices.Compact(names), ", "))
}

// GetRecipients returns the witnesses of other devices that have yet to get this peer's heads.
func (s *Service) GetRecipients() WitnessList { return s.recipients }

// HandleHandedOver reports that a device of GetRecipients has all heads of this peer.
func (s *Service) HandleHandedOver(fingerprint record.DeviceFingerprint) {
	for _, h := range s.handovers {
		wasWaiting := h.describeWait() != ""
		h.pending = slices.DeleteFunc(h.pending, func(w Witness) bool { return w.Fingerprint == fingerprint })
		if wasWaiting && h.describeWait() == "" {
			s.config.Logger.Info("heads handed over", "order_id", h.id.String())
		}
	}
	s.Wake()
}

func (s *Service) advanceHandovers(now time.Duration) {
	previous := map[record.OrderID]*handover{}
	for _, h := range s.handovers {
		previous[h.id] = h
	}
	s.handovers = nil
	var recipients WitnessList
	for _, order := range slices.Backward(s.config.ListOtherLists()) {
		if order.Kind == decision.KindTombstone {
			continue
		}
		h := cmp.Or(previous[order.Rank.ID], &handover{id: order.Rank.ID, since: now, retryAt: now})
		switch s.handovers = append(s.handovers, h); {
		case h.isLoaded || h.isReading || order.IsSealAwaited || s.config.GetEvidence(now).IsStartAwaited:
		case !order.IsComplete:
			s.config.FetchBody(h.id)
		case now < h.retryAt:
			s.deadline = min(s.deadline, h.retryAt)
		default:
			h.isReading = true
			s.config.ReadOrder(now, h.id, func(now time.Duration, result orderset.ReadResult) { s.handleHandoverRead(now, h, result) })
		}
		for _, w := range h.pending {
			if len(recipients) < maxRecipientCount && !slices.Contains(recipients, w) {
				recipients = append(recipients, w)
			}
		}
	}
	if !slices.Equal(recipients, s.recipients) {
		s.recipients = recipients
		s.config.OnListsChanged(now, false)
	}
}

func (s *Service) handleHandoverRead(now time.Duration, h *handover, result orderset.ReadResult) {
	s.Wake()
	header, payload, isRead := s.decodeResult(result)
	if h.isReading, h.isLoaded, h.retryAt = false, isRead, now+retryDelay; !isRead || !header.System {
		return
	}
	list, _ := DecodeWitnessList(payload) // No device moves to an invalid list.
	deviceCount, own := len(list.ListFingerprints()), s.config.Certificate.ComputeFingerprint()
	h.pending = slices.DeleteFunc(list, func(w Witness) bool { return w.Fingerprint == own })
	h.toleratedCount = max(deviceCount-fence.CountMajority(deviceCount), 0)
}

// describeHandover returns what the handover for the order id waits for. isNeeded is false if this peer has none for it.
func (s *Service) describeHandover(id record.OrderID) (wait string, isNeeded bool) {
	if index := slices.IndexFunc(s.handovers, func(h *handover) bool { return h.id == id }); index >= 0 {
		return s.handovers[index].describeWait(), true
	}
	return "", false
}
