package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// maxInquiryCount limits the live orders that a recovering peer asks about at once. Further ones wait for the listings.
	maxInquiryCount = 128
	// inquiryTimeout, plus the time of inquiryTimeoutBytes, after the snapshot has closed or the order has arrived,
	// the listings decide alone. A verdict may need a handshake, on a link that the backlog fills.
	inquiryTimeout      = 20 * time.Second
	inquiryTimeoutBytes = 8 * escalationBytes
)

// inquiry asks whether one live order is new. An order that was signed days before its publication would otherwise
// wait until the listings reach its issue time, which takes minutes on a slow link. And a listing that was complete before
// the publication does not contradict a witness that cannot date the order. So each undated command gets one inquiry
// when it arrives, which for an unsealed one can be long after the recovery.
type inquiry struct {
	entry     orderset.Entry
	requests  map[linkKey]*request // nil for a witness that has answered
	startedAt time.Duration
}

func (s *Service) handleAccepted(now time.Duration, write orderset.Write) {
	if s.snapshot == nil {
		return
	}
	if write.Origin == orderset.OriginCatchUp {
		s.recovery.fetchedAt = now
	}
	if s.IsRecovering() && write.Origin != orderset.OriginCatchUp || write.Order.Header().OneShot && s.lacksDating(write) {
		s.addInquiry(newInquiryEntry(write))
	}
	if s.needsAnswers() {
		s.wakeAt(now)
	}
}

// newInquiryEntry records only an arrival by catch-up. A live arrival must not end an inquiry, whose verdict other devices need too.
func newInquiryEntry(write orderset.Write) orderset.Entry {
	entry := orderset.NewEntry(write.Order)
	entry.Origin, entry.IsAcceptedSinceStart = write.Origin, write.Origin == orderset.OriginCatchUp
	return entry
}

// lacksDating reports whether a command would be skipped without an inquiry. A witness needs the dating of a live
// command for other devices too.
func (s *Service) lacksDating(command orderset.Write) bool {
	entry := newInquiryEntry(command)
	isRelevant := command.Origin != orderset.OriginCatchUp || entry.Targets.Matches(s.config.Certificate.ListTargets())
	return isRelevant && (s.snapshot.mayContain(&entry) && s.snapshot.isUnlisted(&entry) || s.isLackedByWitnesses(&entry) ||
		!s.IsRecovering() && (s.lacksEvidence(&entry) || s.needsVerdict(&entry))) ||
		slices.ContainsFunc(s.snapshot.answers, func(a *answer) bool { return slices.Contains(a.undatedPrefixes, entry.ID.Prefix()) })
}

// HasInquiry reports whether an inquiry about the order id is open.
func (s *Service) HasInquiry(id record.OrderID) bool {
	return slices.ContainsFunc(s.recovery.inquiries, func(i *inquiry) bool { return i.entry.ID == id })
}

// addInquiry opens an inquiry about entry, unless it is a command that a witness lists as old, or maxInquiryCount is reached.
func (s *Service) addInquiry(entry orderset.Entry) (isOpen bool) {
	if s.HasInquiry(entry.ID) {
		return true
	}
	if len(s.recovery.inquiries) == maxInquiryCount || entry.OneShot && s.snapshot.isListedAsOld(entry.Precedence()) {
		return false
	}
	s.recovery.inquiries = append(s.recovery.inquiries, &inquiry{entry, map[linkKey]*request{}, wire.Never})
	return true
}

// inquireAboutUndatedCommands opens the inquiry about each held command that a witness cannot date.
func (s *Service) inquireAboutUndatedCommands() {
	for _, a := range s.snapshot.answers {
		a.undatedPrefixes = slices.DeleteFunc(a.undatedPrefixes, func(prefix uint64) bool {
			entry, isHeld := s.config.OrderSet.Index().FindEntryByPrefix(prefix)
			return isHeld && !s.addInquiry(entry)
		})
	}
}

// inquireAboutLackedCommands covers the commands above the bound that arrived while the snapshot was open.
func (s *Service) inquireAboutLackedCommands() {
	for entry := range s.iterateByPrecedence(orderset.MaxPrecedence, s.config.OrderSet.WindowStart()) {
		if entry.Precedence().Compare(s.snapshot.bound) <= 0 {
			return
		} else if entry.Targets.Matches(s.config.Certificate.ListTargets()) && s.isLackedByWitnesses(entry) {
			s.addInquiry(*entry)
		}
	}
}

// finishInquiry saves that i has ended, so that a restart does not revise a reported skip.
func (s *Service) finishInquiry(i *inquiry) {
	for _, a := range s.snapshot.answers {
		if index := slices.Index(a.undatedPrefixes, i.entry.ID.Prefix()); index >= 0 {
			a.undatedPrefixes, s.recovery.saveAt = slices.Delete(a.undatedPrefixes, index, index+1), wire.Past
		}
	}
}

// isInquiring reports whether a verdict may still show that entry is new.
func (s *Service) isInquiring(entry *orderset.Entry) bool {
	index := slices.IndexFunc(s.recovery.inquiries, func(i *inquiry) bool { return i.entry.ID == entry.ID })
	if index < 0 || s.snapshot.isListedAsOld(entry.Precedence()) {
		return false
	}
	i := s.recovery.inquiries[index]
	return slices.ContainsFunc(s.snapshot.answers, i.awaits) || s.needsFurtherWitness(i)
}

// needsFurtherWitness reports whether the answers cannot date i's order, none lists it as old, and some witness has not
// answered. The witnesses that closed the snapshot may have lost their own disks after the order's publication, or an
// operator may have closed it without them.
func (s *Service) needsFurtherWitness(i *inquiry) bool {
	answers, precedence := s.snapshot.answers, i.entry.Precedence()
	lacksAnswers := s.snapshot.quorum.totalCount == 0 && len(answers) < s.snapshot.quorum.recoveredCount
	return len(answers) < s.contacts.count() && !s.snapshot.isListedAsOld(precedence) &&
		(lacksAnswers || slices.ContainsFunc(answers, func(a *answer) bool { return a.findDating(precedence).isUndated() }))
}

func (s *snapshot) isListedAsOld(precedence orderset.Precedence) bool {
	return slices.ContainsFunc(s.answers, func(a *answer) bool { return a.findDating(precedence) == DatingBefore && !a.isBorderline(precedence) })
}

// isBorderline reports whether a lists a command as old, but a request with less delay may still show that it is new.
func (a *answer) isBorderline(precedence orderset.Precedence) bool {
	return a.findDating(precedence) == DatingBefore && slices.Contains(a.undatedPrefixes, precedence.Prefix)
}

// needsEveryVerdict is false for a borderline command. The first verdict usually confirms that it is old, and further
// handshakes would delay orders on a slow link.
func (s *snapshot) needsEveryVerdict(i *inquiry) bool {
	return !slices.ContainsFunc(s.answers, func(a *answer) bool { return a.isBorderline(i.entry.Precedence()) })
}

func (i *inquiry) awaits(a *answer) bool {
	r, wasAsked := i.requests[a.witness]
	return (!wasAsked || r != nil) && (a.findDating(i.entry.Precedence()) == datingAbsent || a.isBorderline(i.entry.Precedence()))
}

func (s *Service) sendInquiries(now time.Duration) {
	s.inquireAboutUndatedCommands()
	var open []*inquiry
	timeout := inquiryTimeout + s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(inquiryTimeoutBytes)
	for _, i := range s.recovery.inquiries {
		i.startedAt = min(i.startedAt, now)
		switch _, hold := s.consultWitnesses(&i.entry); {
		case hold != eligibility.HoldSnapshotListing:
			s.finishInquiry(i)
		case now >= i.startedAt+timeout:
			s.finishInquiry(i)
			s.config.OnEligibilityChanged()
		default:
			open = append(open, i)
			s.wakeAt(i.startedAt + timeout)
		}
	}
	if s.recovery.inquiries = open; len(open) == 0 {
		return
	}
	isAwaited := func(w *contact) bool {
		if a := s.snapshot.findAnswer(w.key); a != nil {
			return slices.ContainsFunc(open, func(i *inquiry) bool { return i.awaits(a) })
		}
		return !s.snapshot.hasAnswerFrom(w) && slices.ContainsFunc(open, s.needsFurtherWitness)
	}
	d := demand{count: 1, progressAt: open[0].startedAt, maxRetryDelay: inquiryTimeout, isEligible: isAwaited}
	if slices.ContainsFunc(open, s.snapshot.needsEveryVerdict) {
		d.count, d.progressAt = max(len(s.snapshot.answers), s.snapshot.quorum.recoveredCount), now
	}
	for _, w := range s.acquireWitnesses(now, d) {
		a := s.snapshot.findAnswer(w.key)
		if a == nil {
			s.requestPage(now, w)
			continue
		}
		for _, i := range s.recovery.inquiries {
			if _, wasAsked := i.requests[w.key]; !wasAsked {
				i.requests[w.key] = new(request)
			}
			if i.awaits(a) && s.takeTurn(now, w.Link, i.requests[w.key]) {
				s.sendDatedRequest(now, w, KindInquiry, ListingRequest{Below: i.entry.Precedence(), IsNeverRun: s.config.IsNeverRun})
			}
		}
	}
}

// handleInquiry does not answer before this peer has the order.
func (s *Service) handleInquiry(now time.Duration, l *link.Link, body []byte) error {
	question, err := DecodeListingRequest(body)
	index := s.config.OrderSet.Index()
	entry, isHeld := index.FindEntryByPrefix(question.Below.Prefix)
	if err != nil || !isHeld || s.config.IsResuming(now) || !s.getClient(now, l).listingBudget.Take(now, listingRequestCost) {
		return err
	}
	s.CheckWallClock(now)
	if report, isReported := s.adoptedReports[entry.ID]; isReported && report.precedesLog(now, &question) {
		entry = report.Entry
	}
	wasHeld := func(entry *orderset.Entry) bool { return s.dateEntry(now, entry, &question) != DatingAfter }
	successors, _ := index.ListCoveringSuccessors(&entry, l.Certificate().ListTargets(), wasHeld)
	v := verdict{entry.ID.Prefix(), datingAbsent}
	if len(successors) == 0 && !wasHeld(&entry) && (!s.IsRecovering() || !s.snapshot.mayContain(&entry)) {
		v.dating = DatingAfter
	} else if entry.OneShot && entry.Precedence().Compare(s.findListableEnd(now, l, &question)) > 0 {
		v.dating = s.dateEntry(now, &entry, &question)
	}
	s.send(l, link.Message{Kind: KindVerdict, Body: v.encode(), Unreliable: true})
	return nil
}

func (s *Service) handleVerdict(l *link.Link, body []byte) error {
	reader := wire.NewReader(body)
	v, key := readVerdict(reader), l.Certificate().LinkKey
	index := slices.IndexFunc(s.recovery.inquiries, func(i *inquiry) bool { return i.entry.ID.Prefix() == v.prefix && i.requests[key] != nil })
	if err := reader.Finish(); err != nil || index < 0 {
		return err
	}
	i, a := s.recovery.inquiries[index], s.snapshot.findAnswer(key)
	i.requests[key] = nil
	if a == nil { // The witness has been replaced.
		return nil
	} else if a.isBorderline(i.entry.Precedence()) {
		a.undatedPrefixes = slices.DeleteFunc(a.undatedPrefixes, func(prefix uint64) bool { return prefix == v.prefix })
		s.recovery.saveAt = wire.Past
	}
	if v.dating < DatingAfter && !s.config.IsNeverRun && s.needsVerdict(&i.entry) {
		if s.recovery.isDoubted == nil {
			s.recovery.isDoubted = map[record.OrderID]bool{}
		}
		s.recovery.isDoubted[i.entry.ID] = true
	}
	// A delay, a restart or a lost disk only makes an order look older, so that does not overrule an earlier page.
	precedesPage := v.dating != datingAbsent && i.entry.OneShot && !a.reaches(i.entry.Precedence())
	if (v.dating == DatingAfter || precedesPage) && len(a.verdicts) < maxListedCount {
		a.verdicts = append(a.verdicts, v)
		if v.dating.isUndated() {
			a.undatedPrefixes = append(a.undatedPrefixes, v.prefix)
		}
		s.recovery.saveAt = wire.Past
	}
	s.config.OnEligibilityChanged()
	s.wakeAt(wire.Past)
	return nil
}
