package witness

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/overlay"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxNeighborWitnessCount limits the neighbors that stand in for witnesses.
	maxNeighborWitnessCount = 8
	// minRetryDelay is the first delay between two attempts to reach a witness. It doubles with each.
	minRetryDelay = 250 * time.Millisecond
	// A question goes to one more witness for each minEscalationDelay, plus the time of escalationBytes, without progress.
	minEscalationDelay = time.Second
	escalationBytes    = 6 << 10
)

// linkKey identifies a device. Unlike its serial number and device key, the handshake proves it.
type linkKey = [32]byte

// contact is one address of a witness.
type contact struct {
	overlay.Contact
	// certificate, key and name are those of the witness that last answered there. They are zero before that.
	certificate *record.Certificate
	key         linkKey
	name        string

	// isNeeded is true if the latest HandleTimer had a question for it.
	isNeeded  bool
	keptUntil time.Duration
	visits    backoff
	exchange  exchange
	// hasRefused means that the latest handshake with its address was refused, and that it has not answered since.
	hasRefused bool
}

func newContact() *contact {
	return &contact{keptUntil: wire.Past, exchange: newExchange()}
}

// identify takes the device that has answered. The answers of an earlier one no longer count.
func (w *contact) identify(certificate *record.Certificate) {
	if w.certificate != nil && w.key != certificate.LinkKey {
		w.exchange = newExchange()
	}
	w.certificate, w.key, w.name = certificate, certificate.LinkKey, certificate.Name
	w.hasRefused = false
}

// backoff spaces the attempts to get an answer. The zero value allows one at once.
type backoff struct {
	firstFailedAt, failedAt, delay time.Duration
	count                          int
	// jitter is from 0.5 to 1.5.
	jitter float64
}

// addFailure multiplies the delay by factor. It stays within the present maxDelay, so that it grows from there once that rises.
func (b *backoff) addFailure(now time.Duration, random *rand.Rand, factor int, maxDelay time.Duration) {
	if b.count == 0 {
		b.firstFailedAt = now
	}
	b.delay = min(max(b.delay, minRetryDelay/2)*time.Duration(factor), maxDelay)
	b.failedAt, b.count, b.jitter = now, b.count+1, 0.5+random.Float64()
}

// addRefusal doubles the delay, but at most to the time since the first failure, because each copy of a question is refused.
func (b *backoff) addRefusal(now time.Duration, random *rand.Rand, maxDelay time.Duration) {
	b.addFailure(now, random, 2, maxDelay)
	b.delay = min(b.delay, max(now-b.firstFailedAt, minRetryDelay))
}

// getRetryTime applies the present maxDelay, which is lower while an order waits.
func (b *backoff) getRetryTime(maxDelay time.Duration) time.Duration {
	if b.delay == 0 {
		return wire.Past
	}
	return b.failedAt + time.Duration(b.jitter*float64(min(b.delay, maxDelay)))
}

// request is the retry state of a question.
type request struct {
	retryAt   time.Duration
	sentCount int
}

// contacts are the addresses of a peer's witnesses, in a random order of preference.
type contacts struct {
	list []*contact
	// entries holds the addresses of each configured entry other than this peer. If it is empty, list holds neighbors.
	entries     [][]netip.AddrPort
	deviceCount int
}

func (c *contacts) usesNeighbors() bool { return len(c.entries) == 0 }

func (c *contacts) findByLink(l *link.Link) *contact {
	if index := slices.IndexFunc(c.list, func(w *contact) bool { return w.Link == l }); index >= 0 {
		return c.list[index]
	}
	return nil
}

func (c *contacts) forgetLink(l *link.Link) {
	for _, w := range c.list {
		if w.Link == l {
			w.Link = nil
		}
	}
}

func (c *contacts) resetBackoff() {
	for _, w := range c.list {
		w.visits = backoff{}
		w.exchange.resetBackoff()
	}
}

// listDistinct omits the further addresses of a device.
func (c *contacts) listDistinct() (distinct []*contact) {
	for _, w := range c.list {
		index := slices.IndexFunc(distinct, func(other *contact) bool { return w.name != "" && other.key == w.key })
		if index < 0 {
			distinct = append(distinct, w)
		} else if distinct[index].Link == nil && (w.Link != nil || w.visits.count < distinct[index].visits.count) {
			distinct[index] = w
		}
	}
	return distinct
}

// count returns the number of witnesses.
func (c *contacts) count() int { return c.deviceCount }

// listConfiguredContacts returns the bootstrap addresses, or else the pinned ones, and the entries that they belong to.
func (s *Service) listConfiguredContacts() (current []overlay.Contact, entries [][]netip.AddrPort) {
	configured, pinned := s.config.Overlay.ListContacts()
	configured = s.omitCandidates(configured)
	if entries = listRemoteEntries(s.config.Entries.Bootstrap, configured); len(entries) == 0 {
		configured, entries = pinned, listRemoteEntries(s.config.Entries.Pinned, pinned)
	}
	if len(entries) == 0 {
		return nil, nil
	}
	current = slices.DeleteFunc(configured, func(c overlay.Contact) bool { return c.IsOwn })
	for index, c := range current {
		current[index].Link = s.findWitnessLink(c)
	}
	return current, entries
}

// listCurrentContacts returns the configured contacts, or else the neighbors.
func (s *Service) listCurrentContacts() (current []overlay.Contact, entries [][]netip.AddrPort) {
	if current, entries = s.listConfiguredContacts(); len(entries) > 0 {
		return current, entries
	}
	for l := range s.config.Endpoint.Links() {
		if !s.config.Overlay.IsNeighbor(l) || !s.IsPermitted(l.Certificate()) {
			continue
		}
		// The link of a replaced device outlives it. Two links would otherwise take turns in one contact without end.
		index := slices.IndexFunc(current, func(c overlay.Contact) bool { return c.Address == l.Address() })
		if index < 0 && len(current) < maxNeighborWitnessCount {
			current = append(current, overlay.Contact{Address: l.Address(), Link: l})
		} else if index >= 0 && l.LastHeard() > current[index].Link.LastHeard() {
			current[index].Link = l
		}
	}
	return current, nil
}

// ListWitnessLinks returns the open links to this peer's witnesses.
func (s *Service) ListWitnessLinks() (links []*link.Link) {
	current, _ := s.listCurrentContacts()
	for _, c := range current {
		if c.Link != nil {
			links = append(links, c.Link)
		}
	}
	return links
}

func (s *Service) refreshContacts() {
	c := &s.contacts
	var current []overlay.Contact
	current, c.entries = s.listCurrentContacts()
	c.list = slices.DeleteFunc(c.list, func(w *contact) bool {
		return !slices.ContainsFunc(current, func(other overlay.Contact) bool { return other.Address == w.Address })
	})
	for _, update := range current {
		w := s.findOrAddContact(update.Address)
		if update.Link != nil && update.Link != w.Link {
			w.identify(update.Link.Certificate())
			w.visits.count, w.visits.delay = 0, min(w.visits.delay, minRetryDelay)
			e := &w.exchange
			e.linkRequest, e.pageRequest, e.applicant, e.hasHead = request{}, request{}, nil, false
			e.needsLink = !update.Link.SupportsRanks()
		}
		w.Contact, w.isNeeded, w.exchange.isAsked = update, false, false
	}
	c.deviceCount = s.countWitnesses()
}

func (s *Service) findOrAddContact(address netip.AddrPort) *contact {
	c := &s.contacts
	index := slices.IndexFunc(c.list, func(w *contact) bool { return w.Address == address })
	if index < 0 {
		index = s.config.Random.IntN(len(c.list) + 1)
		c.list = slices.Insert(c.list, index, newContact())
	}
	return c.list[index]
}

// demand describes a question for some witnesses.
type demand struct {
	count int
	// progressAt is when the question arose, or last got an answer.
	progressAt    time.Duration
	maxRetryDelay time.Duration
	isEligible    func(*contact) bool
}

// escalate returns count plus one for each escalation delay since progressAt, at most limit.
func (s *Service) escalate(now, progressAt time.Duration, count, limit int) int {
	access := s.config.Endpoint.GetAccessEstimate()
	delay := minEscalationDelay + min(access.Uplink, access.Downlink).ComputeTransmitTime(escalationBytes)
	stepCount := int(min((now-progressAt)/delay, time.Duration(limit)))
	if count+stepCount < limit {
		s.wakeAt(progressAt + time.Duration(stepCount+1)*delay)
	}
	return min(count+stepCount, limit)
}

// rank is lower for a contact that can answer sooner.
func (w *contact) rank() int {
	switch {
	case w.Link != nil && w.Link.IsResponsive():
		return 0
	case w.Link == nil && w.IsConnecting:
		return 1
	}
	return 2 + w.visits.count + w.exchange.silenceCount/2
}

// selectWitnesses returns as many witnesses as d needs.
func (s *Service) selectWitnesses(now time.Duration, d demand) []*contact {
	candidates := slices.DeleteFunc(s.contacts.listDistinct(), func(w *contact) bool { return !d.isEligible(w) })
	slices.SortStableFunc(candidates, func(a, b *contact) int { return a.rank() - b.rank() })
	return candidates[:s.escalate(now, d.progressAt, d.count, len(candidates))]
}

// acquireWitnesses opens links to as many witnesses as d needs, and returns those that have one.
func (s *Service) acquireWitnesses(now time.Duration, d demand) (ready []*contact) {
	for _, w := range s.selectWitnesses(now, d) {
		if s.visit(now, w, d.maxRetryDelay); w.Link != nil {
			ready = append(ready, w)
		}
	}
	return ready
}

// visit opens a link to w, or keeps it open.
func (s *Service) visit(now time.Duration, w *contact, maxRetryDelay time.Duration) {
	switch w.isNeeded = true; {
	case w.Link != nil, s.contacts.usesNeighbors():
	case w.IsConnecting:
		s.wakeAt(now + minEscalationDelay)
	case now < s.config.Overlay.GetAirTime(now):
		s.wakeAt(s.config.Overlay.GetAirTime(now))
	case now < w.visits.getRetryTime(maxRetryDelay):
		s.wakeAt(w.visits.getRetryTime(maxRetryDelay))
	default:
		s.config.Overlay.VisitContact(now, w.Address)
		w.visits.addFailure(now, s.config.Random, 2, maxRetryDelay)
		w.IsConnecting, w.exchange.contactedAt = true, now
		s.wakeAt(now + minEscalationDelay)
	}
}

// takeTurn reports whether the question r must be sent on l now, and if so schedules its repetition. Questions are
// repeated here and not by the link, because each copy states the time of its transmission.
func (s *Service) takeTurn(now time.Duration, l *link.Link, r *request) bool {
	isDue := r.sentCount == 0 || now >= r.retryAt
	if isDue {
		const quickRepeatCount, maxRepeatDelay = 4, 2 * time.Second
		timeout := l.GetEstimate().Timeout
		if s.start.maxRetryDelay < maxIdleRetryDelay { // On a long path, several copies are under way.
			access := s.config.Endpoint.GetAccessEstimate()
			timeout = min(timeout, minEscalationDelay+min(access.Uplink, access.Downlink).ComputeTransmitTime(escalationBytes))
		}
		r.retryAt = now + max(timeout, min(timeout<<min(max(0, r.sentCount-quickRepeatCount), 16), maxRepeatDelay))
		r.sentCount++
	}
	s.wakeAt(r.retryAt)
	return isDue
}
