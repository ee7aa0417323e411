package witness

import (
	"iter"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
)

const (
	maxPageSize = 32 << 10
	// listedOrderSize is the usual encoded size of a ListedOrder.
	listedOrderSize = 16
	// One link may make this peer examine listingBurst index entries at once, and listingRate a second after that.
	// All links together may cause totalListingFactor times as much, which takes about a fifth of a core.
	listingBurst       = 200_000
	listingRate        = 20_000
	totalListingFactor = 50
	// listingRequestCost is charged for each page, for its bytes and its disk read.
	listingRequestCost = 500
	// Listings may take these shares of the uplink, after a burst of listingBurstBytes. A first page may take twice
	// that burst, so that further pages cannot keep a snapshot open, and costs its link firstPageCost.
	relayListingShare = 0.25
	leafListingShare  = 0.01
	listingBurstBytes = 64 << 10
	firstPageCost     = listingBurst / 4
	// maxRequestDelay is the longest time on the path, as in a modem's queue, for which a request's age is corrected.
	maxRequestDelay = 2 * time.Minute
)

func newListingBudget(factor float64) wire.Budget {
	return wire.NewBudget(factor*listingRate, listingBurst)
}

// handleListingRequest keeps no state between pages: each request states the age again.
func (s *Service) handleListingRequest(now time.Duration, l *link.Link, body []byte) error {
	request, err := DecodeListingRequest(body)
	c := s.getClient(now, l)
	if err != nil || l.IsPending(KindListing, request.Below.Prefix) || c.listingBudget.Available(now) <= 0 || s.listingBudget.Available(now) <= 0 {
		return err
	}
	if s.config.IsResuming(now) { // The age in the request is too low by the length of the suspension.
		return nil
	}
	s.CheckWallClock(now)
	bound, end := s.findBound(), s.findListableEnd(now, l, &request)
	if request.Below.Compare(getNextPrecedence(end)) <= 0 {
		s.sendRefusal(now, l, c)
		return nil
	} else if !s.admitListing(now, c, &request) {
		return nil
	}
	listing := s.startListing(now, &request)
	reported := s.listReportedCommands(now, &request, listing.Floor, l.Certificate().ListTargets())
	entries := mergeReportedCommands(s.iterateByPrecedence(request.Below, listing.Floor), reported)
	examinedCount := s.fillListing(now, &listing, &request, entries, l.Certificate().ListTargets(), end)
	s.addInheritedOrders(&listing, &request, bound.Precedence())
	c.listingBudget.Charge(now, float64(examinedCount+listingRequestCost))
	s.listingBudget.Charge(now, float64(examinedCount+listingRequestCost))
	message := link.Message{Kind: KindListing, Priority: link.PriorityOrder, Key: request.Below.Prefix}
	if request.Below != orderset.MaxPrecedence {
		message.Priority = link.PriorityCatchUp
	}
	sendListing := func(_ time.Duration, result orderset.ReadResult) {
		if result.Err != nil { // The asking peer repeats its request.
			return
		}
		listing.Bound = result.Envelope
		message.Body = listing.Encode()
		s.listingDebtBytes += len(message.Body)
		for _, listed := range listing.Entries {
			if listed.IsUnavailable {
				s.config.Successors.AllowHeaderRequest(l)
			}
		}
		if message.Priority == link.PriorityCatchUp {
			l.Send(message)
		} else {
			s.send(l, message)
		}
	}
	switch {
	case request.NeedsBound && len(reported) > 0 && reported[0].Precedence().Compare(bound.Precedence()) > 0 && reported[0].Precedence().Compare(end) > 0:
		sendListing(now, orderset.ReadResult{Envelope: reported[0].envelope.Encode()})
	case request.NeedsBound && bound.Precedence().Compare(end) < 0: // That order has not arrived yet, and will not while it is unsealed.
		sendListing(now, orderset.ReadResult{Envelope: s.snapshot.boundEnvelope})
	case request.NeedsBound && bound.Generation > 0: // A listing without entries needs a bound too.
		s.config.OrderSet.Read(now, bound.ID, sendListing)
	default:
		sendListing(now, orderset.ReadResult{})
	}
	return nil
}

func (s *Service) getListingRate() link.Rate {
	access := s.config.Endpoint.GetAccessEstimate()
	if access.IsRelay {
		return relayListingShare * access.Uplink
	}
	return leafListingShare * access.Uplink
}

// admitListing reports whether the uplink has room for a page. It limits the size of a first page, and charges c for it.
func (s *Service) admitListing(now time.Duration, c *client, request *ListingRequest) bool {
	burstBytes := listingBurstBytes
	if request.Below == orderset.MaxPrecedence {
		burstBytes, request.SizeLimit = 2*listingBurstBytes, min(request.SizeLimit, firstPageSize)
		c.listingBudget.Charge(now, firstPageCost)
	}
	s.listingDebtBytes, s.listingDebtAt = max(0, s.listingDebtBytes-s.getListingRate().ComputeBytesIn(now-s.listingDebtAt)), now
	return s.listingDebtBytes < burstBytes
}

// findListableEnd returns the precedence at which a listing must end for now, or zero. A recovering peer cannot list what
// its own lost disk held until it has recovered. Its own witnesses, and theirs, get what it has, or a network that lost
// every disk would wait for itself.
func (s *Service) findListableEnd(now time.Duration, l *link.Link, request *ListingRequest) orderset.Precedence {
	switch {
	case !s.IsRecovering() || request.IsNeverRun || s.contacts.findByLink(l) != nil || s.isWaitingFor(now, l):
		return orderset.Precedence{}
	case s.IsSnapshotOpen():
		return orderset.MaxPrecedence
	}
	return s.snapshot.bound
}

// getNextPrecedence returns a precedence just above p, which no order has.
func getNextPrecedence(p orderset.Precedence) orderset.Precedence {
	p.Prefix++
	return p
}

func (s *Service) startListing(now time.Duration, request *ListingRequest) Listing {
	orders := s.config.OrderSet
	listing := Listing{
		Below: request.Below, Floor: request.Floor, BeganAt: s.readWallClock(now) - request.MinAge.Milliseconds(),
		Generation: orders.Chain().Generation(), IsRecovering: s.IsRecovering(),
	}
	if request.IsNeverRun && s.config.IsNeverRun && s.IsRecovering() && s.snapshot.bound == (orderset.Precedence{}) {
		listing.IsRecovering = false // The peers of a new network have lost nothing.
	}
	if request.Below == orderset.MaxPrecedence {
		listing.Floor = orders.WindowStart()
		older := orders.Index().Summarize(orderset.Range{To: orderset.Key{IssuedAt: listing.Floor}})
		listing.HasOlder = older.Count > 0 || s.getCoverageStart() > 0
	}
	return listing
}

// fillListing adds the entries above end for a device with the given targets.
func (s *Service) fillListing(now time.Duration, listing *Listing, request *ListingRequest, entries iter.Seq[*orderset.Entry], targets []string, end orderset.Precedence) (examinedCount int) {
	wasHeld := func(entry *orderset.Entry) bool { return s.dateEntry(now, entry, request) != DatingAfter }
	for entry := range entries {
		if entry.Precedence().Compare(end) <= 0 {
			break
		}
		examinedCount++
		dating := s.dateEntry(now, entry, request)
		if _, isCovered := s.config.OrderSet.Index().ListCoveringSuccessors(entry, targets, wasHeld); isCovered || dating == DatingAfter && !entry.OneShot {
			continue
		}
		if len(listing.Entries) > request.SizeLimit/listedOrderSize {
			return examinedCount
		}
		listed := ListedOrder{Precedence: entry.Precedence(), Dating: dating, OneShot: entry.OneShot}
		listed.IsUnavailable = !entry.IsReadable() || !s.config.Chain.IsSealed(*entry)
		if !entry.OneShot || request.AcceptsCommandTags {
			listed.SubjectTag = uint32(entry.SubjectHash)
		}
		if entry.OneShot && dating == DatingBefore {
			delayed := ListingRequest{MinAge: request.MinAge + maxRequestDelay, MaxAge: request.MaxAge + maxRequestDelay}
			listed.IsBorderline = s.dateEntry(now, entry, &delayed) == DatingAfter
		}
		listing.Entries = append(listing.Entries, listed)
	}
	if listing.IsLast = end == (orderset.Precedence{}); !listing.IsLast { // This entry marks how far the page is complete.
		listing.Entries = append(listing.Entries, ListedOrder{Precedence: getNextPrecedence(end), Dating: DatingUnknown, OneShot: true, IsUnavailable: true})
	}
	return examinedCount
}

// iterateByPrecedence yields the held orders below a precedence and issued from floor on, in descending precedence.
// The index is sorted by issue time, so it takes one pass for each generation.
func (s *Service) iterateByPrecedence(below orderset.Precedence, floor int64) iter.Seq[*orderset.Entry] {
	return func(yield func(*orderset.Entry) bool) {
		keys := orderset.Range{From: orderset.Key{IssuedAt: floor}, To: orderset.MaxKey}
		for generation := min(below.Generation, s.config.OrderSet.Chain().Generation()); generation > 0; {
			var nextGeneration uint32
			for entry := range s.config.OrderSet.Index().Descending(keys) {
				if entry.Generation < generation {
					nextGeneration = max(nextGeneration, entry.Generation)
				} else if entry.Generation == generation && entry.Precedence().Compare(below) < 0 && !yield(entry) {
					return
				}
			}
			generation = nextGeneration
		}
	}
}

// findBound returns the readable order of highest precedence, or zero.
func (s *Service) findBound() orderset.Entry {
	for entry := range s.iterateByPrecedence(orderset.MaxPrecedence, s.config.OrderSet.WindowStart()) {
		if entry.IsReadable() {
			return *entry
		}
	}
	return orderset.Entry{}
}

// isProbablyNew reports whether this peer's own snapshot says that its lost disk lacked entry. The time of arrival
// does not: a new order can arrive during the recovery, and an old unsealed one after it.
func (s *Service) isProbablyNew(entry *orderset.Entry) bool {
	if !s.snapshot.isClosed {
		return false
	}
	history, hold := s.snapshot.consultAnswers(entry, s.config.Successors.IsHeaderKnown)
	return hold == eligibility.HoldNone && history != eligibility.HistoryRecovered
}

// hasArrivedLive is false for an order of an earlier run, whose origin is not saved.
func hasArrivedLive(entry *orderset.Entry) bool {
	return entry.IsAcceptedSinceStart && entry.Origin != orderset.OriginCatchUp
}

// dateEntry decides whether this peer held entry when the asking peer's log began. Only the monotonic clock can
// show that it did not.
func (s *Service) dateEntry(now time.Duration, entry *orderset.Entry, request *ListingRequest) Dating {
	isLive := hasArrivedLive(entry)
	suspendedTime, unexplainedTime := s.sumClockSteps(s.getArrivalTime(entry))
	age, late := now-s.getArrivalTime(entry)+suspendedTime, DatingLate
	if !entry.IsAcceptedSinceStart && age < request.MaxAge {
		wallTime := s.readWallClock(now)
		switch beganAt := wallTime - request.MaxAge.Milliseconds(); {
		case max(entry.ArrivedAt, entry.IssuedAt) <= beganAt:
			return DatingBefore
		case entry.ArrivedAt <= beganAt, entry.ArrivedAt > wallTime-age.Milliseconds(): // The wall clock may have been slow, or has gone back.
			return DatingUnknown
		}
		if unexplainedTime = 0; !request.IsNeverRun { // A device without a past can repeat nothing.
			late = datingByWallClock
		}
	}
	// A late neighbor can push an old order to a peer that has lost its log.
	isWithinBound := s.snapshot != nil && s.snapshot.mayContain(entry) && (!isLive || !s.config.IsNeverRun)
	isAfterRecovery := entry.IsAcceptedSinceStart && now-age > s.recovery.completedAt
	mayPredateOwnLog := isWithinBound && !s.isProbablyNew(entry) || s.lacksEvidence(entry)
	switch {
	case age >= request.MaxAge:
		return DatingBefore
	case unexplainedTime > 0 && age+unexplainedTime >= request.MinAge:
		return DatingUnknown
	case entry.IsArrivalDelayed || mayPredateOwnLog && (!isLive || s.snapshot.isClosed):
		// An issue time proves nothing, so it only turns a skip into a repeated attempt. One after the arrival is false.
		if wallTime := s.readWallClock(now); entry.IssuedAt > wallTime-request.MaxAge.Milliseconds() && entry.IssuedAt <= wallTime-age.Milliseconds() {
			return late
		}
		if !mayPredateOwnLog {
			return DatingDelayed
		}
		return DatingUnknown
	case !isLive || age >= request.MinAge || isWithinBound && !isAfterRecovery:
		return late
	}
	return DatingAfter
}
