package witness

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/eligibility"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
)

// maxListedCount limits the entries of one answer. An answer that reaches it covers no older orders.
const maxListedCount = 32768

// spreadTime is the deadline of a new order. For that long after a loss, an order of the lost disk can arrive live again.
const spreadTime = 30 * time.Second

// answer is what one witness has listed so far.
type answer struct {
	witness linkKey
	address netip.AddrPort
	// verdicts replace the entries of their orders.
	verdicts []verdict
	// undatedPrefixes are the undated and borderline commands whose inquiry has not ended.
	undatedPrefixes []uint64
	// isOutdated means that the witness was recovering when it answered, and has recovered since.
	isOutdated bool
	// Listing has the fields of the first page, without Bound, and the entries of all pages.
	Listing
	// bySubject holds the indexes of the entries that are not one-shot, by SubjectTag.
	bySubject map[uint32][]int32
	// commandsBySubject does the same for the one-shot commands that a lost disk may have held.
	commandsBySubject map[uint32][]int32
}

func (a *answer) addEntries(entries []ListedOrder) {
	for _, entry := range entries {
		// A witness may know a command of an earlier generation only from a report, which a later verdict can lack.
		entry.IsBorderline = entry.IsBorderline && entry.Generation >= a.Generation
		if !entry.OneShot {
			if a.bySubject == nil {
				a.bySubject = map[uint32][]int32{}
			}
			a.bySubject[entry.SubjectTag] = append(a.bySubject[entry.SubjectTag], int32(len(a.Entries)))
		} else if (entry.Dating.isUndated() || entry.IsBorderline) && a.findVerdict(entry.Prefix) == datingAbsent {
			a.undatedPrefixes = append(a.undatedPrefixes, entry.Prefix)
		}
		if entry.OneShot && entry.Dating != DatingAfter {
			if a.commandsBySubject == nil {
				a.commandsBySubject = map[uint32][]int32{}
			}
			a.commandsBySubject[entry.SubjectTag] = append(a.commandsBySubject[entry.SubjectTag], int32(len(a.Entries)))
		}
		a.Entries = append(a.Entries, entry)
	}
}

// getEnd returns the precedence from which on the answer is complete.
func (a *answer) getEnd() orderset.Precedence {
	if len(a.Entries) == 0 {
		return orderset.MaxPrecedence
	}
	return a.Entries[len(a.Entries)-1].Precedence
}

func (a *answer) reaches(precedence orderset.Precedence) bool {
	return a.IsLast || precedence.Compare(a.getEnd()) >= 0
}

func (a *answer) findVerdict(prefix uint64) Dating {
	if index := slices.IndexFunc(a.verdicts, func(v verdict) bool { return v.prefix == prefix }); index >= 0 {
		return a.verdicts[index].dating
	}
	return datingAbsent
}

func (a *answer) needsPages() bool { return !a.IsLast && len(a.Entries) < maxListedCount }

// covers reports whether the answer says if its witness held entry, and names no successor that lacks a verified header.
func (a *answer) covers(entry *orderset.Entry, isHeaderKnown func(prefix uint64) bool) bool {
	precedence := entry.Precedence()
	if entry.IssuedAt < a.Floor || !a.reaches(precedence) && a.findVerdict(precedence.Prefix) == datingAbsent {
		return false
	}
	return !a.listsSuccessor(entry, func(listed *ListedOrder) bool { return !isHeaderKnown(listed.Prefix) })
}

func (a *answer) listsSuccessor(entry *orderset.Entry, isSelected func(*ListedOrder) bool) bool {
	return !entry.OneShot && slices.ContainsFunc(a.bySubject[uint32(entry.SubjectHash)], func(index int32) bool {
		return a.Entries[index].Compare(entry.Precedence()) > 0 && isSelected(&a.Entries[index])
	})
}

func (a *answer) findDating(precedence orderset.Precedence) Dating {
	index, isListed := a.findEntry(precedence)
	if dating := a.findVerdict(precedence.Prefix); dating != datingAbsent || !isListed {
		return dating
	}
	return a.Entries[index].Dating
}

func (a *answer) findEntry(precedence orderset.Precedence) (index int, isListed bool) {
	return slices.BinarySearchFunc(a.Entries, precedence, func(listed ListedOrder, target orderset.Precedence) int {
		return target.Compare(listed.Precedence)
	})
}

// quorum says which sets of answers suffice.
type quorum struct {
	// recoveredCount answers of witnesses that are not recovering suffice, and so do totalCount of any.
	recoveredCount, totalCount int
}

// maxQuorumSize answers suffice, however many witnesses a peer has.
const maxQuorumSize = 3

func newQuorum(witnessCount int) quorum {
	return quorum{recoveredCount: min(maxQuorumSize, witnessCount/2+1), totalCount: witnessCount}
}

// snapshot is what the witnesses held when the log began.
type snapshot struct {
	epoch   uint64
	age     logAge
	answers []*answer
	// targets are those of the certificate for which the witnesses listed. The answers say nothing of other orders.
	// They are nil until reviseTargets has run, unless they were saved.
	targets []string
	// bound is the highest precedence of the verified headers that came with the answers before the snapshot closed.
	// No later order is in the snapshot, whatever a witness lists afterwards.
	bound         orderset.Precedence
	boundEnvelope []byte
	// isComplete means that the log has held the backlog.
	isClosed, isComplete bool
	// quorum and generation are set when the snapshot closes.
	quorum     quorum
	generation uint32
}

// hasQuorum reports whether the selected answers suffice.
func (s *snapshot) hasQuorum(q quorum, isSelected func(*answer) bool) bool {
	isRecovered := func(a *answer) bool { return !a.IsRecovering && isSelected(a) }
	return s.countAnswers(isRecovered) >= q.recoveredCount || s.countAnswers(isSelected) >= q.totalCount
}

func (s *snapshot) countAnswers(isSelected func(*answer) bool) (count int) {
	for _, a := range s.answers {
		if isSelected(a) {
			count++
		}
	}
	return count
}

func selectAll(*answer) bool { return true }

func (s *snapshot) findAnswer(witness linkKey) *answer {
	if index := slices.IndexFunc(s.answers, func(a *answer) bool { return a.witness == witness }); index >= 0 {
		return s.answers[index]
	}
	return nil
}

// hasAnswerFrom reports whether w's device or address has answered. One address must not fill a quorum with several keys,
// so the successor of a witness is asked only to replace an unfinished answer.
func (s *snapshot) hasAnswerFrom(w *contact) bool {
	return slices.ContainsFunc(s.answers, func(a *answer) bool {
		return a.witness == w.key || a.address == w.Address && a.IsLast && !s.isProvisional(a)
	})
}

// isProvisional reports whether a later answer of the same witness could close the snapshot where a cannot.
func (s *snapshot) isProvisional(a *answer) bool { return a != nil && a.IsRecovering && !s.isClosed }

// needsBound reports whether a first page must bring a bound: no answer has closed the snapshot.
func (s *snapshot) needsBound() bool { return s.quorum.totalCount == 0 }

// mayContain is false if the bound shows that entry is new. A bound says nothing of the time before its witness's floor.
func (s *snapshot) mayContain(entry *orderset.Entry) bool {
	reachesIssueTime := func(a *answer) bool { return a.Floor <= entry.IssuedAt }
	return !s.isClosed || entry.Precedence().Compare(s.bound) <= 0 || len(s.answers) > 0 && !slices.ContainsFunc(s.answers, reachesIssueTime)
}

// isUnlisted reports whether no listing is expected to cover entry: it did not target the device when the witnesses
// answered, or an operator has stopped the wait for them.
func (s *snapshot) isUnlisted(entry *orderset.Entry) bool {
	return s.isClosed && (s.quorum.totalCount == 0 || !entry.Targets.Matches(s.targets))
}

// AssessHistory says whether a lost disk may have held an order of the log, or why that is not known yet.
func (s *Service) AssessHistory(entry *orderset.Entry) (eligibility.History, eligibility.Hold) {
	snapshot := s.snapshot
	if snapshot == nil {
		return eligibility.HistoryNew, eligibility.HoldNone
	} else if !snapshot.isClosed {
		return eligibility.HistoryNew, eligibility.HoldSnapshotOpen
	}
	history, hold := s.consultWitnesses(entry)
	// A consumer would take history for final under HoldUnsealed, so the hold for the listings goes first.
	if hold == eligibility.HoldNone && entry.Generation < snapshot.generation && !s.config.Chain.IsSealed(*entry) {
		hold = eligibility.HoldUnsealed
	}
	switch {
	case hold != eligibility.HoldNone && entry.IssuedAt < s.config.OrderSet.WindowStart():
		return eligibility.HistoryUnknowable, eligibility.HoldNone
	case history == eligibility.HistoryRecovered:
	case s.config.IsNeverRun && s.mayHaveRunOnCopy(entry, history):
		history = eligibility.HistoryUncertain
	case s.config.IsNeverRun:
		history = eligibility.HistoryNew
	case entry.OneShot && snapshot.mayOmit(entry, snapshot.quorum), s.needsVerdict(entry) && s.recovery.isDoubted[entry.ID]:
		history = eligibility.HistoryUncertain
	}
	return history, hold
}

// consultWitnesses returns what the listings and verdicts of a closed snapshot say of entry, sealed or not.
func (s *Service) consultWitnesses(entry *orderset.Entry) (eligibility.History, eligibility.Hold) {
	history, hold := eligibility.HistoryNew, eligibility.HoldNone
	if s.snapshot.mayContain(entry) {
		history, hold = s.snapshot.consultAnswers(entry, s.config.Successors.IsHeaderKnown)
	} else if !s.lacksEvidence(entry) && !s.needsVerdict(entry) {
		return history, hold
	}
	if s.lacksEvidence(entry) {
		history = eligibility.HistoryRecovered
	}
	if entry.OneShot && (history == eligibility.HistoryRecovered || s.snapshot.isUnlisted(entry) || s.needsVerdict(entry)) && s.isInquiring(entry) {
		hold = eligibility.HoldSnapshotListing
	}
	return history, hold
}

// consultAnswers takes the union of the answers. It waits for any quorum that covers entry, so a witness that invents
// entries or withholds pages delays only its own answer.
func (s *snapshot) consultAnswers(entry *orderset.Entry, isHeaderKnown func(uint64) bool) (eligibility.History, eligibility.Hold) {
	isInScope, q := entry.Targets.Matches(s.targets), quorum{max(1, s.quorum.recoveredCount), cmp.Or(s.quorum.totalCount, len(s.answers), 1)}
	covers := func(a *answer) bool {
		return a.covers(entry, isHeaderKnown) && (isInScope || a.findDating(entry.Precedence()) != datingAbsent)
	}
	hasDating := func(dating Dating) func(*answer) bool {
		return func(a *answer) bool { return a.findDating(entry.Precedence()) == dating }
	}
	hold := eligibility.HoldNone
	if !s.hasQuorum(q, covers) {
		if s.isUnlisted(entry) {
			return eligibility.HistoryRecovered, hold
		}
		hold = eligibility.HoldSnapshotListing
	}
	provesNew := func(a *answer) bool { return covers(a) && a.findDating(entry.Precedence()) >= DatingAfter }
	lacked := func(a *answer) bool { return covers(a) && a.findDating(entry.Precedence()) >= DatingLate }
	provesOld := func(a *answer) bool { // A listing omits the orders that were already superseded.
		return hasDating(DatingBefore)(a) || a.listsSuccessor(entry, func(listed *ListedOrder) bool { return listed.Dating == DatingBefore })
	}
	switch {
	case entry.OneShot && s.isListedAsOld(entry.Precedence()): // No further answer can overrule that, and a command has no successor.
		return eligibility.HistoryRecovered, eligibility.HoldNone
	case slices.ContainsFunc(s.answers, provesOld):
		return eligibility.HistoryRecovered, hold
	case hold != eligibility.HoldNone || s.hasQuorum(q, provesNew):
		return eligibility.HistoryNew, hold
	case s.hasQuorum(q, lacked):
		return eligibility.HistoryUncertain, hold
	case s.countAnswers(hasDating(DatingDelayed)) == len(s.answers): // Every witness abstains, so nothing shows that the order is new.
	case !slices.ContainsFunc(s.answers, hasDating(DatingUnknown)) || slices.ContainsFunc(s.answers, hasDating(DatingAfter)):
		return eligibility.HistoryUncertain, hold
	}
	return eligibility.HistoryRecovered, hold
}

// mayOmit reports whether honest witnesses may well have lacked an order that the lost disk held: one that
// needed a supplement, or an old one if too few for q had kept their own disks.
func (s *snapshot) mayOmit(entry *orderset.Entry, q quorum) bool {
	if entry.Generation < s.generation {
		return true
	}
	isConclusive := s.hasQuorum(quorum{q.recoveredCount, len(s.answers) + 1}, selectAll)
	return !isConclusive && s.isIssuedBeforeLog(entry)
}

// lacksEvidence reports whether entry is a command from before the log that only witnesses without a past have lacked.
// Their silence does not make it new.
func (s *snapshot) lacksEvidence(entry *orderset.Entry) bool {
	isInformative := func(a *answer) bool { return !a.IsRecovering || a.findDating(entry.Precedence()) == DatingAfter }
	isNewlyPublished := hasArrivedLive(entry) && time.Duration(entry.ArrivedAt)*time.Millisecond > s.age.beganAt+spreadTime
	return entry.OneShot && s.isClosed && !isNewlyPublished && s.isIssuedBeforeLog(entry) &&
		s.countAnswers(isInformative) == 0 && s.quorum.totalCount > 0
}

// lacksEvidence is false for a device that has never run, which has lost nothing.
func (s *Service) lacksEvidence(entry *orderset.Entry) bool {
	return s.snapshot != nil && !s.config.IsNeverRun && s.snapshot.lacksEvidence(entry)
}

// isIssuedBeforeLog reports whether entry was issued before the log began, by this device's clock or a witness's.
func (s *snapshot) isIssuedBeforeLog(entry *orderset.Entry) bool {
	return entry.IssuedAt <= s.age.wallBeganAt || slices.ContainsFunc(s.answers, func(a *answer) bool { return entry.IssuedAt <= a.BeganAt })
}

// mayHaveRunOnCopy reports whether only the never-run marker makes a one-shot command new. Every copy of an enrollment
// directory has that marker, so it shortens the wait for witnesses, but does not vouch for an old command.
func (s *Service) mayHaveRunOnCopy(entry *orderset.Entry, history eligibility.History) bool {
	return entry.OneShot && !hasArrivedLive(entry) && s.snapshot.isIssuedBeforeLog(entry) &&
		(history != eligibility.HistoryNew || entry.Generation < s.snapshot.generation || s.needsVerdict(entry))
}

// needsVerdict reports whether a command from before the log came by catch-up, and no witness's verdict has shown that
// it is new. A lost disk may have got it in a partition, without the witnesses that answered. A new device may have run it
// on a copy if its witness was recovering when it answered, and that witness may be able to date the command by now.
func (s *Service) needsVerdict(entry *orderset.Entry) bool {
	snapshot := s.snapshot
	switch {
	case !entry.OneShot || hasArrivedLive(entry) || entry.Generation < snapshot.generation:
		return false
	case s.config.IsNeverRun:
		isDatedAsNew := func(a *answer) bool { return a.findVerdict(entry.ID.Prefix()) == DatingAfter }
		return snapshot.mayOmit(entry, newQuorum(1)) && !slices.ContainsFunc(snapshot.answers, isDatedAsNew)
	}
	isDatedAsNew := func(a *answer) bool { return a.findDating(entry.Precedence()) == DatingAfter }
	// The origin of an earlier run's command is not saved, and a plain restart must skip none.
	return entry.IsAcceptedSinceStart && len(snapshot.answers) > 0 && snapshot.isIssuedBeforeLog(entry) && !slices.ContainsFunc(snapshot.answers, isDatedAsNew)
}

// isLackedByWitnesses reports whether a closed snapshot calls a command of a lost disk's time new only because no answer lists it.
func (s *Service) isLackedByWitnesses(entry *orderset.Entry) bool {
	if s.config.IsNeverRun || !s.snapshot.isClosed || !s.needsVerdict(entry) {
		return false
	}
	return !s.snapshot.mayContain(entry) || s.isProbablyNew(entry)
}

// getCoverageStart returns the issue time before which the network had orders that this log cannot get, or 0.
func (s *Service) getCoverageStart() (start int64) {
	if s.snapshot == nil {
		return 0
	}
	for _, a := range s.snapshot.answers {
		if a.HasOlder {
			start = max(start, min(a.Floor, s.config.OrderSet.WindowStart()))
		}
	}
	return start
}
