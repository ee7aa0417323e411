package survey

import (
	"bytes"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxInboxBytes limits the unverified batches of all links. Above it, only batches up to pressuredBatchSize are kept.
	maxInboxBytes      = 2 << 20
	pressuredBatchSize = 4 << 10
	// busyDelay is the pause of verification while the downlink is overloaded, or no parent has room.
	busyDelay = 100 * time.Millisecond
	// skipsPerOperation entries that need no signature check are charged as one public-key operation.
	skipsPerOperation = 50
)

// handleBatch holds one batch for each link. Credit follows once it is verified, which paces the sender.
func (s *Surveyor) handleBatch(now time.Duration, l *link.Link, current *session, batch []byte) {
	state := current.neighbors.Add(l)
	switch {
	case state.isMuted || state.inboxSize > 0 || len(batch) == 0 || len(batch) > 2*maxBatchSize:
	case s.inboxBytes > maxInboxBytes && len(batch) > pressuredBatchSize:
		s.sendMessage(l, link.Message{Kind: KindCredit, Body: encodeNonce(current.nonce)})
	default:
		state.inbox, state.inboxSize = bytes.Clone(batch), len(batch)
		s.inboxBytes += len(batch)
		s.verifyAt = min(s.verifyAt, now)
		if len(current.parents) == 1 && current.parents[0].link == l { // The two route through each other.
			s.addParents(now, current, 1, current.parents)
		}
	}
}

func (s *Surveyor) releaseInbox(state *neighborState) {
	s.inboxBytes -= state.inboxSize
	state.inbox, state.inboxSize = nil, 0
}

// verifyInboxes takes one entry from each link in turn, so that a flood gets only its link's share.
// A pass that the budgets interrupt resumes at the same link.
func (s *Surveyor) verifyInboxes(now time.Duration) {
	s.verifyAt = now + busyDelay
	for s.inboxBytes > 0 {
		if len(s.turns) == 0 && !s.startPass() {
			return
		}
		readyAt := max(s.cpuBudget.ReadyAt(now, 0), s.downlinkBudget.ReadyAt(now, 0))
		if readyAt > now {
			s.verifyAt = readyAt + cpuSlice
			return
		}
		next := s.turns[0]
		s.turns = s.turns[1:]
		if len(next.state.inbox) > 0 {
			s.verifyNextEntry(now, next)
		}
	}
	s.verifyAt, s.turns = wire.Never, nil
}

// turn is one link's position in a pass over the inboxes.
type turn struct {
	session *session
	link    *link.Link
	state   *neighborState
}

// startPass reports whether any inbox may be processed.
func (s *Surveyor) startPass() bool {
	if s.config.Endpoint.DownlinkBacklog(link.PrioritySurvey) > busyDelay {
		return false
	}
	for _, current := range s.sessions {
		if current.isBacklogged() {
			continue
		}
		for l, state := range current.neighbors.All() {
			if len(state.inbox) > 0 {
				s.turns = append(s.turns, turn{current, l, state})
			}
		}
	}
	return len(s.turns) > 0
}

func (s *Surveyor) verifyNextEntry(now time.Duration, next turn) {
	reader := wire.NewReader(next.state.inbox)
	entry := ReadEntry(reader)
	s.downlinkBudget.SetLimits(now, newDownlinkBudget(s.getAccess()))
	s.downlinkBudget.Charge(now, float64(len(next.state.inbox)-reader.Len()))
	s.cpuBudget.Charge(now, s.config.PublicKeyCost.Seconds()/skipsPerOperation)
	if reader.Err() != nil || !s.acceptEntry(now, next.session, entry) {
		s.muteNeighbor(next.state)
	} else if next.state.inbox = reader.Rest(); len(next.state.inbox) == 0 {
		s.releaseInbox(next.state)
		s.sendMessage(next.link, link.Message{Kind: KindCredit, Body: encodeNonce(next.session.nonce)})
	}
}

// acceptEntry returns false if no honest forwarder could have sent entry.
func (s *Surveyor) acceptEntry(now time.Duration, current *session, entry Entry) bool {
	// Turns are by entry, so an oversized one would take more than its link's share of the downlink.
	if len(entry.Receipt) > computeMaxReceiptSize(len(current.orders.prefixes)) || len(entry.Certificate) > record.MaxCertificateSize {
		return false
	}
	if current.collection != nil {
		s.collectEntry(now, current, entry)
		return len(entry.Certificate) == 0
	}
	if !current.pending.contains(entry.Serial) {
		return true
	}
	device, err := s.config.DecodeCertificate(entry.Certificate)
	if err != nil || device.Serial != entry.Serial {
		return false
	}
	if !current.isNew(device, entry.Receipt) {
		return true
	}
	s.cpuBudget.Charge(now, 2*s.config.PublicKeyCost.Seconds())
	// The copy keeps a queue from holding a whole batch for one entry.
	receipt, err := current.challenge.Verify(bytes.Clone(entry.Receipt), device.DeviceKey, s.config.VerifySignature)
	if err != nil {
		return false
	}
	if err := s.config.VerifyCertificate(device); err != nil {
		return !record.IsProvablyInvalid(err) // The sender may have another chain, or lack a revocation.
	}
	s.forwardReceipt(now, current, device, receipt)
	return true
}
