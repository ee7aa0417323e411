package mqtt

import (
	"context"
	"errors"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	// repairInterval is how often the bridge looks for orders that the peer has skipped, which it never hands out.
	repairInterval = 2 * time.Second
	// The delay after a repair that ended the connection doubles from repairInterval up to maxRepairDelay.
	maxRepairDelay = time.Hour
	// The delay after a repetition that was refused or had no subscriber doubles from repairInterval up to maxRepetitionDelay.
	maxRepetitionDelay = 15 * time.Second
)

type repairBackoff struct {
	delay     time.Duration
	retryTime time.Time
}

// extend returns the backoff after another failure. The first failure causes no delay.
func (b repairBackoff) extend(maxDelay time.Duration) repairBackoff {
	return repairBackoff{delay: min(max(2*b.delay, repairInterval), maxDelay), retryTime: time.Now().Add(b.delay)}
}

// repairBroker makes the broker hold the current orders. After a crash, a broker returns with the messages of its last save.
func (s *session) repairBroker(ctx context.Context) error {
	if time.Now().Before(s.repairTime) {
		return nil
	}
	defer func() { s.repairTime = time.Now().Add(repairInterval) }()
	if err := s.recheckRepetitions(ctx); err != nil {
		return err
	}
	if s.isRetaining || s.hasLeftovers {
		if err := s.repairRetainedMessages(ctx); err != nil {
			return err
		}
	}
	dueSubjects, err := s.prepareRepetitions()
	if err != nil {
		return err
	}
	for _, subject := range dueSubjects {
		if s.mayBeLagging(ctx, subject) {
			continue
		}
		if isDecided, err := s.repeatOrder(ctx, subject); err != nil {
			return s.recordRepairFailure(subject, err)
		} else if isDecided {
			delete(s.doubtfulSubjects, subject)
			delete(s.repairBackoffs, subject)
		}
	}
	return nil
}

// prepareRepetitions returns the doubtful subjects that are due. Before a retry, it reads what other bridges have repeated since.
func (s *session) prepareRepetitions() (dueSubjects []string, err error) {
	hasRetry := false
	for subject := range s.doubtfulSubjects {
		backoff, isRetry := s.repetitionBackoffs[subject]
		// A pending recheck compares with otherMarkers, so a retry waits for it.
		if !s.isRepairDeferred(subject) && (!isRetry || len(s.repeatedIDs) == 0 && !time.Now().Before(backoff.retryTime)) {
			dueSubjects, hasRetry = append(dueSubjects, subject), hasRetry || isRetry
		}
	}
	if hasRetry {
		s.isRechecked, err = false, s.readOtherDoubtfulMarkers()
	}
	return dueSubjects, err
}

func (s *session) repairRetainedMessages(ctx context.Context) error {
	list, err := s.consumer.ListSubjects(ctx, s.revision)
	if err != nil {
		return err
	}
	if s.revision = list.Revision; s.isRetaining {
		if err := s.updateRetainedMarkers(list.Subjects); err != nil {
			return err
		}
	}
	for _, status := range list.Subjects {
		if s.isRepairDeferred(status.Subject) {
			s.revision = ""
		} else if err := s.repairSubject(ctx, status); err != nil {
			return s.recordRepairFailure(status.Subject, err)
		} else if s.isRetaining && status.State != client.SubjectPending {
			delete(s.repairBackoffs, status.Subject)
		}
	}
	return nil
}

func (s *session) isRepairDeferred(subject string) bool {
	return time.Now().Before(s.repairBackoffs[subject].retryTime)
}

// recordRepairFailure returns err. The first failure of a subject causes no delay, since the broker may just have restarted.
func (s *session) recordRepairFailure(subject string, err error) error {
	if errors.Is(err, errBroker) {
		delay := s.repairBackoffs[subject].delay
		s.repairBackoffs[subject] = s.repairBackoffs[subject].extend(maxRepairDelay)
		s.hasRepairFailed = s.hasRepairFailed || delay > 0 || len(s.repairBackoffs) > 1
	}
	return err
}

// isUndecided reports whether the repair of a subject must wait. A setpoint that a command has followed is deleted even while it is held.
func isUndecided(status client.SubjectStatus) bool {
	return status.State == client.SubjectPending && !status.HasLaterCommand
}

func (s *session) repairSubject(ctx context.Context, status client.SubjectStatus) error {
	retainedID, isKnown := s.getRetainedID(status.Subject)
	if isUndecided(status) || !s.isRetaining && retainedID == "" {
		return nil
	} else if isKnown && retainedID == status.ID {
		return s.removeSetpointBeforeCommand(ctx, status)
	}
	if retainedID != "" {
		// An order that this peer lacks comes from the bridge of another, and may be the newer one.
		if _, err := s.options.Peer.GetOrder(ctx, retainedID); errors.Is(err, client.ErrUnavailable) || err != nil && status.HasPredecessor && !s.isPeerSynchronized(ctx) {
			s.revision = ""
			return nil
		} else if err != nil && !status.HasPredecessor {
			return ctx.Err()
		}
	}
	if status.State == client.SubjectPending {
		return s.removeSetpointBeforeCommand(ctx, status)
	}
	if status.State == client.SubjectAcknowledged && s.isRetaining {
		isDecided, err := s.repeatOrder(ctx, status.Subject)
		if !isDecided {
			s.revision = ""
		}
		return err
	} else if retainedID != "" || !isKnown && status.HasPredecessor {
		return s.removeRetainedMessage(status.Subject)
	}
	return s.removeSetpointBeforeCommand(ctx, status)
}

// removeSetpointBeforeCommand deletes the retained setpoint of a listed subject if a one-shot command has followed it.
// The list omits only commands from before the connection, such as those of a lost disk, so one check finds those.
func (s *session) removeSetpointBeforeCommand(ctx context.Context, listed client.SubjectStatus) error {
	subject := listed.Subject
	if id, _ := s.getRetainedID(subject); s.checkedSubjects[subject] && !listed.HasLaterCommand || id == "" && s.emptiedSubjects[subject] {
		return nil
	}
	status, err := s.consumer.GetSubject(ctx, subject)
	if err != nil || isUndecided(status) {
		s.revision = ""
		return err
	}
	if s.checkedSubjects[subject] = true; status.HasLaterCommand || status.State == client.SubjectAcknowledged && status.Delivery == nil {
		return s.removeRetainedMessage(subject)
	}
	return nil
}

// repeatOrder publishes the current order of subject again, if the bridge has forwarded it and it is still valid.
func (s *session) repeatOrder(ctx context.Context, subject string) (isDecided bool, err error) {
	status, err := s.consumer.GetSubject(ctx, subject)
	if err != nil || status.State != client.SubjectAcknowledged {
		return status.State != client.SubjectPending, err
	}
	if status.Delivery != nil { // Otherwise a one-shot command has followed it.
		backoff := s.repetitionBackoffs[subject]
		if time.Now().Before(backoff.retryTime) || s.mayHideNewerOrder(ctx, subject) {
			return false, nil
		}
		if err = s.forwardOrder(*status.Delivery, time.Now()); err == nil || errors.Is(err, errBroker) {
			delete(s.repetitionBackoffs, subject)
			s.scheduleRecheck(subject, status.ID)
			return true, err
		}
		if s.repetitionBackoffs[subject] = backoff.extend(maxRepetitionDelay); backoff.delay == 0 {
			s.options.Logger.Warn("order was not forwarded again; retrying", "order_id", status.ID, "subject", subject, "reason", err)
		}
	}
	isDecided = status.Delivery == nil
	if id, _ := s.getRetainedID(subject); id != "" && id != status.ID || !s.emptiedSubjects[subject] && s.isRetaining && status.Delivery == nil {
		return isDecided, s.removeRetainedMessage(subject)
	}
	return isDecided, nil
}

// removeRetainedPredecessor precedes an order that will not replace the retained setpoint of its subject. Otherwise each new
// subscription would get that setpoint, and undo the order. It returns only an errBroker.
func (s *session) removeRetainedPredecessor(delivery client.Delivery) error {
	if id, _ := s.getRetainedID(delivery.Subject); id == "" || id == delivery.ID || !delivery.OneShot && (s.isRetaining || delivery.Superseded) {
		return nil
	}
	return s.removeRetainedMessage(delivery.Subject)
}

// removeSetpointForCommand is removeRetainedPredecessor, but also covers a topic whose marker is missing or is emptyMarker.
func (s *session) removeSetpointForCommand(ctx context.Context, command client.Delivery) error {
	if id, _ := s.getRetainedID(command.Subject); id != "" || !s.isRetaining {
		return s.removeRetainedPredecessor(command)
	}
	if status, err := s.consumer.GetSubject(ctx, command.Subject); err != nil || status.ID == "" {
		return err
	}
	return s.removeRetainedMessage(command.Subject)
}

// removeRetainedMessage returns only an errBroker.
func (s *session) removeRetainedMessage(subject string) error {
	topic := buildTopic(s.options.TopicPrefix, subject)
	switch err := s.broker.publishMessage(buildRemoval(topic)); {
	case errors.Is(err, errBroker):
		return err
	case err == nil || errors.Is(err, errNoSubscriber):
		s.hasDeletionNoSubscriber = err != nil
		s.writeRetainedMarker(subject, emptyMarker, nil)
	default:
		s.options.Logger.Error("a superseded retained message was not deleted", "topic", topic, "reason", err)
	}
	return nil
}
