package witness

import (
	"slices"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/link"
	"marrowbasin.example/quorumcast/internal/protocol/orderset"
	"marrowbasin.example/quorumcast/internal/protocol/wire"
	"marrowbasin.example/quorumcast/record"
)

const (
	// After a start, consumers wait for the comparison for counterHoldTime plus the time of counterHoldBytes, and at most
	// maxCounterHoldTime.
	counterHoldTime    = 10 * time.Second
	counterHoldBytes   = 8 << 10
	maxCounterHoldTime = 20 * time.Second
	// A device visits its witnesses after a one-shot command, in the slot of its serial number. So a command for the
	// whole fleet brings a witness 200 handshakes a second.
	visitSlotTime  = 5 * time.Millisecond
	visitSlotCount = 60_000
	// After visitBurst rounds of visits for commands, a device starts one in each of these intervals.
	visitBurst           = 3
	visitInterval        = 10 * time.Minute
	meteredVisitInterval = time.Hour
	// A round that has not succeeded visitRoundTime after roundAt is repeated after a delay that doubles between these limits.
	visitRoundTime     = time.Minute
	minVisitRoundDelay = 10 * time.Minute
	maxVisitRoundDelay = 24 * time.Hour
	// maxStatementSendCount limits the repetitions of a statement, which a witness of an earlier release never answers.
	maxStatementSendCount = 16
	// adoptionStep takes the counter beyond every statement of a lost disk, including those that no witness has shown.
	adoptionStep = 1 << 32
)

// counter counts the starts and the handouts of a device, and keeps that count at its witnesses. A disk whose history
// lacks a statement of the device is old, whatever its files say.
type counter struct {
	savedCounter
	runStartedAt time.Duration
	// isFirstStart is false if any release, with or without a counter, has run on this disk.
	isFirstStart bool
	// This run counts from startCount, and is on disk once syncedCount exceeds that.
	// Only syncedCount is ever stated, and
	// writingCount is that of the write in progress, or 0. The witnesses are visited until they have visitCount.
	startCount, syncedCount, writingCount, visitCount uint64
	saveAt                                            time.Duration

	exchanges map[linkKey]*exchange
	// isCompared means that enough witnesses have answered, or that this start began a recovery anyway.
	isCompared, hasLinked, hasCommand bool
	// hasAnswer means that a witness remembers an earlier run, and hasEmptyAnswer that one does not, which shows nothing.
	hasAnswer, hasEmptyAnswer bool
	holdUntil                 time.Duration

	// roundAt is the start of the current or next round, or the latest progress of a sequential one.
	roundAt, roundDelay time.Duration
	visitBudget         wire.Budget
	// deferredCount, unless it is 0, is the visitCount of the round that follows the current one, at deferredRoundAt.
	deferredCount   uint64
	deferredRoundAt time.Duration
}

// exchange is the state of the counter at one witness, in this run.
type exchange struct {
	link        *link.Link
	request     request
	hasAnswered bool
	storedCount uint64
}

// startCounter must precede startRecovery, because it selects the epoch.
func (s *Service) startCounter(now time.Duration, states map[string][]byte) {
	c, interval := &s.counter, visitInterval
	if !s.config.HasConsumers {
		c.isCompared, c.holdUntil, c.roundAt = true, wire.Past, wire.Never
		return
	}
	c.savedCounter, c.isFirstStart = loadCounter(s.config.LogEpoch, states), states[SnapshotStateName] == nil
	if c.restoreEpoch != 0 {
		s.config.LogEpoch, s.config.IsNeverRun = c.restoreEpoch, false
	}
	if s.config.Certificate.Link.Metered {
		interval = meteredVisitInterval
	}
	c.syncedCount, c.roundDelay, c.visitBudget = c.count, minVisitRoundDelay, wire.NewBudget(1/interval.Seconds(), visitBurst)
	s.startComparison(now)
	s.config.OrderSet.Subscribe(s.handleCommandArrival)
}

// startComparison begins a run: after a start, and after a gap in time, which a restored snapshot of a running machine shows.
func (s *Service) startComparison(now time.Duration) {
	c := &s.counter
	if c.discardComparedRuns(); len(c.runs) == maxRunCount {
		c.dropRun()
	}
	c.runs = append(c.runs, counterRun{id: s.config.Random.Uint32() ^ uint32(s.readWallClock(now))}) // Such a snapshot restores the random generator too.
	c.runStartedAt, c.exchanges, c.isCompared = now, map[linkKey]*exchange{}, false
	c.startCount, c.count, c.visitCount, c.saveAt = c.count, c.count+1, c.count+1, now
	c.hasCommand = s.holdsUnexpiredCommand()
	s.startCounterHold(now)
	s.wakeAt(now)
}

func (s *Service) startCounterHold(now time.Duration) {
	transmitTime := s.config.Endpoint.GetAccessEstimate().Downlink.ComputeTransmitTime(counterHoldBytes)
	s.counter.holdUntil, s.counter.roundAt = now+min(counterHoldTime+transmitTime, maxCounterHoldTime), now
}

// handleReconnection renews the wait, since old orders can arrive only now. It prolongs a running one only for the first link.
func (s *Service) handleReconnection(now time.Duration) {
	c := &s.counter
	if !c.isCompared && (!c.hasLinked || now >= c.holdUntil) {
		s.startCounterHold(now)
	}
	c.hasLinked = true
}

// IsCounterAwaited reports whether an order must wait, because the witnesses may still show that the disk is old.
// It waits for a quorum, except that a setpoint on a slow or metered link waits for one witness that remembers an earlier run.
func (s *Service) IsCounterAwaited(now time.Duration, isOneShot bool) bool {
	return now < s.counter.holdUntil && (isOneShot || !s.counter.hasAnswer || !s.isConstrained())
}

// RecordHandout counts an order that a consumer has got. Only a one-shot command is worth a handshake.
func (s *Service) RecordHandout(now time.Duration, isOneShot bool) {
	if !s.config.HasConsumers {
		return
	}
	c := &s.counter
	c.count++
	c.saveAt = min(c.saveAt, now+s.getSaveDelay(isOneShot))
	if isOneShot {
		s.scheduleCommandRound(now)
	}
	s.wakeAt(c.saveAt)
}

// scheduleCommandRound follows the handout of a one-shot command. On a slow link, it leaves the visitCount of a running
// round unchanged, since that round would have to repeat its finished visits.
func (s *Service) scheduleCommandRound(now time.Duration) {
	c := &s.counter
	c.roundDelay = minVisitRoundDelay
	slotAt := max(c.saveAt, c.visitBudget.ReadyAt(now, 1)) + time.Duration(s.config.Certificate.Serial%visitSlotCount)*visitSlotTime
	if now >= c.roundAt && s.config.Endpoint.GetAccessEstimate().IsSlow() {
		if c.deferredCount == 0 {
			c.visitBudget.Charge(now, 1)
			c.deferredRoundAt = slotAt
		}
		c.deferredCount = c.count
		return
	}
	if slotAt < c.roundAt {
		c.visitBudget.Charge(now, 1)
	}
	c.scheduleRound(now, min(slotAt, c.roundAt), c.count)
}

// scheduleRound also schedules the save of visitCount, without which no visit of the round can succeed.
func (c *counter) scheduleRound(now, roundAt time.Duration, visitCount uint64) {
	c.roundAt, c.visitCount = roundAt, max(c.visitCount, visitCount)
	if c.syncedCount < c.visitCount {
		c.saveAt = min(c.saveAt, max(now, roundAt))
	}
}

// isRoundSequential reports whether this device visits one witness at a time. No consumer waits for those visits, and
// concurrent handshakes would overflow the queue of a slow downlink, which then drops live orders.
func (s *Service) isRoundSequential() bool {
	return s.counter.isCompared && s.config.Endpoint.GetAccessEstimate().IsSlow()
}

// isConstrained reports whether handshakes cost this device deadlines or money.
func (s *Service) isConstrained() bool {
	access := s.config.Endpoint.GetAccessEstimate()
	return access.IsSlow() || access.IsMetered
}

func (s *Service) getSaveDelay(isOneShot bool) time.Duration {
	switch {
	case isOneShot && s.config.Endpoint.GetAccessEstimate().IsSlow():
		return slowCommandSaveDelay
	case isOneShot:
		return 0
	case s.isConstrained():
		return constrainedCounterSaveDelay
	}
	return counterSaveDelay
}

// getHolderGoal returns how many witnesses must have visitCount. After a command, any readCount witnesses include one of them.
func (s *Service) getHolderGoal(readCount int) int {
	c, witnessCount := &s.counter, s.contacts.count()
	switch hasRunCommand := c.visitCount > c.startCount+1; {
	case hasRunCommand && s.isConstrained():
		return min(witnessCount, max(2, witnessCount-readCount+1))
	case hasRunCommand:
		return witnessCount
	case s.isConstrained() && !c.hasCommand && (c.hasAnswer || !c.hasEmptyAnswer):
		return 1
	}
	return readCount
}

func (s *Service) isOwnCommand(entry *orderset.Entry) bool {
	return entry.OneShot && entry.Targets.Matches(s.config.Certificate.ListTargets())
}

// holdsUnexpiredCommand reports whether a consumer may still get a command of the log.
func (s *Service) holdsUnexpiredCommand() bool {
	orders := s.config.OrderSet
	provenTime := orders.NewestIssuedAt() - maxIssueLead
	for entry := range orders.Index().Descending(orderset.Range{From: orderset.Key{IssuedAt: orders.WindowStart()}, To: orderset.MaxKey}) {
		if s.isOwnCommand(entry) && (entry.ExpiresAt == 0 || entry.ExpiresAt > provenTime) {
			return true
		}
	}
	return false
}

// handleCommandArrival makes a slow or metered device, which has asked one witness, ask a quorum. A command that an earlier
// run can have got renews the wait for that.
func (s *Service) handleCommandArrival(now time.Duration, write orderset.Write) {
	c := &s.counter
	if c.isCompared || c.hasCommand || !write.Order.Header().OneShot || !s.isOwnCommand(new(orderset.NewEntry(write.Order))) {
		return
	}
	mayPredateRun := write.Origin == orderset.OriginCatchUp &&
		!isLagging(s.clock.readMedian(c.runStartedAt), write.Order.Header().IssuedAt, record.MaxClockSkew.Milliseconds())
	if mayPredateRun && c.hasAnswer && s.isConstrained() {
		s.startCounterHold(now)
	}
	if now < c.holdUntil {
		c.hasCommand, c.roundAt = true, min(c.roundAt, now)
		s.wakeAt(now)
	}
}

func (s *Service) advanceCounter(now time.Duration) {
	if !s.config.HasConsumers {
		return
	}
	c := &s.counter
	s.saveCounter(now)
	answerCount, holderCount := s.sendStatements(now)
	readCount := newQuorum(s.contacts.count()).recoveredCount
	writeCount := s.getHolderGoal(readCount)
	if s.config.IsNeverRun && c.isFirstStart && c.startCount == 0 {
		readCount = 1
	}
	if !c.isCompared && (answerCount >= readCount || s.contacts.usesNeighbors() && len(c.holders) == 0) {
		c.isCompared, c.saveAt = true, now
		s.wakeAt(now)
	}
	if c.holdUntil != wire.Past && (c.isCompared || now >= c.holdUntil) {
		c.holdUntil = wire.Past
		s.config.OnEligibilityChanged()
	} else if c.holdUntil != wire.Past {
		s.wakeAt(c.holdUntil)
	}
	switch {
	case c.deferredCount != 0 && (holderCount >= writeCount || now-visitRoundTime >= c.roundAt):
		c.scheduleRound(now, max(now, c.deferredRoundAt), c.deferredCount)
		c.deferredCount = 0
		s.wakeAt(now)
	case holderCount >= writeCount:
		c.roundAt = wire.Never
	case c.roundAt == wire.Never:
	case now >= c.roundAt+visitRoundTime:
		c.roundAt, c.roundDelay = now+wire.AddJitter(s.config.Random, c.roundDelay), min(2*c.roundDelay, maxVisitRoundDelay)
		s.wakeAt(c.roundAt)
	case now >= c.roundAt:
		s.visitWitnesses(now, writeCount-holderCount)
	default:
		s.wakeAt(c.roundAt)
	}
}

func (s *Service) visitWitnesses(now time.Duration, count int) {
	c := &s.counter
	d := demand{count: count, progressAt: c.roundAt, maxRetryDelay: visitRoundTime / 4, isEligible: func(w *contact) bool {
		return c.exchanges[w.key] == nil || c.exchanges[w.key].storedCount < c.visitCount
	}}
	if now < c.holdUntil {
		d.maxRetryDelay = minEscalationDelay
	}
	if s.isRoundSequential() {
		d.count = 1
	}
	s.acquireWitnesses(now, d)
	s.wakeAt(c.roundAt + visitRoundTime)
}

// sendStatements updates every witness to which a link is open. It counts those that have answered, and those that have visitCount.
func (s *Service) sendStatements(now time.Duration) (answerCount, holderCount int) {
	c, witnesses := &s.counter, s.contacts.listDistinct()
	for key := range c.exchanges {
		if !slices.ContainsFunc(witnesses, func(w *contact) bool { return w.key == key }) {
			delete(c.exchanges, key)
		}
	}
	for _, w := range witnesses {
		if w.Link != nil {
			s.sendStatement(now, w)
		}
		if e := c.exchanges[w.key]; e != nil && e.hasAnswered {
			if answerCount++; e.storedCount >= c.visitCount {
				holderCount++
			}
		}
	}
	return answerCount, holderCount
}

func (s *Service) sendStatement(now time.Duration, w *contact) {
	c := &s.counter
	e, count := c.exchanges[w.key], c.syncedCount
	if e == nil {
		e = new(exchange)
		c.exchanges[w.key] = e
	}
	if e.link != w.Link {
		e.link, e.request = w.Link, request{}
	}
	if count <= c.startCount { // After a crash, the disk would not know this run, so this is only a query.
		count = 0
	} else if !e.hasAnswered { // A higher count could replace the evidence before this device has seen it.
		count = c.baseCount + 1
	}
	if (!e.hasAnswered || e.storedCount < count) && e.request.sentCount < maxStatementSendCount && s.takeTurn(now, w.Link, &e.request) {
		if count > 0 && c.addRecipient(w.key) {
			c.saveAt = now
			s.wakeAt(now)
		}
		stated := s.authenticateStatement(statement{count: count, epoch: c.logEpoch, runID: c.getCurrentRun().id})
		s.send(w.Link, link.Message{Kind: KindCounter, Body: stated.appendTo(nil), Unacknowledged: true})
	}
}

func (s *Service) handleCounterAnswer(now time.Duration, l *link.Link, body []byte) error {
	var isStored bool
	c, reader, key := &s.counter, wire.NewReader(body), l.Certificate().LinkKey
	reader.Flags(&isStored)
	held, e := readStatement(reader), c.exchanges[key]
	if err := reader.Finish(); err != nil || e == nil || s.contacts.findByLink(l) == nil {
		return err
	}
	isEmpty := len(c.holders) > 0 && (!s.isAuthentic(held) || held.runID == c.getCurrentRun().id)
	switch {
	case !s.isAuthentic(held):
	case c.isFromOtherDisk(held):
		s.adoptStatement(now, key, held)
	case held.runID == c.getCurrentRun().id && isStored && held.count > e.storedCount:
		if e.storedCount < c.visitCount && held.count >= c.visitCount && now >= c.roundAt && s.isRoundSequential() {
			c.roundAt = now
		}
		e.storedCount, e.request = held.count, request{}
		if held.epoch == c.logEpoch {
			c.addHolder(now, key)
		}
	}
	if !e.hasAnswered { // The full count follows at once.
		e.request = request{}
	}
	if !c.hasAnswer && !isEmpty {
		s.config.OnEligibilityChanged()
	}
	e.hasAnswered, c.hasAnswer, c.hasEmptyAnswer = true, c.hasAnswer || !isEmpty, c.hasEmptyAnswer || isEmpty
	s.wakeAt(now)
	return nil
}

// adoptStatement continues from a statement of another disk. It starts a recovery, unless that is the disk whose loss
// began this epoch, the count was lost, or a clone has made the statement after this run's comparison.
func (s *Service) adoptStatement(now time.Duration, witness linkKey, held statement) {
	c := &s.counter
	followsLoss := s.config.LogEpoch != 0 && !s.config.IsNeverRun && !c.predatesStatements
	isKnownLoss := followsLoss && !slices.Contains(c.holders, getKeyPrefix(witness))
	if held.epoch == c.logEpoch {
		isKnownLoss = c.isCountLost
	}
	if !isKnownLoss && !c.exchanges[witness].hasAnswered {
		s.config.Logger.Warn("the store may have lost data; starting a recovery",
			"reason", "a witness has a later counter of this device", "saved_count", c.startCount, "stated_count", held.count)
		c.restoreEpoch, c.holders = deriveRestoreEpoch(c.logEpoch, s.config.Random.Uint64()), nil
		c.restoredBaseRunID = c.baseRunID
		s.config.LogEpoch, s.config.IsNeverRun = c.restoreEpoch, false
		s.reopenSnapshot(now, logAge{beganAt: c.runStartedAt, wallBeganAt: s.readWallClock(now) - (now - c.runStartedAt).Milliseconds()})
		c.isCompared = true
	}
	if !isKnownLoss || c.startCount < held.count+adoptionStep {
		c.startCount = max(held.count, c.count) + adoptionStep
		c.count, c.visitCount, c.saveAt, c.roundAt = c.startCount+1, c.startCount+1, now, now
	}
	if !isKnownLoss { // Otherwise another witness may still show that the disk is old.
		c.baseCount = c.startCount
	}
}
