package mqtt

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"marrowbasin.example/quorumcast/client"
)

// pollInterval is the longest time between two comparisons of the topics with the cursors.
const pollInterval = time.Second

// session is the forwarder during one connection. One goroutine sends every message, so none can follow its successor.
type session struct {
	*forwarder
	broker *brokerConnection
	// subjects is the daemon's last list, and outdatedSubjects is the queue of those whose topics differed from it.
	subjects                  client.SubjectList
	outdatedSubjects          []string
	hasMessageEndedConnection bool
}

// forwardOrders returns nil or context.Canceled once the connection has ended. New orders go before the updates of topics.
func (s *session) forwardOrders(parent context.Context) error {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	defer context.AfterFunc(s.broker.lifetime, cancel)()
	s.resetTopicsIfDue()
	for waitTime, updateTime := time.Duration(0), time.Now(); s.broker.lifetime.Err() == nil; {
		delivery, isFound, err := s.Consumer.PollNext(ctx, waitTime)
		if isFound {
			err = s.QueueResult(parent, s.attemptDelivery(parent, &delivery))
		}
		if waitTime = 0; err == nil && s.broker.lifetime.Err() == nil && (!isFound || time.Since(updateTime) > pollInterval) {
			waitTime, err = s.updateNextTopic(ctx)
			updateTime = time.Now()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resetTopicsIfDue makes the bridge write every topic again, since a broker can return with any earlier content.
func (s *session) resetTopicsIfDue() {
	if s.isResetDue && !time.Now().Before(s.earliestResetTime) {
		s.isResetDue, s.earliestResetTime = false, time.Now().Add(minResetInterval)
		for _, topic := range s.topics {
			topic.resetContent()
			topic.retriedID = "" // The subscriber's result may have cancelled the retry.
		}
	}
}

func (s *session) getTopic(subject string) *topicState {
	if s.topics[subject] == nil {
		s.topics[subject] = new(topicState)
	}
	return s.topics[subject]
}

func (s *session) usesDeletions() bool {
	return s.Consumer.HasRetained() && s.broker.isRetainAvailable
}

func (s *session) attemptDelivery(ctx context.Context, delivery *client.Delivery) client.Acknowledgement {
	acknowledgement := delivery.BuildAcknowledgement(client.ResultNone)
	topic := s.getTopic(delivery.Subject)
	if topic.retriedID = ""; topic.retainedID != delivery.ID {
		topic.retainedID = "" // It is no longer at the cursor.
	}
	delay := topic.getOrderBackoff(delivery.ID)
	failure := delay.failure
	if acknowledgement.Blocked = delay.hasEndedConnection && delay.isActive(); !acknowledgement.Blocked {
		failure = s.forwardOrder(ctx, delivery, false)
	}
	if errors.Is(failure, errUnsent) {
		acknowledgement.Result = client.ResultUnstarted
	} else if failure != nil {
		acknowledgement.Result, acknowledgement.Reason, acknowledgement.Retry = client.ResultFailed, failure.Error(), true
		acknowledgement.Undelivered = acknowledgement.Blocked || !errors.Is(failure, errUnanswered)
		topic.retriedID = delivery.ID
	}
	return acknowledgement
}

// forwardOrder returns nil if the broker has accepted the order, unless it says that nobody can get it.
func (s *session) forwardOrder(ctx context.Context, delivery *client.Delivery, isRepetition bool) error {
	topic := s.getTopic(delivery.Subject)
	failure := s.publishOrder(ctx, delivery, topic, isRepetition)
	if errors.Is(failure, errUnsent) {
		return failure
	}
	s.recordAttempt(topic.getOrderBackoff(delivery.ID), failure)
	if failure != nil {
		s.options.Logger.Error("order was not forwarded", "order_id", delivery.ID,
			"topic", buildTopic(s.options.TopicPrefix, delivery.Subject), "reason", failure)
	}
	return failure
}

func (s *session) recordAttempt(delay *backoff, failure error) {
	s.hasMessageEndedConnection = failure != nil && s.broker.lifetime.Err() != nil
	delay.recordAttempt(failure, s.hasMessageEndedConnection)
}

func (s *session) publishOrder(ctx context.Context, delivery *client.Delivery, topic *topicState, isRepetition bool) error {
	receiveTime := time.Now()
	message, err := buildMessage(delivery, receiveTime, s.options)
	if err != nil {
		return err
	}
	message.Retain = message.Retain && s.broker.isRetainAvailable
	if err := s.prepareTopic(delivery, message, topic); err != nil {
		return err
	}
	err = s.broker.publishConfirmedMessage(message, func() error {
		err := s.ConfirmOrder(ctx, delivery)
		if message.Properties.MessageExpiry = computeMessageExpiry(delivery, receiveTime); s.options.IsHistorian {
			message.Properties.MessageExpiry = nil
		}
		return err
	})
	switch {
	case err == nil || errors.Is(err, errNoSubscriber) && message.Retain:
		if topic.recordSentOrder(delivery, isRepetition); message.Retain {
			topic.isEmpty, topic.retainedID = false, delivery.ID
		}
		return nil
	case errors.Is(err, errUnanswered):
		topic.resetContent()
	}
	return err
}

// prepareTopic deletes a retained setpoint that message would not replace, and that each new subscription would otherwise get.
func (s *session) prepareTopic(delivery *client.Delivery, message *packets.Publish, topic *topicState) error {
	// A command that may have arrived is not sent again, so it must not enter a dead connection.
	if delivery.OneShot {
		if err := s.broker.sendPing(); err != nil {
			return fmt.Errorf("%w: %w", errUnsent, err)
		}
	}
	if !s.usesDeletions() || message.Retain || delivery.Superseded || topic.isEmpty && !delivery.OneShot {
		return nil
	}
	err := s.deleteRetainedMessage(delivery.Subject, topic)
	if err == nil || errors.Is(err, errUnsent) {
		return err
	}
	// The order itself is certainly undelivered, so the result must not wrap errUnanswered.
	return errors.New("delete the retained setpoint first: " + err.Error())
}

func (s *session) deleteRetainedMessage(subject string, topic *topicState) error {
	err := s.broker.publishMessage(buildDeletion(buildTopic(s.options.TopicPrefix, subject)))
	if errors.Is(err, errUnsent) {
		return err
	} else if errors.Is(err, errNoSubscriber) {
		err = nil
	}
	topic.resetContent()
	topic.isEmpty = err == nil
	s.recordAttempt(&topic.deletionBackoff, err)
	return err
}

// updateNextTopic publishes or deletes at most one message, and returns how long the next update may wait.
func (s *session) updateNextTopic(ctx context.Context) (time.Duration, error) {
	if len(s.outdatedSubjects) == 0 {
		if err := s.findOutdatedSubjects(ctx); err != nil || len(s.outdatedSubjects) == 0 {
			return pollInterval, err
		}
	}
	if err := s.Consumer.Flush(ctx); err != nil { // A slow broker must not delay a result.
		return 0, err
	}
	subject := s.outdatedSubjects[0]
	s.outdatedSubjects = s.outdatedSubjects[1:]
	status, err := s.Consumer.GetSubject(ctx, subject) // The list may be older than the last order.
	switch topic := s.getTopic(subject); {
	case err != nil:
		return 0, err
	case status.Delivery != nil && topic.needsRepetition(&status):
		_ = s.forwardOrder(ctx, status.Delivery, true) // It logs a failure, and starts the backoff.
	case s.usesDeletions() && topic.needsDeletion(&status):
		if err := s.deleteRetainedMessage(subject, topic); err != nil {
			s.options.Logger.Error("retained message was not deleted", "topic", buildTopic(s.options.TopicPrefix, subject), "reason", err)
		}
	}
	if len(s.outdatedSubjects) == 0 {
		return pollInterval, nil
	}
	return 0, nil
}

func (s *session) findOutdatedSubjects(ctx context.Context) error {
	s.resetTopicsIfDue()
	list, err := s.Consumer.ListSubjects(ctx, s.subjects.Revision)
	if err != nil {
		return err
	} else if list.Revision == "" || list.Revision != s.subjects.Revision {
		s.subjects = list
	}
	for index := range s.subjects.Subjects {
		status := &s.subjects.Subjects[index]
		if topic := s.getTopic(status.Subject); topic.needsRepetition(status) || s.usesDeletions() && topic.needsDeletion(status) {
			s.outdatedSubjects = append(s.outdatedSubjects, status.Subject)
		}
	}
	return nil
}
