package actuator

import (
	"cmp"
	"time"

	"marrowbasin.example/quorumcast/internal/protocol/decision"
	"marrowbasin.example/quorumcast/record"
)

const (
	// The delay before a retry doubles from Options.RetryDelay, or defaultRetryDelay, up to maxBackoff,
	// which bounds how long an order waits for repaired equipment.
	defaultRetryDelay = time.Second
	maxBackoff        = 15 * time.Second
	// MaxRetryDelay bounds Options.RetryDelay.
	MaxRetryDelay = 24 * time.Hour
	// MaxRunningCount bounds the running attempts of an actuator. Acknowledge refuses more.
	MaxRunningCount = 64
)

// Response is what a consumer says about an order. The values are those of the local API.
type Response string

// The values of Response.
const (
	// ResponseNone ends an attempt and makes no claim about its effect.
	ResponseNone    Response = ""
	ResponseApplied Response = "applied"
	ResponseFailed  Response = "failed"
	// ResponseRunning lets TakeNext continue with other subjects, until the attempt's result or a new epoch.
	ResponseRunning Response = "running"
	// ResponseUnstarted means that nothing has acted on the handout, so that its attempt does not count.
	ResponseUnstarted Response = "unstarted"
	// ResponseDismissed ends the retries and the report of an order.
	ResponseDismissed Response = "dismissed"
	// ResponseInterrupted ends an attempt as the end of its process would, so that a superseded setpoint is no failure.
	ResponseInterrupted Response = "interrupted"
	// ResponseObserved only replaces the Reading of an order whose attempt has ended.
	ResponseObserved Response = "observed"
)

// Acknowledgement is a consumer's report on an order.
type Acknowledgement struct {
	ID record.OrderID
	// Attempt, unless it is 0, keeps a repeated failure from ending a later attempt.
	Attempt uint32
	// Number, unless it is 0, is that of the Handout. It also tells apart two handouts that have the same Attempt.
	Number   uint32
	Response Response
	Reading  Reading
	// The remaining fields describe a failure. IsUndelivered means that the attempt certainly had no effect,
	// and IsBlocked adds it to Handout.BlockedCount.
	Reason                                     string
	IsRetryRequested, IsUndelivered, IsBlocked bool
}

// Validate returns the ErrInvalidRequest with which Set.Acknowledge refuses k for any order.
func (k *Acknowledgement) Validate() error {
	switch k.Response {
	case ResponseNone, ResponseApplied, ResponseFailed, ResponseRunning, ResponseUnstarted, ResponseDismissed,
		ResponseInterrupted, ResponseObserved:
	default:
		return newError(ErrInvalidRequest, `result is %.40q, expected "applied", "failed", "running", "unstarted", `+
			`"interrupted", "observed", "dismissed" or none`, k.Response)
	}
	if (k.IsRetryRequested || k.IsUndelivered) && k.Response != ResponseFailed {
		return newError(ErrInvalidRequest, `retry or undelivered requires the result "failed", not %q`, k.Response)
	}
	if k.IsBlocked && !k.IsUndelivered {
		return newError(ErrInvalidRequest, "blocked requires undelivered")
	}
	return k.validateReading()
}

// Acknowledge records a report on an order, and may be repeated. With an epoch of 0, it may come from the subscriber of a
// bridge, whose result the bridge then does not replace. onDone is called once, when the report is on disk or has failed.
func (s *Set) Acknowledge(now time.Duration, name string, epoch uint64, acknowledgement Acknowledgement, onDone func(error)) {
	s.refresh(now)
	a, err := s.findActuator(name, epoch)
	if err = cmp.Or(acknowledgement.Validate(), err); err == nil {
		err = s.applyAcknowledgement(a, &acknowledgement, epoch != 0)
	}
	if err != nil {
		onDone(err)
		return
	}
	s.commit(onDone)
}

// findSubject also finds that of an order which has left the device after its handout.
func (s *Set) findSubject(a *actuator, id record.OrderID) (subject string, isFound bool) {
	if order, isFound := s.config.Device.FindOrder(id); isFound {
		return order.Subject, true
	}
	for _, subject := range a.attempts.list() {
		if a.cursors[subject].AttemptID == id {
			return subject, true
		}
	}
	result := a.results[id]
	if result == nil {
		return "", false
	}
	return result.Subject, true
}

func (s *Set) applyAcknowledgement(a *actuator, k *Acknowledgement, hasEpoch bool) (err error) {
	subject, isFound := s.findSubject(a, k.ID)
	cursor := s.getCursor(a, subject)
	isInProgress := isFound && cursor.hasAttempt() && cursor.AttemptID == k.ID
	switch {
	case isFound && k.Response == ResponseDismissed:
		err = s.dismissOrder(a, subject, k.ID)
	case cursor.isLaterAttempt(k) && k.Response != ResponseApplied,
		k.Response == ResponseUnstarted && (!isInProgress || cursor.IsRunning && k.Number == 0),
		k.Response == ResponseInterrupted && !isInProgress:
		return nil // The request is a repetition.
	case !isInProgress && (!isFound || !s.getResult(a, k.ID).WasHandedOut && !cursor.isReturnRefutedBy(k)):
		return newError(ErrInvalidRequest, "order %s has not been handed to this consumer yet", k.ID)
	case k.Response == ResponseUnstarted:
		s.withdrawAttempt(a, subject)
	case k.Response == ResponseInterrupted:
		s.interruptAttempt(a, subject)
	case k.Response == ResponseObserved:
		s.recordObservation(a, subject, k, isInProgress)
	case k.Response == ResponseRunning:
		return s.markRunning(a, subject, k.ID)
	default:
		s.recordResponse(a, subject, k, isInProgress, hasEpoch)
	}
	s.updateSubject(a, subject, selectOrder(k.ID))
	return err
}

// isLaterAttempt reports whether c is at a later attempt of the order of k.
func (c *Cursor) isLaterAttempt(k *Acknowledgement) bool {
	return c.Rank.ID == k.ID && (k.Attempt != 0 && k.Attempt < c.Attempt || k.Number != 0 && k.Number < c.HandoutNumber)
}

// isReturnRefutedBy reports whether k is the result of a handout that c has as returned. A repeated ResponseUnstarted
// without a Number can return the next handout.
func (c *Cursor) isReturnRefutedBy(k *Acknowledgement) bool {
	hasActed := k.Response == ResponseApplied || k.Response == ResponseFailed
	return hasActed && c.Rank.ID == k.ID && c.Result == decision.ResultUnstarted
}

func (s *Set) withdrawAttempt(a *actuator, subject string) {
	if cursor := a.cursors[subject]; cursor.Result == decision.ResultUnknown {
		cursor.Attempt, cursor.Result = max(cursor.Attempt, 1)-1, decision.ResultUnstarted
	}
	s.endAttempt(a, subject)
}

func (s *Set) markRunning(a *actuator, subject string, id record.OrderID) error {
	cursor := a.cursors[subject]
	if cursor == nil || cursor.AttemptID != id || !cursor.IsRunning && a.countRunningAttempts() >= MaxRunningCount {
		return newError(ErrInvalidRequest,
			`result "running" requires that order %s is outstanding, and that fewer than %d orders are running`, id, MaxRunningCount)
	}
	if s.materializeWatch(a, subject).isAttemptConfirmed = true; !cursor.IsRunning {
		s.modifyCursor(a, subject).IsRunning = true
	}
	return nil
}

// countRunningAttempts omits the reservations that a crash has turned into attempts.
func (a *actuator) countRunningAttempts() (count int) {
	for _, subject := range a.attempts.list() {
		if a.cursors[subject].IsRunning {
			count++
		}
	}
	return count
}

// recordResponse handles ResponseNone, ResponseApplied and ResponseFailed.
func (s *Set) recordResponse(a *actuator, subject string, k *Acknowledgement, isInProgress, hasEpoch bool) {
	previous := s.getResult(a, k.ID)
	isFromBridge := hasEpoch && previous.IsFromSubscriber && k.Response != ResponseApplied
	if !isInProgress && (isFromBridge || k.Response == ResponseNone && !previous.IsInterrupted) {
		return
	}
	result := s.modifyResult(a, k.ID, subject)
	result.WasHandedOut, result.IsInterrupted, result.IsForwarded = true, false, k.Response == ResponseNone
	// The forwarding of a retry does not replace the subscriber's failure.
	if !isFromBridge || previous.Outcome != OutcomeFailed {
		result.IsFromSubscriber = !hasEpoch && k.Response != ResponseNone
		s.recordOutcome(a, subject, k)
		result.recordReading(k.Reading, isInProgress)
	}
	if isInProgress {
		if s.endAttempt(a, subject); k.IsBlocked {
			result.BlockedCount++
		}
	}
	// Only a handout ends the unknown result of a fence.
	cursor := s.getCursor(a, subject)
	isFinished := cursor.Result == decision.ResultFinal && !previous.IsForwarded
	if cursor.Rank.ID != k.ID || cursor.Result == decision.ResultFenced || isFinished {
		return
	}
	w := s.materializeWatch(a, subject)
	w.interruptionCount, s.modifyCursor(a, subject).Result = 0, decision.ResultFinal
	a.cursors[subject].Attempt = max(cursor.Attempt, 1) // See isReturnRefutedBy.
	if k.IsRetryRequested && !result.IsDismissed && (!cursor.IsCommand || k.IsUndelivered || a.Options.RetriesCommands) {
		w.retryAt, a.cursors[subject].Result = s.now+ComputeRetryDelay(&a.Options, cursor.Attempt), decision.ResultRetry
		w.firstFailedAt, w.lastFailedAt, w.mayFailureHaveActed = cmp.Or(w.firstFailedAt, s.now), s.now, !k.IsUndelivered
	} else {
		w.firstFailedAt = 0
	}
}

func (s *Set) recordOutcome(a *actuator, subject string, k *Acknowledgement) {
	result := a.results[k.ID]
	result.IsUndelivered = k.IsUndelivered
	result.MayHaveActed = result.MayHaveActed || k.Response != ResponseNone && !k.IsUndelivered
	switch k.Response {
	case ResponseFailed:
		s.recordFailure(a, k.ID, subject, ReasonFailed, k.Reason)
		return
	case ResponseApplied:
		if result.Outcome != OutcomeApplied {
			s.modifyCounters(a).AppliedCount++
		}
		result.Outcome = OutcomeApplied
	default:
		result.Outcome = OutcomeAcknowledged
	}
	result.Report, result.Detail, result.IsDismissed, result.IsFailureCounted = "", "", false, false
	if k.Response == ResponseNone && a.Options.AwaitsResult {
		s.addReport(a, k.ID, ReasonNoResult)
	}
}

func (s *Set) dismissOrder(a *actuator, subject string, id record.OrderID) error {
	if result := s.getResult(a, id); result.Report == "" && result.Skip == "" && result.Outcome != OutcomeFailed {
		if _, isSkipped := s.findSkip(a, subject, id); !isSkipped || result.Outcome != OutcomeNone {
			return newError(ErrInvalidRequest, "this consumer lists order %s neither as failed nor as skipped", id)
		}
	}
	result := s.modifyResult(a, id, subject)
	result.IsDismissed, result.IsForwarded = true, false
	// An attempt that is in progress is the last.
	cursor := s.getCursor(a, subject)
	if cursor.Rank.ID == id && cursor.AttemptID != id && result.Outcome == OutcomeFailed && cursor.Result != decision.ResultFenced {
		s.modifyCursor(a, subject).Result = decision.ResultFinal
	}
	return nil
}

func (s *Set) findSkip(a *actuator, subject string, id record.OrderID) (Reason, bool) {
	e := s.evaluateSubject(a, subject, selectOrder(id))
	index := e.findIndex(id)
	if index < 0 {
		return "", false
	}
	reason, isSkipped := skipReasons[e.Statuses[index]]
	return reason, isSkipped
}

// ComputeRetryDelay returns the delay after the failure of attempt.
func ComputeRetryDelay(options *Options, attempt uint32) time.Duration {
	delay := cmp.Or(options.RetryDelay, defaultRetryDelay)
	for ; attempt > 1 && delay < maxBackoff; attempt-- {
		delay = min(2*delay, maxBackoff)
	}
	return delay
}
